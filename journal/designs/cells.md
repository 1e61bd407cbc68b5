# Cells

## Problem
At the same load per server, the main job's tail grew fourfold from 18 to 270 one-core servers. An operation cost 11 packets, and packets
saturate such a machine. Each node confirmed reads with about 110 peers, so hardly any two messages shared a packet.
[docs/internals/load.md](../../docs/internals/load.md#cells) has the rules that came out of this.

## Earlier attempts
[Pairs without pacing](placement-scatter.md) saved 13% of the packets, because queries and answers still travelled apart.

A second attempt, after `2fac5f8`, also moved most packages. It failed the linter before any test ran, and was dropped, because correctness
came first. Its figures are from its own journal, and were not measured again.

| What it tried | What it measured |
|---|---|
| Two copies of each partition on fixed partners, with one paced connection for both directions | On 27 one-core servers, packets per operation fell from 9.6 to 7.1, and the median machine from 52% to 43% busy. No part helped much alone. A read waited up to 12 ms longer. |
| Timer slack and fewer polls on one core | A server's CPU time fell from 159-200 to 141-147 ms per second. |
| Commits through io_uring | No gain once timer slack was in, so it was removed. |
| Moves that use only the CPU time that clients leave | A lower p99 during moves, and a move of 3,000 objects took about three times as long. |

[Two](../bugs/one-failed-poll-declares-node-dead.md) [bugs](../bugs/racing-conditional-writes.md) that it had found were fixed, and its
[README example](../bugs/readme-example.md) was ported. Its other tests were not searched for further fixes.

## Gains
`benchmarks/run-tunneled` emulated 24 one-core machines on a 32-core host, with `workloads/small-machines.toml --scale 1.33 --duration 6s` (7,050 operations a second)
and automatic pacing. The phones were half as many, at twice the rate. Three alternating runs each; the host was contended most in the first. Nothing here ran on real machines.

| Variant | Warm-up | Packets per operation | Busy | Read p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| No cells | 5 s | 10.3 to 10.4 | 56 to 57% | 37, 32, 30 | 69, 63, 58 |
| Cells | 5 s | 9.0 | 51 to 52% | 43, 36, 32 | 84, 73, 60 |
| Cells, and phones that connect to their buckets (chosen) | 24 s | 8.2 to 8.3 | 48 to 49% | 32, 24, 24 | 60, 46, 45 |
| No cells; the client or forwarder asks two sources at once | 5 s | 9.7 | 52% | 20, 22, 18 | 70, 77, 64 |

- **Cells alone save 13% of the packets, and no latency.** A link to one of two cellmates carries half of what the link to a single partner would, and pacing holds its frames.
- The third row also has a longer warm-up, which phones need in order to connect. How much of its gain comes from the warm-up itself was not measured.
- **Asking two sources has the best read tail,** because it saves a round trip. That row is an upper bound: a throwaway patch skipped the confirmation, sent a ping in place of the
  second query, and compared no versions. It costs more packets, writes are slower, and a phone would need two connections for each bucket. It was not built, since clients would have to
  run R4. It remains the candidate if the read tail on real machines misses its target.
- A source answers a forwarder's batch of one key on the event loop, like a direct read. That is in every row, and was not measured by itself. The forwarder still uses a goroutine.
- An S3 client cannot be sent to another endpoint, so its requests keep their hop, which costs about six packets on a sparse link.

**Cluster size.** The first count gave each local process 100 operations a second and a write interval of 12 ms. Such a process spends 1.6 ms on an operation, so 100 and 270
of them saturated 32 cores, with and without cells, and those runs show nothing. On 30, cells cut the writes to peers from 4.1 to 3.4 per operation. But requests rose from 1.20 to 1.45,
probably because quiet clients derive their hedge delay from the round trip, which on loopback is far below that interval.
At 25 operations a second and without pacing, 30 processes made 4.7 writes to peers per operation, and the median one called 11 peers a second. 100 saturated the five cores
of that run. On 32 cores, packets, messages and CPU time per node were [flat from 30 to 270 processes](../measurements/cell-traffic.md).

**Why the median node of 18 called 16 peers.** It is not its reads. In a second it also sends 8 heartbeats, 2 checkpoints, up to 12 announcements, and third copies and forwarded requests.
Each of these has a rate that does not depend on the cluster's size, so they reach nearly all of 17 peers, and 13.5 of 269 at a twelfth of that load.

## The packets of an operation
30 local nodes, one run of 10 s for each kind alone, with 500 to 1,500 operations a second. The idle cluster's 3,100 packets a second are subtracted, and so are the generator's own,
by estimate: three for a read and five for a write. Links are sparser than in the main job, where a real operation took 9.8 packets.

| Kind | Packets on the servers | Calls between nodes |
|---|---|---|
| A read of an app server | 8.4 | 1 confirmation |
| A read of a phone, 15% of them forwarded | 10.3 | 1.15 |
| A read of an S3 client, 91% of them forwarded | 14.0 | 1.9 |
| A write of an app server | 34.6 | 1 token query, 2 accepts, 2 commit notices, 0.7 announcements |
| An idle node, per second | 104 | 8 to 9 heartbeats, 2 checkpoints, 1 load report |

In the main job a client's request, the response and TCP's acknowledgement take 3.2 packets per operation, and the confirmation 4 while it shares none. That is above the goal of 7 before any
write, forwarder or background message. So only fewer or shared confirmations can reach it, and [pacing](../measurements/pacing-on-real-machines.md) buys those with latency. None of these was built:

| Idea | Estimated gain per operation | Against it |
|---|---|---|
| Commit notices without a response | 0.2 | A new kind of frame. |
| The third copy gets the chosen value in one message | 0.25 | Its accept is a free hedge while the cellmate is slow. |
| Half as many announcements | 0.15 | A copy that has missed a write lags twice as long. |
| Phones connect to the partitions of split buckets | 0.5 at full size | A phone would need dozens of connections. |
| No acknowledgement from the client | 1 | TCP delays it by 200 ms at most, and a connection carries a request every few seconds. |

## App servers in a cluster of 900 nodes
Counts that were flat up to 270 nodes hid a step: the Go client's pool held 256 connections. One dispatcher sent 185 reads a second, as an app server of the main job does,
to fake nodes on a virtual clock (`TestBusyClientConnectsToAllNodesOfALargeCluster`). The shares are those of the second minute, one run each.

| Nodes | Variant | To a cell copy | To the third copy | Forwarded | Connections |
|---|---|---|---|---|---|
| 270 | A pool of 256 | 100% | 0 | 0 | 256 |
| 900 | A pool of 256 | 52% | 14% | 34% | 256 |
| 900 | A pool of 2,048 | 99.8% | 0.2% | 0 | 602 |
| 900 | And a background dial to a node that it could use once in 10 s, instead of once a second (chosen) | 100% | 0 | 0 | 900 |

A forwarded read costs six more packets, so the first change saves about 1.6 packets per operation at that size, by estimate. With 602 connections a client reaches two nodes of each cell.
That serves all reads, but when one of the two fails, half of its partitions need the third copy or a handshake. Nodes keep the old threshold, because their idle connections send probes.

## Phones
A forwarded read costs about six more packets than a direct one, and a handshake about twelve by estimate, so a client connects after its third forwarded request.
[An earlier policy of direct connections](connection-fan-out.md) collapsed under 80,000 phones on nine nodes. This one dials in the background, and only on a hint that the nodes have fewer than 2,048 connections.
At first the hint forbade the dial instead, so nodes at their connection limit that sent no hints lost 7 to 10% of the reads (`TestPhonesRecoverNearTheConnectionLimit`).
In the main job that leaves room: 71 phones for each server hold about 280.

## Where the cells are stored
These options were reasoned, not built.

| Option | Verdict |
|---|---|
| A function of the sorted node IDs | One new node would shift every cell. |
| A record of the directory, which the placer keeps | It needs a writer, lags behind a new node, and must survive a forced recovery of the system bucket. |
| The order of a config's sources | A config without a cell would look like one with a cell, and a move appends its source. |
| A hint in replies | A client without a connection would dial the third copy one time in three. |
| A field of each source, from which every node derives the cells (chosen) | No new write. Clients of `3f307f1` skip the field, which their `bench` confirmed against nine new nodes. |

Only sources with a cellmate in the same config count, so a node that holds third copies alone may fill any vacancy.
Nodes that create the first buckets know different configs. In four and five zones they at first completed the remaining cells differently;
now each keeps the cells of an empty cluster wherever those fit.

## Placement by load
A copy in a cell takes 45% of its partition's load, where it took a third. The policy's model in `internal/control/placer` has 60 nodes at 45% of
their capacity with Zipf buckets, and one bucket that loads 24 nodes. Each row adds to the one before.

| Variant | 60 nodes: busiest over median | Splits; moves | One bucket: splits (limit 32) |
|---|---|---|---|
| Shares of 45, 45 and 10%; a move must keep the cell | 1.25 to 1.29 | 16; 62 (one run) | 35 (one run) |
| A zone's mean is a third of all load | 1.09 to 1.23, and one run in four did not settle | 17 to 36; 77 to 156 | |
| A move may leave the cell if no other fits | 1.08 to 1.16 | 11 to 17; 72 to 137 | 25 to 61 |
| No split to relieve a third copy, and a child's cost weights the load by its share (changed together; chosen) | 1.07 to 1.16 | 6 to 10; 52 to 72 | 12 to 21 |

I first blamed the larger shares for the splits. The likelier cause was that an overloaded node split its busiest partition even if it held only the third copy.
82 to 92% of the load stays in cells. The rest is that of hot partitions that have moved.

## Repair
If the replacement of A1 in (A1, A2, X3) pulled from the fastest source, that could be A2 for two thirds of a dead node's data, since an idle link looks
faster than a paced one. So it pulls from the third copy. A repair never waits for the node that would keep the pattern. Of 90 nodes,
at least 26 of the 29 others in the zone receive a dead node's copies (`TestReplacementsKeepTheCellPatternAndSpreadOverTheZone`).

The first version was slower all the same, because the third copies fix two thirds of the destinations. One of 24 local nodes with 60 copies of 1 MB was killed,
under a bandwidth limit of 500 kB/s. The times include a dead timeout of 5 s.

| Variant | Most copies to one node | Until the last move commits |
|---|---|---|
| Without cells | 9, 10, 10 | 21, 23, 23 s |
| Each copy keeps its cell | 12 | 27 s |
| Copies with a fixed destination choose first, up to an even share (chosen) | 9, 9, 9 | 21, 21, 21 s |

## Rebalance
Bringing 2,000 random buckets on 90 nodes into cells takes 1,805 moves, one for each bucket that gains a cell, and evens out the bytes on the way.
Filling a new cell moves no more than before: 18.8% of the bytes from 12 to 15 nodes. One new node without a cellmate takes 12% for a share of 8%, because
the planner tries to give it requests through third copies.

| Rule | Irregular clusters, of 400, whose sixth plan still moves copies |
|---|---|
| A copy moves into a cell unless a node is already 7% off in that direction | 33 |
| Unless it takes a node further beyond the tolerance | 5 |
| No step raises the imbalance of bytes, and only one that lowers it leaves a cell (chosen) | 0; 2 with 300 more buckets |

With those rules, 12 of 12,000 random clusters still alternated between two layouts for good: a gain can be a rounding error, an exchange ignored the
bytes, and a step changes the means by which it was judged. A plan is now dropped unless it lowers a score of the whole layout. All 12,000 then ended, within 9 plans.

A plan for 20,000 buckets on 1,000 nodes at first took 4 to 11 s, because nodes that no move can correct searched again after every step of another.
They now wait for half as many steps as there are nodes: 1.6 to 5.3 s, against 0.8 to 2.2 s without cells, in single runs on a busy machine.
