# Object versions were reused

Found by independent model-run tests of reconfiguration and of the Go client.

**Symptom.** `IfVersion` of a deleted object matched another object in the re-created bucket. After `force-recover`, a cache kept
serving a lost write in place of a later, acknowledged one.

**Cause.** A conditional write's version was its base with `cas_count + 1`. So every key that was only written conditionally began
at `0.0.1` in every bucket, and a write after a forced recovery got the version of the lost one.

**Fix.** A base's `cas_count` is at least the config's epoch times 2^40, and the zero version takes the bucket's ID first. A token of an earlier
epoch is refused. Versions are unique, but not ordered across re-created buckets. There is no cost.

**Tests.** `TestRecreatedBucketDoesNotReuseVersion`, `TestForcedRecoveryDoesNotReuseVersion`.
