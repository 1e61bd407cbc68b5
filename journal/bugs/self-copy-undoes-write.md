# A copy onto itself undid a concurrent write

Found by two independent model-run tests of the S3 API.

**Symptom.** CopyObject from a key to itself, S3's way to change metadata, overlapped a PUT or DELETE. Both succeeded, and the old
body was back: in 8 to 37% of the races, and in 9 of 9 for a large copy with a new checksum. No fault was needed.

**Cause.** The gateway read the source, and then wrote unconditionally with a newer version.

**Fix.** Such a copy tests the request's conditions on the entry that it has read, and writes with `IfVersion` of that entry. After a
conflict it reads again.

**Cost.** A key that changes during each of 8 attempts gives `409 ConditionalRequestConflict`. With a new checksum, each attempt copies the data.

**Test.** `TestCopyToItselfDoesNotUndoConcurrentWrite` in `test/s3`.
