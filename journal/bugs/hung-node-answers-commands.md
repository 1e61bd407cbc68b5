# A node whose disk hung ran commands on a stale directory

Found by an independent model-run test of the [fix for hung disks](hung-disk-stops-repairs.md).

**How it showed.** The fsyncs of the first node in the cluster file were blocked. `cluster status` called the directory unavailable, a drain took 113 s,
and `node remove` then refused the drained node.

**Cause.** The node knew no placer, because it refused its polls. It still answered pings, so the command line stayed with it, and it ran each command itself.

**Fix.** While it counts as down, it refuses pings and commands with that cause, and the client tries the next node. `/readyz` fails too: a second
such test saw it pass while ListBuckets hung on that node.

**Test.** `TestCommandsAvoidNodeWithHungDisk`.
