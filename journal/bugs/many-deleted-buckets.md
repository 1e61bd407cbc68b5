# Many buckets cost compaction time, memory and CPU

**Found by** an independent model-run test.

## Compaction (fixed)

**Cause.** Each round of maintenance sweeps all dropped sources before it compacts. The sweep committed one range deletion per source and then
opened an iterator, for which Pebble fragments all range deletions of the memtable again.

**Fix.** One update covers up to 4,096 rows and sources.

| dropped sources | sweep before | after |
|---|---|---|
| 2,000 | 0.66 s | 9 ms |
| 8,000 | 10.0 s | 55 ms |
| 16,000 | 17.5 s | 118 ms |

Each figure is one run of a store on an in-memory filesystem. The 250,000 cycles of the first report were not repeated.

**Test.** `TestSweepOfManyDroppedSourcesIsLinear` in `internal/storage`.

## Memory of deleted buckets (reduced)

**Cause.** A node keeps the last config of each bucket for good (R10). With it, it kept the `Replica`, a second config in the directory, two
intents, the load report, the puller's lock and, on a gateway, the routes.

**Fix.** Only the encoded config stays, once in the registry and once in the directory, which decode it on demand. Every lookup and
install therefore sees the config that it saw before, and nothing changes on disk.

| released | when | why that is safe |
|---|---|---|
| `Replica` | after the discard, under the append lock, with no install in flight | `Install` compares with the packed config. A late `Discard` of the released replica writes nothing. |
| the directory's config | once the system bucket has recorded the deletion | `advanceConfig` compares with the packed config. |
| intents | once that config has reached their versions | They have expired (R13). After a forced recovery the node writes back the deleted config instead. |
| routes | once the directory knows of the deletion | A miss loads the directory's root of a deleted or re-created name, so the cache never goes back. |

**Measured** with sampled heap profiles of one of three processes, after 20,000 cycles of creation and deletion: about 36 MB before (after a
restart on that data), and 7.6 MB after. That is 1.8 KB and 0.4 KB per bucket.

**Not tried.** Keeping the packed configs on disk only. `GetReplica` and `GetConfig` run on the event loop and cannot fail, and a
failed read would have to leave the fence intact.

**Tests.** `TestDeletedBucketsLeaveMemory` and `TestGatewayEvictsDeletedBucketWithoutRevertingToIt` in `internal/testing/simulation`,
`TestDeletedBucketKeepsOnlyItsPackedConfig` in `internal/control/directory`, `TestPackedReplicaKeepsItsFence` in `internal/quorum/replica`, and
`TestViewDropsCopiesThatANodeOmits` in `internal/control/monitor`.

## Idle CPU at 150,000 buckets (fixed)

| cause | fix |
|---|---|
| The live heap exceeded Go's soft memory limit, so the collector ran continuously and freed nothing. | The limit stays above the live memory by a fifth of the scanned heap. |
| The registry and the directory each held a decoded copy of every config. | They share one. |
| The placer's pass made its own node look busy, which made every pass count the load of all partitions. | It does so only if a partition has load. |
| The placer checked every size, and listed the directory, each second. | After a check that finds nothing, it waits 0.1 ms per partition. The list is cached until a config arrives. |

Three idle processes with two processors each held 150,000 buckets, on a busy machine. `--cache-size 16MiB` stood in for a full cache. Each row is one run.

| | CPU: placer, others | resident memory: placer, others |
|---|---|---|
| before | 200%, 187%, 186% | 724, 702, 602 MB |
| after | 5%, 4%, 4% | 657, 535, 529 MB |

**Cost.** A split by size starts up to 2 s later at 20,000 partitions, and 15 s at 150,000. The placer's node still exceeds the bound of 529 MB at this size.

**Tests.** `TestMemoryLimitStaysAboveLiveHeap` in `internal/app/server`, and `TestIdlePassDoesNotVisitEveryPartition` in `internal/control/placer`.
