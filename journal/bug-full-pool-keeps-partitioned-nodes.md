# A full pool keeps only partitioned nodes

Found by an independent model-run test of recorded requests. Open.

**Symptom.** One zone lost its link to the others. About 5% of the clients with `MaxConnections` 3, and 1% with 4, failed every request.

**Cause.** A partitioned node holds each request until its deadline and answers pings, so its connection is neither idle nor silent. The
pool evicts only idle connections, which are the healthy ones. Once all lead to that zone, no dial finds room.

**Test.** `TestFullPoolLeavesPartitionedNodes` in `test/bulk`.
