# A lost write's date validated an older object

Found in a review of [the dates of re-created buckets](bug-recreated-bucket-date-validates-other-content.md). Fixed, unless both writes are in one second.

**Symptom.** A forced recovery lost an overwrite and kept the older object. With the date of the lost write, `If-Modified-Since` got 304,
and `If-Unmodified-Since` let a PUT replace that object.

**Cause.** A date after an object's own meant "unmodified". A forced recovery changes the content of a key without raising its date.

**Fix.** For an entry of an earlier epoch, a date must be the entry's own, or over 15 minutes after the recovery, which allows for the writer's clock.
The [epoch gives that time](bug-forced-system-recovery-repeats-epoch.md), so it survives moves and splits. The epochs of earlier builds do not.

**Open.** If both writes are in one second, the holders of either content send the same request, so no answer is right for both except to refuse both.
That would invalidate the `Last-Modified` of every kept object for good, or replace it, and was not tried.

**Cost.** A client that sends its own time gets 200 or 412 for a kept object until that time is 15 minutes past the recovery.

**Tests.** `lost_write_date_test.go` in `internal/testing/simulation`. The open case is an expected failure.
