# A dead webhook receiver blocked the deletion of other receivers' buckets

**Fixed.** An independent test of [the delivery before a deletion](bucket-deletion-drops-events.md) found it, with the script
`dead-receiver-blocks-other-deletions`. While 70 buckets with a dead receiver were being deleted through one node, the deletion of a
bucket with a healthy one got 503 after 10 s.

**Cause.** All webhooks shared a node's 64 flush slots, and each attempt for a dead receiver holds one for 20 s.

**Fix.** Each webhook has its own slots.

**Cost.** The bound on the batches that flushes hold is per webhook, as that of the workers is.

**Test.** `TestFlushesOfOneTargetBlockNoOther`.
