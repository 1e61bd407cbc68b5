# Each webhook keeps 4,096 keys of its bucket in memory, outside every budget

Found by an independent model-run test of fbce5825: `limits/webhooks-exceed-memory-bound`. 48 buckets with eight webhooks each and keys of 1,000 bytes took nodes to 2 GB.

**Cause.** To skip repeats, every watch kept the last 4,096 keys of each partition, also when it was idle. Every webhook's worker also kept up to 8,192 hashes of its delivered events.

**Fix.** A watch keeps hashes of 128 bits instead, and frees them after a minute without a change. A node's workers share one set of delivered events, which has 200,000 to 400,000. The script peaks at 411 MB; its control had 402 MB.

**Cost.** A watch may repeat a change after an idle minute, as it always could after a resumption. On a busy node, a quiet bucket's events leave the set sooner than before, after which new tags repeat an object's record.

**Tests.** `TestOnlyIdleFollowerFreesRecentChanges`, `TestOnlyRepetitionOfDeliveredVersionIsSkipped`.
