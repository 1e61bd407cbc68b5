# A bucket refused its own policy after a handover under a new name

Script `combinations/handover-keeps-policy-of-other-bucket`, from an independent test of fbce5825. GetBucketPolicy named the origin, and PutBucketPolicy of that document got 400.

**Cause.** The handover copies the text, whose evaluation ignores the name.

**Fix.** GetBucketPolicy replaces the name in the resources. Unlike a rewrite at the handover, this also covers earlier handovers, and buckets that a recovery has renamed.

**Cost.** The fields of such a document come back in alphabetical order.

**Test.** `TestReplaceBucketNameChangesOnlyResources`.
