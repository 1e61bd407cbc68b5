# A list of buckets was stale, with status 200

Found by an independent model-run test of the S3 gateway.

**How it showed.** A gateway that could not reach the system bucket omitted a new bucket, and listed a deleted one.

**Cause.** ListBuckets and `bucket list` ignored a failed refresh of the node's copy of the directory.

**Fix.** Each page refreshes the copy, and fails as unavailable if it cannot within 3 s.

**Cost.** No list of buckets while the system bucket is down. `cluster status` and `bucket show` still work then.

**Tests.** `TestBucketListNeedsSystemBucket`, `TestListBucketsFailsWithoutSystemBucket`.
