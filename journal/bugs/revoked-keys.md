# A revoked key worked on a restarted, restored or cut-off node

Found by independent model-run tests of access control.

**How it showed.** A node that was down during `key revoke` accepted the key for some milliseconds after its start, which sufficed to
issue new admin keys. Cut off from the system bucket, it accepted the key for all 20 s tested. A node restored from a backup did
so even after a successful revocation.

**Cause.** Any hit in the node's copy of the directory was trusted.

**Fix.** A key counts only if it was confirmed within 5 s. The feed confirms all keys, once the copy has been refreshed from a quorum
since the start. Otherwise the node reads the key from the system bucket. Refusing keys while that is down would stop all buckets,
so it then asks up to 16 other nodes for the tombstone, which a revocation has pushed to them. A node that reaches nobody answers
clients with 503, but accepts an operator's commands [unless it has rebooted](restored-node-accepts-revoked-key.md). A command checks its key again before each write, because its client can
delay the answer to a challenge.

**Cost.** While the system bucket is down, a node sends up to 16 requests per active key every 3 s. The first request of an idle key then
waits up to 0.45 s if some of those nodes are silent.

**Nodes that the command skipped.** A review found that `key revoke` did not tell a removed node that still runs. It now does, without
requiring an answer, which costs 2 s if a removed node's address is silent (`TestRevocationReachesRemovedNode`). The client also delivers
the revocation, under a MAC, to each node that no other node reaches (`TestClientDeliversRevocationToCutOffNodes`).

**Left open, with no possible fix.** A group of nodes that neither the other nodes nor the operator reach accepts the key. It receives
exactly the messages that it would if all other nodes, the system bucket's among them, were down and nobody had revoked anything. There it
must serve existing keys for any length of time. `key revoke` fails and names those nodes. `TestNodesThatBothMissedRevocationRefuseKey` is the expected failure.

**Tests.** `internal/testing/simulation/revoked_key_test.go`.
