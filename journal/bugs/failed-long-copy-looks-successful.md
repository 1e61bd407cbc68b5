# minio-go takes a failed long copy for a success

Found by an independent model-run test of S3 clients.

**Symptom.** A CopyObject failed after its first 10 s. minio-go returned no error, so a program that then deleted the source lost the object.

**Cause.** Such a copy has status 200, and its body was a complete `<Error>` document, as in Amazon S3. minio-go decodes any root element as the result.

**Fix.** The `Error` element has no end tag, and the connection closes before the last HTTP chunk. Both the XML parser and the HTTP client then fail.

**Cost.** SDKs report a truncated response instead of the error's code, unless their retry gets that.

**Test.** `TestLongCopySendsWhiteSpaceUntilItsResult`.
