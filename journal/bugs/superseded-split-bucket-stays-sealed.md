# A split bucket whose name was reused stayed sealed

Found by an independent model-run test of restores.

**How it showed.** With one partition lost, the bucket never got its new name, so its intact partitions were unreadable. The advised commands named
the later bucket.

**Cause.** The renaming waited until the seal had reached every partition. The advice used the name in the config.

**Fix.** After 10 s the bucket counts as not empty and is renamed. The seal protects only a deletion, and a partition that returns adopts the name (R17).
`bucket show` advises commands with the new name. An empty bucket with a slow partition is now renamed instead of deleted.

**Tests.** `TestBucketWhoseNameWasTakenIsRenamedWithoutLostPartition`, `TestSoleSourceOfBucketWhoseNameWasTakenCanBeRecovered`.
