# A POST form ignored its x-amz-content-sha256 header

A lead of an independent model-run test.

**Symptom.** A form whose header was not the SHA-256 of its body was stored.

**Cause.** Only the form's fields reached the reader that verifies hashes.

**Fix.** With a hash in that header, the gateway reads the body to its end before it stores the file, and answers a mismatch with 400. Other forms cost no more.

**Test.** `TestFormVerifiesPayloadHashHeader` in `test/s3`.
