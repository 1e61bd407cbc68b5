# A POST form ignored checksums in HTTP headers

Found by an independent model-run test of the S3 API.

**Symptom.** A POST with a wrong `Content-MD5` or `x-amz-checksum-crc32` header was stored.

**Cause.** Only the form's fields were verified, but the headers were admitted too.

**Fix.** PostObject refuses those headers, since they could describe the file or the whole form.

**Test.** `TestFormRefusesChecksumHeaders`.
