# An outdated disk at an earlier data path was proven current

Found by an independent model-run test of disk replacement.

**How it showed.** A node moved to a new `data_dir`, acknowledged writes, and returned to the old path without a reboot. It voted with a
peer that had missed the move: an acknowledged key gave 404, and a conditional PUT of another succeeded.

**Cause.** A mark's name has a hash of the data path. The run at the new path left the old mark, which still matched the old disk.

**Fix.** A start deletes the node's marks for other data paths in its `mark_dir`, except those that a running server holds.

**Cost.** Clusters that share node IDs and a `mark_dir` make each other's stopped nodes recover as after a reboot.

**Test.** `TestDiskIsUnprovenAfterItsNodeRanOnAnotherPath`.

## A run that cannot reach the old mark

A run with another `mark_dir`, with `none` or on another machine leaves the old mark valid, so only other nodes can tell.

**How it showed.** In the simulation, a ran on a copy of its disk while b was cut off, and `node confirm-disk` let it vote. After a and c had
acknowledged a write, c stopped and a returned to its first disk. b confirmed the old config, and a read returned the overwritten value.
Without `confirm-disk`, a recovery of a needs b, which then knows the later config.

**Fix.** One source's answer ended the suspension of a restarted voter. Until the node has refreshed its copy of the directory, it now also
asks the directory, for up to 0.5 s, and installs a later config that it finds.

**Cost.** A directory read for each copy that resumes before the first refresh. If the system bucket is silent, a restarted node serves up to
0.5 s later. A source of the system bucket waits as long if any node is silent.

**Open, and no fix exists.** If a also reaches neither c nor the directory, the disks and marks of a and b, and all that they receive, are
the same as after a crash of a while c and the system bucket are down. The bucket must serve in that case, so no rule can refuse the other.

**Tests.** `TestOutdatedDiskAsksDirectoryAlthoughAnotherSourceVotes`. `TestOutdatedDiskDoesNotVoteWhileDirectoryIsUnreachable` is an expected failure.
