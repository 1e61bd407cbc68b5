# One slow clock stops a rule with a past expiration_date

**Open.** An independent test found it. [`clocks/slow-clock-blocks-expiration-date`](../../test/knownissues/testdata/clocks/slow-clock-blocks-expiration-date/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Promise.** lifecycle.md#clocks: one wrong clock has no effect on expiry. Its exception covers only a rule's days on a newer node.
**Trigger.** n3 is 3 days slow. The rule's date is the last midnight, and the objects were written after it.
**Result.** 6 of 6 objects remain after 130 s (2 of 2). The control and fbce5825 delete them.
**Cause.** `clustertime/history.go`, `ComputeRemaining`: if the deadline precedes the write, the slowest clock must pass it, without a time limit.
That is the slowest source of the sweeper's lowest partition, which need not hold the bucket.
**No small fix.** The median would let two fast clocks delete fresh objects. A bound in running time would end the wait.
