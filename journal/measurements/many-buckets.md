# Many buckets and many partitions

These runs are of commit `ffbbc8b0` or earlier ones.

From a 32-core AMD EPYC virtual machine with one disk. The cores were not reserved for the run. The cluster figures are one run of
`go test ./test/operations -run xxx -bench ManyBuckets -benchtime 1x`, with 20,000 empty buckets on 6 nodes and
`--moves-per-node 128`.

| Operation | Result |
|---|---|
| Create the 20,000 buckets, 128 at a time | 11 s |
| CPU of the busiest node when idle | 1.8% of a core |
| `cluster status`; `bucket list` | 0.10 s; 0.33 s |
| Rebalance onto a seventh node, 6,101 moves | 14 s |
| Drain a node, 10,341 moves | 35 s |
| Plan 20,000 buckets on 1,000 nodes (`go test ./internal/control/placement -run xxx -bench PlanRebalance`) | 1.6 to 2.0 s in three zones, and up to 5.3 s in one or ten |

A bucket of 30,000 objects in 1,000 range partitions, on 6 nodes with their data on tmpfs and default limits, while other work
saturated the machine. One run of `go test ./test/operations -v -run ManyPartitions -partitions 1000 -partition-objects 30000`:

| Operation | Result |
|---|---|
| `bucket split --parts 1000` | 18 s |
| `bucket show` | 0.31 s |
| Redirects of 200 clients that hold the config from before the first split | at most 1 |
| First page of 10 keys, from 1 partition; unsplit (medians of 21) | 1.0 ms; 1.0 ms |
| First page of 100 keys, from about 4 partitions; unsplit | 6.4 ms; 1.3 ms |
| First page of 1,000 keys, from about 34 partitions; unsplit | 15 ms; 4.0 ms |

If one partition does not fill a page, the client asks up to 32 of the following ones at once.

A split under load raises the p99 of affected requests to 1.2 to 2.1 times that in a move.
