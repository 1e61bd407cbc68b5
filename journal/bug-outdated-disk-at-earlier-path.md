# An outdated disk at an earlier data path was proven current

Found by an independent model-run test of disk replacement.

**How it showed.** A node moved to a new `data_dir`, acknowledged writes, and returned to the old path without a reboot. It voted with a
peer that had missed the move: an acknowledged key gave 404, and a conditional PUT of another succeeded.

**Cause.** A mark's name has a hash of the data path. The run at the new path left the old mark, which still matched the old disk.

**Fix.** A start deletes the node's marks for other data paths in its `mark_dir`, except those that a running server holds.

**Cost.** Clusters that share node IDs and a `mark_dir` make each other's stopped nodes recover as after a reboot.

**Open.** A run with another `mark_dir`, with `none` or on another machine cannot reach the old mark.

**Test.** `TestDiskIsUnprovenAfterItsNodeRanOnAnotherPath`.
