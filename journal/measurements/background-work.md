# Background work beside requests

These runs are of commit `ffbbc8b0` or earlier ones.

## Measurements

All nodes are processes on one AMD EPYC VM, with TLS. Three figures are three runs on an otherwise idle machine of 32 cores, with one
processor per node. Latencies are the p99 of reads and writes, in ms.

```sh
taskset -c 8-15 benchmarks/run-background move /tmp/out 0,2,4,6 --duration 17s
taskset -c 8-15 benchmarks/run-background large-objects /tmp/out 0,2,4,6 --duration 4s --scale 0.5 --rate 2000
taskset -c 28-31 benchmarks/run-background small-reads /dev/shm/out 25,26,27
taskset -c 22-24 benchmarks/run-background rebalance /tmp/out $(seq -s, 0 21) --duration 19s
reelstore bench workloads/background-refill.toml --dir /dev/shm --phase preload,run --duration 45s
reelstore bench workloads/background-killed-source.toml --dir /dev/shm --phase preload,run --rate 1500 --duration 25s
```

| work | result | target | what bounds it |
|---|---|---|---|
| 500,000 thumbnails move between two nodes that serve 6,000 operations/s with two others | 9.2, 11.9 and 13.3 s. Affected: 3.6 to 3.9 and 7.2 to 9.2. Before the move: about 2 and 4.5. | the usual p99 | 11 µs of the destination's CPU per object |
| 3 million thumbnails in 16 partitions move, and a source is killed. 24 nodes on 4 cores and tmpfs, one run. | 25 s, without a failed request. 157 and 237. | 60 s; 10 s | All four cores were saturated. |
| A node with 4 million thumbnails is wiped. 3 nodes on 4 cores and tmpfs, one run. | 34 s. 12.6 and 22.1. | 30 s | The node used up to 1.8 cores, and inserts into its index on one. |
| 1 GB of 6.7 MB objects moves under load | 505, 518 and 581 MB/s. Other buckets: up to 1.8 and 5.7. | 80% of the disk's 1,100 to 1,500 MB/s | One core: each side needs 1.4 ms per MB, most of it for TLS and the socket. |
| Small reads beside 16 clients that saturate the nodes with 6.7 MB objects | 32, 35 and 38; alone 1.6 to 2.3 | 5 | Probably the reads queue with the requests for chunks. On nodes that are two thirds busy: 5.7, in one run. |
| 60 nodes grow to 90, on 22 cores | 11 to 14 s. Most seconds: 6 to 13 and 13 to 33. Before: about 2 and 3.5. | twice the usual | Nodes share cores and a disk, which no budget sees. |

The small reads were last measured before a change that lowered their p99 by a third on a busy machine.
The rebalance's worst seconds had 53 to 65 and 65 to 83 ms. The generator fell behind in those runs, and the first second of its load was as slow.
