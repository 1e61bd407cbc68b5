# The deletion of a bucket drops the webhook events of its last deletes

**Open.** An independent test found it. [`clients/bucket-deletion-drops-events`](../../test/knownissues/testdata/clients/bucket-deletion-drops-events/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: lost events, in plain use.
- Trigger: a client deletes 200 objects and then the bucket, as `aws s3 rb --force` does. The receiver is healthy and takes 2 s per request.
- Expected: 200 `ObjectRemoved:Delete` records. Got: 53, 197 and 199 are missing. With 0.5 s per request, 9 to 21 were missing in three runs of four.
- Repeated: 3 of 3. Control (10 s before DeleteBucket): passes.
- Cause: the feed is the only queue. DeleteBucket ignores the subscriptions' cursors, and the scheduler then removes the job (`internal/control/assignment/scheduler.go:192`). A handover, in contrast, lets the worker finish (`internal/quorum/changes/round.go:85`).
- Fix: let DeleteBucket wait for the cursors or refuse while events are pending, or keep serving the feed of a deleted bucket until it has been delivered.
