# A control character in metadata made an object unreadable

Found by an independent model-run test of the S3 API.

**Symptom.** After a POST with a NUL byte in `x-amz-meta-title`, curl and Node.js could not download the object.

**Cause.** Values were not validated, and response headers repeated them. So did the `response-*` parameters.

**Fix.** An upload with such a value gets 400. Every response header has spaces for control characters, which covers stored objects.

**Test.** `TestFormRefusesControlCharactersInMetadata`, `TestResponseHeadersHaveNoControlCharacters`.
