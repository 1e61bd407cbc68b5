# The deletion of a bucket dropped the webhook events of its last deletes

**Fixed.** An independent test found it, with the script `clients/bucket-deletion-drops-events`. A client deleted 200 objects and
then the bucket, as `aws s3 rb --force` does. A healthy receiver that took 2 s per request missed 53 to 199 of the records.

**Cause.** The feed is the only queue, and the deletion ignored the subscriptions' cursors.

**Fix.** Once the bucket has been found empty, and before it is sealed, the deleting node delivers the events after each saved
cursor. If a receiver has not accepted them in time, the deletion is refused as not empty. The delivery goes on for up to 20 s and
saves the cursor, so a client whose timeout is shorter than the receiver's latency succeeds at a later attempt.

A test then showed that the saved cursor could stay before a delivered event for good, because a batch does not pass a value that is
only accepted. A receiver that stopped later would have prevented the deletion. So a worker also saves the next batch's cursor.

| Other option | Objection |
|---|---|
| Wait for the saved cursors | They follow a delivery by a second or more, and the Go client's timeout is 3 s. |
| Delete the bucket when the wait ends | It loses the events of a receiver that is down for a minute. |
| Keep the feed of a deleted bucket | Moves, repairs and drains would have to keep its copies for as long as a receiver is down. |

**Cost.** Every deletion reads the bucket's rules from the system bucket. With rules, it takes the time of a delivery, and may repeat
the events of the last second. A bucket with undelivered events and a dead receiver can be deleted only once its rules are removed.
A worker saves one more cursor after each burst. An object that is both put and deleted while the deletion runs may still have no event.

**Tests.** `TestBucketIsDeletedOnlyAfterItsEvents`, `TestBucketWithoutRulesIsDeletedDespiteEvents`, `TestSavedCursorPassesDeliveredEvent`.
