# A native read was denied after its bucket had been published

Script `rights/native-read-denied-after-publishing`, from an independent test of fbce5825. A key without a right on the bucket got `ErrAccessDenied` for up to 280 ms.

**Cause.** The lookup decided from the node's copy of the directory.

**Fix.** Before it denies a known bucket, the lookup asks a quorum of the partition for its config.

**Cost.** One round for each denied lookup of an existing bucket, and 0.5 s if it has no quorum.

**Test.** `TestLookupFindsBucketThatHasJustBeenPublished`.
