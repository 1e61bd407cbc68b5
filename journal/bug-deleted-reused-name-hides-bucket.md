# A deleted bucket hid the one whose name it had reused

Found by an independent model-run test of [the renaming](bug-upgrade-keeps-reused-name.md).

**Symptom.** c646be4 lost a name in `force-recover _system`, and created it again. After the second bucket's deletion, the first gave 404. Two reboots later it took the name.

**Cause.** A deleted bucket cannot choose a first version, so only config versions ordered the two.

**Fix.** After a forced recovery of the system bucket, a live root of disk format 1 yields to a deleted one with a later creation time, or with at least its version. R2 refuses the renaming of a stale config.

**Cost.** In such a cluster, an ordinary successor that a wrong clock dated before its deleted predecessor is renamed too. It keeps its objects.

**Test.** `TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName`.
