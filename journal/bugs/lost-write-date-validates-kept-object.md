# A lost write's date validated an older object

Found in a review of [the dates of re-created buckets](recreated-bucket-date-validates-other-content.md).

**Symptom.** A forced recovery lost an overwrite and kept the older object. With the date of the lost write, `If-Modified-Since` got 304,
and `If-Unmodified-Since` let a PUT replace that object.

**Cause.** A date after an object's own meant "unmodified". A forced recovery changes the content of a key without raising its date.

**Fix.** For an entry of an earlier epoch, a date must be over 15 minutes after the recovery, which allows for the writer's clock.
The [epoch gives that time](forced-system-recovery-repeats-epoch.md), so it survives moves and splits. The epochs of earlier builds do not.

**Its own date.** The first fix still accepted the entry's own date. If both writes are in one second, the holders of either content send the same request, so no answer is right for both except to refuse both.
So that date is now ambiguous for good, also in `If-Range` and `x-amz-if-match-last-modified-time`. Replacing the date would rewrite every kept entry.

**Cost.** A client that sends its own time gets 200 or 412 for a kept object until that time is 15 minutes past the recovery.
A cache that validates by date alone downloads a kept object again each time. ETags work as before.

**Tests.** `lost_write_date_test.go` in `internal/testing/simulation`.
