# The date of an object in a deleted bucket validated other content

Found by two independent model-run tests of S3 date conditions.

**How it showed.** A client wrote a key, deleted it and its bucket, created the bucket again and wrote the key, all in one second. With the first date,
`If-Modified-Since` returned 304, and a conditional DELETE removed the new object.

**Cause.** A write derives its time from the key's previous entry. A re-created bucket lacks the tombstones, and a forced one the lost writes.

**Fix.** A source stores the highest time of its tombstones. The listing under the seal collects it, and the deleted config carries it in `Settings.CreatedAt`.
The next bucket's creation time follows it as an overwrite would, with the mark of a shared second, and bounds the previous time of every key. So a bucket
with a new name, or one deleted in an earlier second, has no ambiguous first dates. The time of a forced recovery is such a bound until the next move.

**Limits.** A time over 15 minutes ahead is ignored, so that one wrong clock does not date a whole bucket. Tombstones that an earlier build stored count
with the time of the deletion. Objects that a forced recovery keeps have [their own rule](lost-write-date-validates-kept-object.md).

**Cost.** One word in a source's row, which is 0 in older rows (`TestSourceRowWithoutPartBytesKeepsItsTotals`), and one field in `ScanReply`.
A re-created bucket's creation time can be ahead by the error of the fastest clock.

**Tests.** `TestDateOfDeletedBucketDoesNotValidateLaterObject`, `TestDateOfLostWriteDoesNotValidateWriteAfterForcedRecovery` and
`TestFirstObjectHasUnambiguousDateIfBucketWasDeletedInEarlierSecond`.
