# Restarts of a cluster and of a zone

These runs are of commit `ffbbc8b0` or earlier ones.

## All nodes at once

After a power cut no bucket has acceptors, so each waits for the system bucket (R12), and then reads from its five sources. No rule of this section affects safety.

| Step | A node |
|---|---|
| Quiet start | In a cluster of over 21 nodes, it only sends heartbeats, polls its [relay](../../docs/internals/architecture.md#the-directory), and probes one bucket in 5 s. This ends once it or its relay meets a voter, or after 0.2 s for each further node, one minute at most. |
| Recovery | It works on six buckets at once, and on more while the directory answers within 250 ms. It has one batch of directory reads in flight. Its timeouts for peers are six times as long while it meets no voter. |
| Proposers | One source of each bucket proposes for all three. The next steps in only after its own node has seen no progress for as long as a recovery takes at present, at least 150 ms. |
| Afterwards | It registers, records its configs in the directory, and starts anti-entropy and checkpoints. |

A recovery opens no bulk connection unless a feed has more than 64 new rows.

```sh
taskset -c 0-21 go run ./benchmarks/massrestart --binary ./reelstore --nodes 270
```

The nodes are processes on one machine, with `GOMAXPROCS=1 GOGC=100` and 22 buckets each. The time runs from the start of the first process until a
client on the same cores has read every bucket. Counts are those of the median node, with the highest in parentheses, until 8 s later; in the last row, until then.

| Nodes | Cores | Every bucket serves | CPU seconds | Handshakes accepted | Messages to peers | Paxos calls, mean |
|---|---|---|---|---|---|---|
| 30 | 4, Xeon | 3.1 s | 0.35 (0.65) | 35 (77) | 2,574 (4,812) | 177 |
| 90 | 4, Xeon | 7.0 s | 0.41 (1.1) | 69 (195) | 2,958 (9,363) | 178 |
| 270 | 22, EPYC | 8.8, 11.2 and 16.7 s; target 8 s | 0.92 (3.4) | 94 (767) | 3,258 (19,970) | 178 |
| 270 | 4, EPYC | 97 s; target 60 s | 1.38 (3.1) | 115 (856) | 4,990 (29,058) | 179 |

Each time is one run. The counts on 22 cores are of the first, and the third followed a power cut before the directory had recorded the previous recovery.
Three costs still grow with the cluster: each node loads and updates its copy of the whole directory, each source of the system bucket serves
every node, and its proposer surveys all nodes (R12). On four cores, the heartbeats and timers of 270 idle nodes take about half of the processor time.

## A zone fails and returns

`reelstore bench workloads/zone-outage.toml --processes 4 --per-second` kills 20 of 60 nodes for 20 s, at 17,700 operations a second. The nodes and the generator shared
a 32-core EPYC VM and one disk, on a contended host. In three runs of commit `feaa2973`, **every request succeeded and all promises held. The p99 misses its target of 15 / 70 ms.**

| Period | Read p99, ms | Write p99, ms |
|---|---|---|
| Whole run of 45 s | 38, 47, 43 | 70, 91, 89 |
| 0 to 1 s after the kill | 26, 36, 21 | 33, 49, 32 |
| 10 to 11 s after the kill | 5.6, 6.9, 6.6 | 9.9, 12.4, 12.2 |
| 1 to 2 s after the return | 129, 130, 146 | 221, 222, 235 |

The return slows requests for two to three seconds. It needs spare cores: with all nodes and the generator on four, at 1,500 operations a second, it saturated them, and 29% of an earlier run's requests failed.
