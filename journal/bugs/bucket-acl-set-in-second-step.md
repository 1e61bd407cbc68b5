# CreateBucket set its ACL in a second step

Found by an independent model-run test of the S3 API.

**Symptom.** Of two concurrent creations, one `private` and one `public-read`, the private one returned 200 for a public bucket in
about 90 of 300 races. With two of the new bucket's sources down, a `public-read` creation returned 503, left a private bucket, and its retry got 409.

**Cause.** A bucket was created private, and made public by a change of its settings, which needs the new bucket's quorum.

**Fix.** The ACL is part of the bucket's first config, so one conditional write of the name decides both.

**Test.** `TestConcurrentCreationsWithDifferentACLsHaveOneWinner` in `test/s3`.
