# Two buckets kept one name after the upgrade

Found by a review of the [directory's restoration](upgrade-keeps-forked-directory.md).

**Symptom.** 2fac5f8 lost a bucket's name in `force-recover _system`, and created it again. After the upgrade, three nodes served one bucket and three the other, with health `ok`.

**Cause.** The renaming needed the version gap of a later epoch, but both buckets start at version 1. A node kept the one with the higher config version, or the first that it saw.
Both entries of the name had one version, so the restoration missed the difference.

**Fix.** `CompareBuckets` orders buckets with one first version by creation time and ID. The directory and the clients use that order, and the lower bucket
reopens as `NAME-recovered-HASH`. That is the lost one, unless its first version is higher or a clock was wrong. The restoration compares checksums too.
Before a bucket yields, its sources store the other as the name's owner.

A deletion [replaces the creation time](recreated-bucket-date-validates-other-content.md), so it never lowers that of an old bucket, and such a bucket is renamed even if it is empty.

A restarted node could know the renamed bucket but not the owner. Its lookup returned the former, and the request spun until the copy caught up. It now reads the name (R4).

A stale config of a deleted bucket now counts as superseded as well. R2 refuses its seal.

**Cost.** A renaming takes one more read and write of the directory.

**Disk format 1.** Two buckets that c646be4 created have no first version, so only their config versions order them. That order changes with each seal.
Creation times cannot replace it: after a wrong clock, a deleted bucket would displace its successor. So the later bucket chose first version 1 by R2, which a deleted one cannot do. [The name's record](deleted-reused-name-hides-bucket.md) has since replaced that comparison.

**Tests.** `legacy_force_test.go` in `internal/testing/simulation`, and `TestBucketsWithOneFirstVersionKeepTheirOrder`.
With processes of 2fac5f8, the fork showed before the fix, and in neither of two runs after it.
