# One replaced disk and one reboot stopped a three-node cluster

**Found by** the seeded simulation (seeds 47506 and 78990), and on real processes by an independent model-run test.

**Symptom.** With all nodes up, `_system` waited for `node confirm-disk`, and so did every bucket whose recovery reads it.

**Cause.** R12 admitted no lost source to a recovery quorum of the system bucket. Such a source may have been moved away and
erased, and only other nodes would know. With three sources the quorum needs all three.

**Fix.** One lost source is admitted if every node that the intact sources list answers, and none knows a newer config.

**Cost.** None. While any node is down, the bucket waits as before.

**Tests.** `TestSystemBucketWithLostDiskWaitsForEveryNode`. The simulated operator no longer confirms disks to end a wait. The
simulation also loses disks while a source is marked lost or a creation is pending; a disk that is lost during a creation counts
as damaged until that has ended, because the new config may name its old incarnation.
