# `Last-Modified` validated changed content

Found by a review, and reproduced by an independent model-run test.

**Symptom.** After two PUTs in one second, a PUT with `If-Unmodified-Since` of the first overwrote the second.

**Cause.** The second entry was marked as ambiguous, but only `If-Modified-Since` and `If-Range` looked at the mark.

**Fix.** Every condition on a date now fails on an ambiguous one, `x-amz-if-match-last-modified-time` and those of a copy's source included.

**Cost.** `If-Unmodified-Since` with an object's own date returns 412 if the previous write of the key was in the same second, such as
after a retried PUT. Amazon S3 accepts that date. `If-Match` and any later date still work.

**Test.** `TestDateDoesNotValidateLaterWriteOfSameSecond` in `test/s3`.
