# An abandoned S3 write overwrote a later write

Found by independent model-run tests of the S3 gateway and of reconfiguration.

**Symptom.** A gateway paused after it had obtained a PUT's token, or crashed during a Complete. The client gave up, and a PUT with
`If-Match` or `If-None-Match` was acknowledged. Then the old write arrived and replaced it. An unconditional later PUT was lost in
the same way after two sources had rebooted, if the first token came from a clock that was ahead.

**Cause.** The abandoned token had a timestamp. Only unconditional tokens went above it, by a reservation in memory. A conditional
write is its base's successor, and so sorted below.

**Fix.** Every S3 write is a blind R7 write, and the reservations are gone. A write that loses its instance takes a new token, and is
acknowledged as overwritten once the key holds a blind write above its first token, so racing PUTs do not starve. An interrupted Complete
that had lost its instance at first discarded its upload, which [a later fix](interrupted-complete-discards-upload.md) ended.

A randomized model of one key rejected the cheaper designs. Rewriting the base above the reservation, or raising the conditional write,
erases a PUT that is acknowledged in between. A promise per key makes the sources refuse the late write, but the feed imports it.

The model, extended by closed instances and by the acknowledgement above the first token, found no violation in 3 million schedules.

**Cost.** An S3 write takes three fsync rounds instead of one, and stores an inline body twice. Small S3 uploads fell from 10,300 to 4,030 a second,
and from 3,420 to 796 on one key ([setup](../measurements/earlier-single-machine-runs.md#cost-of-ordered-writes)). 1,024 clients overwrote one key without a failure, with a p99 of 1.2 s.
Until compaction, the log holds about twice the live bytes of such objects, so a burst on a small disk can meet a passing 507. An abandoned accepted value pins its chunks
until the key's next write. An S3 write is refused while its key's last version is damaged on one holder and the other holder is down.

**Side effect.** A blind write keeps its base's timestamp, so a native put that had timed out earlier sorted above it, until
[native writes took R7 too](timed-out-native-put.md).

**Tests.** `TestAbandonedWriteNeverOverwritesLaterWrite`, `TestInterruptedCompleteNeverOverwritesLaterWrite`, and a check of the order of abandoned
writes in every simulated run, which failed seed 6 before. `TestRacingWritesSucceedWithoutFault`, `TestCompleteSucceedsAlthoughEachAttemptLosesRace`
and `TestS3PutReplacesLostEntry` guard what worked before.
