# A reboot on full disks stops a bucket, reads included

**Open.** An independent test found it. [`durability/power-cut-on-full-disks-stops-bucket`](../../test/knownissues/testdata/durability/power-cut-on-full-disks-stops-bucket/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** outage.

**Trigger:** two or three disks of a bucket with versioning are full of uploads. A client deletes keys, as `aws s3 rm --recursive` does, until the deletes fail. Reads of unchanged objects still work. Then all three nodes reboot.

**Expected:** the bucket serves reads again. **Got:** all nodes run, but the bucket stays `waiting`, and every GET gives 503. Nothing in that bucket can free space, because it has no quorum. `cluster status` says that the sources "recover by themselves". In one run, deletes in another bucket on the same disks ended the wait.

**Repeats:** 3 of 3 runs with two full disks. With three (`run equal` and its earlier variants), 3 of 4. `run control` (full disks and a reboot, without the deletes) passes.

**Cause:** each delete first stores an archive row in the space of `ClassQuorum` (`internal/quorum/archive/archive.go:54`), until that is used up. The rows of the refused deletes remain on the one source that still had space. A recovery must import every row that the other two do not both hold, in the same exhausted class (`internal/quorum/replication/full_recovery.go:49` and `:86`). So two sources never recover. Those rows belong to refused requests, and only repeat heads that a quorum holds.

**Fix:** give a recovery space that no client's request can use up, or let a source that cannot import a row vote for all other keys. Also check that a quorum has space before an archive row is sent, and skip an archive row whose head is still the key's entry on a quorum.

**Same mistake (reasoned):** deletes without versioning may go below the floor of `ClassQuorum`, so a delete that one source has accepted at the power cut can block the other two as well.
