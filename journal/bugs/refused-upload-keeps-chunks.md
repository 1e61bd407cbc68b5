# A refused S3 upload kept its chunks

Found by an independent model-run test of the S3 API.

**Symptom.** After a PUT of 8 MiB with a wrong `Content-MD5`, the chunks stayed for 5 minutes. Each retry added a copy.

**Cause.** Only a failure during the transfer released the blob. The MD5, the conditions and a part's upload are checked after it.

**Fix.** A Put, POST, part or copy that ends with a 4xx status releases its new blobs. After a 5xx they stay, because the write may still take effect,
or the cluster cannot be reached.

**Test.** `TestRefusedUploadReleasesItsChunks` in `internal/s3`.
