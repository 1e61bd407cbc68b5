# Three S3 reads answered 200 for a deleted bucket

Found by an independent model-run test of the S3 gateway.

**How it showed.** After DeleteBucket on one gateway, others answered GetBucketLocation, GetBucketVersioning and a listing with `max-keys=0` with 200.

**Cause.** They answered from the node's copy of the directory.

**Fix.** They ask the bucket's sources, since the [fix of stale ACLs](stale-acl.md). That costs one quorum read.

**Test.** `TestReadsWithoutContentReportDeletedBucket`.
