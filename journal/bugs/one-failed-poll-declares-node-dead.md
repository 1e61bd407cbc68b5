# One failed poll declared a node dead

**Found by** `TestMoveAndRepairFinishUnderOverload`, in which live nodes on starved cores were replaced as dead.

**Cause.** An outage counts from the sending of the first poll that fails. That poll's timeout of 2 s and the wait for the next round reach a
`dead_timeout` of 3 s without any second attempt.

**Fix.** A node is dead only after a second poll has failed too. The default timeout of 10 minutes is not affected.

**Test:** `TestOneFailedPollDeclaresNobodyDead`, in `internal/control/monitor`. The overload test also failed with handshake timeouts on starved cores, which this does not address.
