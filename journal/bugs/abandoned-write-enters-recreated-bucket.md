# An abandoned S3 write entered a re-created bucket

Found by an independent model-run test of the S3 gateway.

**Symptom.** A client gave up a copy during a link failure, deleted the key and the bucket, and created the bucket again. TCP then retransmitted the copy, which stored the key.

**Cause.** The client was probed only before a write that replaces an entry or tombstone, and the new bucket has no tombstones.

**Fix.** In a bucket whose name was used before, the creation counts as a delete of every key. CreateMultipartUpload always probes.

**Cost.** One round trip to the client for those requests.

**Test.** `TestFirstWriteIntoRecreatedBucketCountsAsOverwrite`.
