# `Last-Modified` validated changed content

Found by a review, and reproduced by an independent model-run test.

**Symptom.** After two PUTs in one second, a PUT with `If-Unmodified-Since` of the first overwrote the second. Two overlapping PUTs could
share an unmarked date, and a delayed PUT could lower the date, so `If-Modified-Since` gave 304 for other content.

**Cause.** Only `If-Modified-Since` and `If-Range` looked at the mark of an ambiguous date. And an unconditional write took its date and
mark from the entry at the time of its token, which need not be the entry that it replaced.

**Fix.** Every condition on a date now fails on an ambiguous one, `x-amz-if-match-last-modified-time` and those of a copy's source included.
Every S3 write now [succeeds one known entry](abandoned-write-overwrites-later-write.md) (R7), and takes its date and mark from that.

**Cost.** `If-Unmodified-Since` with an object's own date returns 412 if the previous write of the key was in the same second, such as
after a retried PUT. Amazon S3 accepts that date. `If-Match` and any later date still work.

**Tests.** `TestDateDoesNotValidateLaterWriteOfSameSecond` in `test/s3`, and `TestOverlappingS3WritesHaveDistinctOrMarkedDates` in `internal/testing/simulation`.

## Native writes

An unconditional native write fixed its whole entry in its token, and then replaced whatever had a lower version. Two such writes could both
have their tokens before either was stored, and then neither knew the other's date. They now [use R7 too](timed-out-native-put.md).
The cheaper options were rejected by reasoning:

| Option | Why not |
|---|---|
| The sources mark the entry when it arrives | Each has replaced a different entry, so one version would have several contents. |
| Mark every R5 entry | No date of a native upload would validate, and a delayed write would still lower the date. |
| Require equality in `If-Modified-Since` | It breaks clients that send their own time, and leaves the shared second. |

`TestOverlappingNativeWritesHaveDistinctOrMarkedDates` failed before.
