# A deleted bucket hides the one whose name it had reused

Found by an independent model-run test of [the renaming](bug-upgrade-keeps-reused-name.md). Open.

**Symptom.** c646be4 lost a name in `force-recover _system`, and created it again. After the second bucket's deletion, the first gave 404. Two reboots later it took the name.

**Cause.** A deleted bucket cannot choose a first version, so only config versions ordered the two.

**Failed attempt.** In 3b324e3 a live root of disk format 1 yielded to a deleted one with a later creation time, or with at least its version. A second test created
the name a third time, and that live bucket got 404 for 5 of 24 names. By reading, the order of three roots was cyclic. The change was reverted.

**Test.** `TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName` is the expected failure.
