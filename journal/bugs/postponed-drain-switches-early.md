# A postponed drain switched at its earlier time

Found by an independent model-run test of the operator's commands.

**How it showed.** `node drain --at +9h` confirmed that time, but a pending move committed within 40 s. The drain had begun without `--at`, or the
bucket had lacked a quorum during the command's first attempt. A rebalance that had begun without `--at` had the same flaw.

**Cause.** The command postponed only the moves that had exactly the drain's previous time. An immediate move has the time of its start, and a
repeated command finds the new time as the previous one.

**Fix.** For a node that is draining already, the command postpones each pending move from it that is due earlier, unless the partition has a dead or stalled source.

**Cost.** That includes an operator's own `bucket move` from that node.

**Tests.** `postponement_test.go` in `internal/control/placer`.
