# A full pool keeps only partitioned nodes

Found by an independent model-run test of recorded requests.

**Symptom.** One zone lost its link to the others. About 5% of the clients with `MaxConnections` 3, and 1% with 4, failed every request.

**Cause.** A partitioned node holds each request until its deadline and answers pings, so its connection is neither idle nor silent. The
pool evicted only idle connections, which were the healthy ones. Once all led to that zone, no dial found room.

**Fix.** A full pool without an idle connection closes one on which a request for a bucket has waited 0.5 s, and its calls are retried.
Evicting only after a timeout left 1 of 120 clients failing.

**Test.** `TestFullPoolLeavesPartitionedNodes` in `test/bulk`.
