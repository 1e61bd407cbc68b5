# A placer with a stale directory restarted the moves of a cancelled drain

Found by an independent model-run test of the operator's commands.

**How it showed.** After `node drain --cancel` had aborted 12 scheduled moves, another node scheduled them again. That node had been stopped or paused
during the cancellation. Nothing aborted those moves. A cancelled rebalance and `--moves-per-node 0` had the same flaw; requested splits did not.

**Cause.** A pass planned from its node's copy of the directory without a refresh, and accepted the config after the abort.

**Fix.** A pass that has actions refreshes the directory, and drops those whose drain, rebalance or limits have changed. It does so again if a config has
advanced since the plan. Without the system bucket it only repairs. After its proposals it refreshes once more, and aborts or reschedules its own moves if
a command has overlapped them. A command refreshes the configs after it has written its record, so one of the two sees the other.

**Cost.** Up to two refreshes for each pass that starts moves. While the system bucket is silent, drains, rebalances and the policy start nothing, and a repair starts up to 5 s later.

[The destination](cancelled-move-outlives-placer.md) aborts a move whose placer crashes before that correction.

**Tests.** `stale_directory_test.go` in `internal/control/placer`.
