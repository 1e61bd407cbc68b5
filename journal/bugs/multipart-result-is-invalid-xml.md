# Multipart uploads failed for keys with control characters

Found by an independent model-run test of the S3 API.

**Symptom.** boto3 could not upload 9 MiB to the key `a\x01b`, and left the upload open.

**Cause.** The results of Create, ListParts, Complete and POST repeated the key as `&#1;`, as [errors](error-document-is-invalid-xml.md) once did.

**Fix.** They omit a key that XML 1.0 forbids. A replaced character would name another object. Listings cannot omit a key, and have `encoding-type=url`.

**Test.** `TestMultipartUploadOfKeyThatXMLForbids`.
