# S3 errors were invalid XML for keys with control characters

Found by an independent model-run test of the S3 API.

**Symptom.** For the absent key `a\x01`, boto3 reported the code `404` instead of `NoSuchKey`.

**Cause.** The error document repeated the key as `&#1;`, which XML 1.0 forbids.

**Fix.** An error's message, bucket name and key have U+FFFD for such characters.

**Test.** `TestErrorDocumentIsValidXMLForAnyKey`.
