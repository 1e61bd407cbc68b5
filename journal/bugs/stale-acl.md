# ACL and CORS answers came from an old config

Found by two independent model-run tests of the S3 API.

**Symptom.** After PutBucketAcl `public-read` was acknowledged, other nodes accepted `x-amz-acl: private` for an object that everyone
could read, and GetObjectAcl called it private. A node without a quorum answered GetBucketAcl from its old copy with status 200.

**Cause.** The gateway asked the bucket's sources only if its own copy disagreed with the request, and ignored a failure to reach them.

**Fix.** `fetchConfig` returns the error of its quorum read, and only a preflight request falls back on the node's copy. An object ACL
is always compared with a confirmed config. GetBucketLocation, GetBucketVersioning and a listing with `max-keys=0` confirm the read right too.
PutBucketAcl and PutBucketCors do not report a failure of that read, which follows their change.

**Cost.** One more quorum read for those operations, and for a write with an ACL. Without a quorum they return 503, and so does an
anonymous read of a bucket that the node knows as private. The system bucket is not needed.

**Tests.** `TestObjectACLFollowsAcknowledgedBucketACL` and `TestSettingsAreNotReportedWithoutQuorum` in `test/s3`.
