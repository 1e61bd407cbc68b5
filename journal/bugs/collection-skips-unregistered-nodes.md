# A revoked key worked because the survivor did not know the running nodes

Found by an independent model-run test of the forced recovery of the system bucket.

**How it showed.** The survivor's backup preceded the joins of three nodes and a revocation. Those nodes kept running, and were its seeds.
It accepted the key for up to 0.1 s after the recovery, in 4 of 5 runs.

**Cause.** The collection asked only registered nodes to write their entries back.

**Fix.** It also asks the seeds. A seed of another cluster refuses the request, and one outside any cluster ignores it.

**Cost.** A seed that is silent, or cannot write back, delays the collection as such a registered node does.

**What remains.** A node that is neither registered nor a seed of the collecting node writes back only once it learns of the recovery.
A fixed delay before the collection would narrow that window, and prolong every recovery. It has had no attempt.

**Tests.** `TestCollectionIncludesUnregisteredSeeds`, and `TestCollectionIncludesUnregisteredNodesThatAreNoSeeds`, an expected failure.
