# CreateBucket answered 404 when it raced a DeleteBucket

**Found by** an independent model-run test.

**Symptom.** 57 of 1,372 CreateBucket requests returned `NoSuchBucket` while another client deleted the bucket in a loop.

**Cause.** After it found that the bucket existed, the gateway confirmed its config, met the deletion, and returned that error.

**Fix.** The gateway creates the bucket again, and answers 503 after three attempts. The same test then gave no 404 in 1,247 requests.
699 of them got 503, about the same share as before.

**Test.** `TestCreateBucketIsRepeatedAfterConcurrentDeletion` in `internal/s3`.
