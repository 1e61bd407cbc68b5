# A deletion of a split bucket was refused for an earlier seal

Found as a lead by an independent model-run test, which saw DeleteBucket get 503 without a fault. A simulation shows this cause; that it was the one in that test is inferred.

**How it showed.** One deletion had sealed a split bucket and reopened it. The next one failed with "bucket is sealed for deletion".

**Cause.** A deletion lists each partition before it seals the root. It took the partitions' configs from its node's copy of the directory, where one still
had the seal: either that copy was stale, or the partition had not adopted the reopening yet.

**Fix.** A partition that lacks the root's state first adopts it (R17), as it does under the seal.

**Cost.** One probe of each such partition, and a proposal if it really lacks the state.

**Test.** `TestDeletionOfReopenedSplitBucketIgnoresEarlierSeal`.
