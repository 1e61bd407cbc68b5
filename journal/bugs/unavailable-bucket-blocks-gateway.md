# A bucket without a quorum blocked a gateway's other buckets

Found by an independent model-run test of the S3 API.

**Symptom.** While 600 clients retried uploads to a bucket without a quorum, a PUT of 100 KB to a healthy bucket took 9 to 10 s, or got
`SlowDown` without `Retry-After`. Listings of ten such buckets made the gateway refuse half of a healthy bucket's listings.

**Cause.** A chunk or a listing reserved shared memory before it had reached any source, and held it for the whole timeout of 3 s.

**Fix.** Only half of each memory is given out unchecked. A request that finds that half taken first reads one key from its quorum,
and holds none of the memory meanwhile. The check keeps no state, so it never refuses a bucket that has just recovered. The listings'
share per bucket is now by name, not by one of 256 hashes. Every `SlowDown` has `Retry-After`.

**Cost.** One small quorum read per chunk above 24 MiB of chunks in flight, and per listing above 16 full pages.

**Partitions.** Listings that waited for one partition held all 8 pages of their bucket. A listing that has waited 200 ms for those now uses
a reserve of 8 more, unless it needs a partition that has left other listings unanswered for 100 ms.

**Tests.** `TestBucketsWithoutQuorumBlockNoOther`, `TestPartitionWithoutQuorumBlocksNoListingOfAnother` and `TestListingAvoidsPartitionOnlyWhileAnotherWaitsForIt`.
