# Placement: scatter width, the rebalance planner and load reports

## Scatter width

A node's scatter width is the number of nodes with which it shares a bucket. Wide scatter repairs a dead node from many
disks at once. Narrow scatter has fewer distinct sets of three nodes (copysets), so fewer combinations of failures destroy a
bucket, and it puts more read confirmations on each node pair, where they can share a packet.

The figures come from a model, not from a cluster: `go test ./internal/control/placement -run xxx -bench ScatterWidth -benchtime 1x`.
It confines the production chooser to disjoint groups of nodes: 972 nodes in three zones, 19,440 buckets of log-normal size
(mean 20 GB), 250,000 reads a second with Zipf 0.99 over buckets. Its assumptions:

- Repair: each bucket is read from its less busy survivor at 100 MB/s a node. Any node of the zone may receive it.
- Batching: one message in flight per ordered pair, a round trip of 1.3 ms, Poisson arrivals.
- Independent loss: 4% of nodes fail a year, and both survivors fail within the dead timeout plus the bucket's repair time.
- Correlated loss: ten random nodes are destroyed at once; 200,000 trials.

| Group size | Peers per node | Copysets | Repair of a node | Confirmations per message | Independent losses per year | Some bucket lost with 10 nodes |
|---|---|---|---|---|---|---|
| 3 | 2 | 324 | 105 min | 1.188 | 3.0e-9 | 0.02% |
| 6 | 4 | 1,296 | 62 min | 1.175 | 3.0e-9 | 0.10% |
| 12 | 8 | 5,093 | 41 min | 1.170 | 2.9e-9 | 0.38% |
| 27 | 18 | 13,855 | 29 min | 1.168 | 2.9e-9 | 1.02% |
| 81 | 48 | 18,698 | 24 min | 1.166 | 2.7e-9 | 1.40% |
| 972 (chosen) | 110 | 19,431 | 22 min | 1.166 | 2.6e-9 | 1.48% |

Two guesses were wrong. I expected narrow groups to batch much better, but at 250 reads a second a node only the few hot
buckets fill a message, and they do so under any placement: the gain is 2%. I also expected faster repair to make wide
scatter much safer against independent failures, but more exposed pairs nearly cancel the shorter exposure.

So the real trade is repair time against how often a correlated failure loses something. Groups of 12 lose a bucket a
quarter as often. They do not lose less data on average: every bucket has the same chance under any placement, and the rarer
event takes four times as many buckets.

Placement is unrestricted. It repairs in half the time of groups of 12, spreads a dead node's requests over 110 nodes
instead of 8, and leaves drains and rebalances free to use any node, where groups would need maintaining as nodes come and go
each week. An operator who prefers rare large losses to small ones has no switch for it. Beyond about 50 peers the width
changes nothing, because the largest bucket then sets the repair time.

Groups of three were then measured on 70 one-core servers at 20,000 operations a second, with a throwaway edit of the chooser.

| Placement | Machine busy | Packets per server and second | Read p99 |
|---|---|---|---|
| Unrestricted, two runs | 58, 59% | 3,260, 3,310 | 107, 108 ms |
| Groups of three | 51% | 2,620 | 70 ms |
| The same, with peer requests held 6 ms in place of poll moderation | 51% | 2,390 | 66 ms |

That is more than the model's 2%, which left out TCP acknowledgements. The choice stands: 13% of the CPU does not pay for a
repair that takes five times as long, and a silent server would add half again to the load of its two partners.

**Pairs** would keep most of that gain without the slow repair: two copies on fixed partners, which take the reads and confirm
them with each other, and the third anywhere. Commit `abbbf14` holds a prototype of pairs and groups. It ran on 72 servers and
30 generators with 100 objects per bucket, for 18 s at each rate, in the order of the rows:

| Placement | Machine busy at 26,500/s | Packets per server and second | Read p99 | Read p50 / p99 at 42,000/s |
|---|---|---|---|---|
| Unrestricted | 66% | 4,080 | 160 ms | 135 / 1,650 ms |
| Pairs | 61% | 3,510 | 118 ms | 91 / 860 ms |
| Groups of three | 63% | 3,360 | 100 ms | 56 / 346 ms |
| Groups of nine | 66% | 3,630 | 120 ms | 77 / 414 ms |
| Unrestricted | 67% | 4,090 | 143 ms | 124 / 1,090 ms |
| Pairs | 64% | 3,600 | 135 ms | 74 / 440 ms |

I expected pairs to save 40% of the packets; they saved 13%. All variants served 99.9% or more at both rates. At the higher one,
the slowest generators set the p99 of the unrestricted runs: most shards of the second saw 420 to 630 ms. Pairs were not adopted.
They need a partner in each config and upkeep at every move, and leave p99 at five times the target. With a paced link they became [cells](cells.md).

## The rebalance planner

The planner lowers a penalty: the squared deviation from the mean beyond 7%, in bytes and in requests. A node outside 10%
is corrected until it is within 8.5%, so that noise in the rates does not trigger the next run. Each step takes the move with
the most gain per byte. A copy that exceeds a node's share by itself counts as exactly one share.

Case A is 12 nodes growing to 15 with 1,000 buckets, over 20 seeds. Case B is 900 nodes growing to 1,000 with 20,000 buckets,
where each copy of the hottest bucket draws 30 times a node's mean, so requests cannot be balanced; bytes alone need 9.5% moved.

| Variant | A: seeds outside 10% in requests | B: bytes moved | B: worst node in bytes |
|---|---|---|---|
| Each copy is moved at most once | 20 (up to 30%) | 16.8% | 10.4% |
| Planned moves can be redirected or withdrawn, and bytes weigh 8 times (changed together) | 1 (11%) | 12.7% | 9.9% |
| Also exchanges of two copies, unlimited, with a narrower search | 0 | 20.6% | 9.9% |
| One exchange per node, only between 10% and 15% | at least 1 | 14.0% | 9.9% |
| Two such exchanges (chosen) | 0 | 14.7% | 9.9% |

The first variant failed because new nodes take small, busy buckets first, and could not give them back once they had filled up
with bytes. Without request load, the plans in the tests move 1.005 to 1.04 times the minimum for the tolerance.

`go test ./internal/control/placement -run xxx -bench PlanRebalance` takes 0.43 to 0.89 s for 20,000 buckets on 1,000 nodes (five
layouts, three runs each, one core of a busy 32-core AMD EPYC).

A real cluster found what the unit tests had not. With 20,000 empty buckets, adding a seventh node planned 26,607 moves instead of
6,101, because the system bucket's megabytes outweighed everything else. The plan now leaves the system bucket out.

## Load reports

Nodes could push reports to all five sources of the system bucket. One of those sources polls instead, which needs a fifth
of the messages, and lets any node run the same code when the system bucket is down. The list of nodes that are down rides on the poll only when it
changes; with a zone down it would otherwise grow with nodes times nodes. Push was not built.

Reading every local copy for each poll took 18 ms with 10,000 copies, or 1.8% of a core. Background polls now read idle copies
every 0.5 ms times their number. The busiest idle node of 6 with 20,000 buckets went from 3.3% to 1.8% of a core, all its work
included (one run each of `BenchmarkManyBuckets` in `test/operations`, under background load).
