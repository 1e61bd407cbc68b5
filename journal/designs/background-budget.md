# One budget for background work

**Problem.** Backfill slept by the admission queue's delay, compaction by the commit pacer's level, and neither knew of the other. Three
batches, their publication and a flush could follow each other without a poll of the network. Their CPU time also counted as load, so
a move lengthened the period of the peer exchange and the commit interval.

| Option | Verdict |
|---|---|
| A lock that admits one slice at a time | Not built: a read from a hung disk would hold it. |
| Charge elapsed time | Only in the simulation. Three batches that wait for a disk would be charged three processors, and hide the requests' load. |
| Charge the thread's CPU time, and wait off the debt in order | Chosen. |
| Sleep, then yield | A unit test kept 15% of a saturated processor instead of 25%, because the two waits added up. The yield now comes first. |
| Charge an import when it is published | Three batches passed before the first charge, and formed one group: 115 publications of 1.5 to 4 ms in a trace of 8 s. The transaction now pays an estimate. |

## Each change

"Before" is `2ea5ae83`. Three figures are alternating runs on an idle machine; the others are single runs on four cores of a busy one.
`journal/measurements/background-work.md` has the commands.

| Change | Measure | Before | After |
|---|---|---|---|
| The budget and the read-ahead | Affected p99 of a move, reads; writes | 3.7, 4.1, 4.6; 9.2, 11.5, 14.3 ms | 3.6, 3.6, 3.9; 7.2, 8.5, 9.2 ms |
| | Its worst second, reads | 5.1, 7.7, 9.0 ms | 4.1, 4.5, 5.1 ms |
| | Its duration | 9.4, 11.7, 15.2 s | 9.2, 11.9, 13.3 s |
| The read-ahead continues while it pays, not for 64 operations | `ReadEntries` on a log that clients wrote, from profiles | 12 µs per entry, in 1 million | 3.3 µs, in 300,000 |
| Twelve chunks in flight | Move of 2 GB | 4.1, 4.2, 4.3 s | 4.0, 4.2, 4.7 s |
| Backfills read chunks with `O_DIRECT`, into pooled buffers | The source's CPU time per GB | 1.83 s | 1.38 s |
| Both, with unrelated changes | Move of 1 GB | 2.19, 2.20, 3.45 s | 1.73, 1.94, 1.99 s |
| Twelve batches of entries in flight | Move of 800,000 entries, four processors | 6.1 s | 4.5 s |
| Bulk connections wait for the runtime's poll (removed; commit `73f52418`) | Small reads' p99, nodes two thirds busy | 17.0 ms | 9.9 ms |
| They poll the event loop's sockets themselves (chosen) | The same | 9.9 ms | 5.7 ms |
| | Saturated nodes, against no yield | 54, 56, 93 ms | 32, 35, 38 ms |
| They also start a pass whose leader has yielded | Saturated nodes that share cores with the generator | 25.5, 31.6 ms | 17.2, 17.8 ms |
| A rebalance starts one move per node and pass | Worst second of 12 to 18 nodes, reads; its duration | 85 ms; 3 s | 18 ms; 8 s |
| | 60 to 90 nodes, with all other changes: median second of the rebalance, reads | 17, 20, 53 ms | 8, 8, 9 ms |
| | Its worst second | 37, 44, 111 ms | 53, 64, 65 ms, with a generator that fell behind |

Wrong guess: that the window bounded a move of large objects. On one core the source's CPU did, so twelve chunks alone gained nothing there. They are
kept for links with a long round trip, which was not measured. Only a lost source gets twelve batches of entries, because they lengthen the commits that clients' writes share.

The set of imported rows now has one hash of 96 bits per entry, for 4.4 million entries instead of 3.3. Its gain was not measured alone.

## Cost to a repair

None was found in a small one. `partitions-repair.toml --scale 0.1 --nodes 12 --rate 2000 --duration 13s --warmup 2s`, on 32 idle cores, three alternating runs.
The dead node held 75,000 or 93,750 objects, which is too few to show a limit on sustained throughput. No request failed.

| Build | Moves, ms | From the kill to their end, with a dead timeout of 5 s | Affected read p99; write p99, ms |
|---|---|---|---|
| `2ea5ae83` | 325, 289, 373 | 5.5, 6.4, 6.2 s | 3.3, 3.1, 3.3; 8.0, 4.9, 5.0 |
| `42396714` | 359, 391, 303 | 6.1, 10.3, 5.8 s | 3.3, 2.8, 2.8; 6.1, 5.7, 5.5 |

The run of 10.3 s killed node-1, probably the placer. With that victim and 9,000 objects, the old build took 10.6, 9.9 and 10.0 s, and the new one 9.9, 10.1 and 10.0 s.

## What stands in the way

A thumbnail costs the destination 11 µs, against about 3 for TLS, the socket, the checksum and the write. The profile is flat: memtable inserts 1.9 µs, the
transaction 1.4, the two scans of the verification 1.3, flushes and compactions 1.2, the connection 1.0, and cache misses in the key filter and the set of imported rows 1.1.

On one-core machines with expensive packets, **the destination's core bounds a move, and the budget hardly does.** The slowest partition on
[450 servers](../measurements/full-size.md) went to a server that was 74% busy and lost another 15% to its host. `benchmarks/run-tunneled` shows the same with 200 µs a packet
on the two moving nodes, each about 50% busy before the move (a 32-core VM, with four of its cores; 1,900 operations a second on six nodes):

| Move | Duration, s | Affected read p99, ms | The destination's core |
|---|---|---|---|
| 187,500 thumbnails | 9.7, 10.3, 8.3 | 32, 30, 34 | 80 to 96% busy |
| The same without any wait for the budget, alternating (never committed) | 8.1, 7.2, 9.0 | 29, 26, 30 | 92 to 100% |
| The same with the budget, and the source killed after 3.5 s | 10.6 | 31 | 81 to 93% |
| 93,750 thumbnails | 5.6 | 31 | 95% |
| 2,850 objects of 6.7 KB | 0.60 to 0.78 | | |
| 10 objects, at 1,100 operations a second | 0.19 | | |

So a small move does depend on its size; most of those on 450 servers had the same 19 MB. Dropping the budget would gain a seventh here, in two of three pairs. It stays,
because it lowered the p99 on loopback.

In a profile of one move at the lower rate, the destination spent about 4.3 s on it. The tunnel took about 1.6 s, TLS and the socket 0.3, and the log 0.3. The index took 1.0, the
transactions 0.4, the verification's scans 0.3, and the comparison of feed rows 0.25. Receiving and writing the bytes is thus half of the time by itself, and no change of the
import can halve a move.

| Not built | Why |
|---|---|
| A default `--split-objects` of 150,000 | It spreads a bucket's move over twice as many destinations: 5.6 s against 9.4 s for each. But partitions never merge, twice as many nodes would be slowed at once, and an upgrade would split existing buckets. An operator can set it. |
| Scan the local copy once for both verifications | It would save about 4%. |
| Copy in key order | It would save about a quarter, and read bodies at random. |
| Withdraw a raised transfer timeout after a fast reply | A fast reply of another transfer would then stall a slow one for good. A lost request still triples the timeout, for 90 s. |
| Limit a node's hedges of chunks on a slow link | The attempts that expire before the link counts as saturated would still exceed 90 s at 3 Mbit/s, by an estimate. |
