# Ranges or hashes

**Ranges are the default.** Their listings were three to four times as fast, and on random keys hashes gained nothing.
`--partition-by hash` stays for buckets whose keys rise with time and whose uploads exceed one partition: ranges cannot spread those.
That hashes then raise the throughput is reasoned, not measured. The machine had no idle cores for the further servers.

## Method
```
reelstore bench workloads/partitioning.toml --phase preload,run --partitioning range|hash --upload-keys random|time
```
12 nodes, each pinned to a core, with data in tmpfs; the generator on 4 other cores. 128 clients in a closed loop send 98 uploads of
1 KB to 2 listings of 100 keys. The policy splits during a warm-up of 30 s, and 10 s are measured. **Other jobs shared all cores, at a
load average of 40 to 260 on 32 cores**, so rates say little. Each cell lists the runs in order.

| keys | scheme | load average | partitions | operations/s | listing p50, ms | listing p99, ms | busiest server's share of the CPU time |
|---|---|---|---|---|---|---|---|
| random | range | 181, 182, 111, 40 | 3, 5, 4, 8 | 3,611; 3,909; 1,956; 11,470 | 17, 18, 19, 5.5 | 79, 113, 196, 27 | 13, 12, 12, 9% |
| random | hash | 259, 145, 110, 51 | 4, 4, 4, 6 | 1,939; 3,075; 2,576; 8,060 | 70, 52, 60, 22 | 297, 242, 237, 51 | 11, 11, 11, 9% |
| time-ordered | range | 225, 55, 103 | 1, 1, 1 | 4,832; 9,482; 5,595 | 17, 8.4, 15 | 74, 53, 70 | 31, 31, 39% |
| time-ordered | hash | 215, 116, 79, 103 | 4, 4, 4, 4 | 2,791; 3,477; 3,620; 3,640 | 58, 50, 49, 59 | 249, 215, 205, 240 | 14, 10, 13, 12% |

- The policy does not split a range whose keys rise, so that bucket stays on three servers. Hashes spread it over all twelve.
- The unsplit bucket was nevertheless faster. It did 3,000 to 3,400 operations per core-second, and the split ones 500 to 1,700. Likely
  causes are smaller batches and the splits that most runs still had in progress.
- Three runs on time-ordered keys (two with ranges, one with hashes) have no result, because the check of their listings was quadratic
  and timed out. That is fixed.

## A split against a move
`workloads/split-and-move.toml`: 30,000 objects, 2,000 operations/s to each of two buckets on the same three nodes; 16 shared cores,
load average 63 to 102. The last three runs swap the two events. No affected request failed.

| event | duration, s | affected read p99, ms | affected write p99, ms | read p99 of the other bucket, ms |
|---|---|---|---|---|
| move | 1.4 to 1.9 | 20, 16, 16, 17, 11, 19 | 27, 24, 23, 27, 18, 28 | 18, 15, 14, 16, 10, 15 |
| split | 1.2 to 1.7 | 23, 28, 20, 24, 23, 37 | 31, 48, 32, 36, 38, 59 | 21, 22, 20, 24, 20, 31 |

The split's p99 is 1.2 to 2.1 times the move's. The other bucket slows nearly as much, which points to the CPU time of three imports at
once and not to the joint quorum. In three earlier runs the generator fell behind, and in one of them 90 requests failed during the move.

## 3 million objects
`workloads/partitions-move.toml` on 24 nodes and 20 shared cores, with data in tmpfs. For a repair, the server with the most copies
was killed while the cluster was idle; the time omits the dead timeout.

| work | load average | unsplit, s | 16 partitions, s | ratio |
|---|---|---|---|---|
| move of one copy of each partition | 94 to 139 | 70, 76, 84 | 15, 35, 24 | 4.7, 2.2, 3.5 |
| | 51 to 54 | | 12.5, 11.0, 10.6 | |
| repair of a dead server | 39 to 59 | 67, 60, 55 | 4.6, 5.0, 3.9 | 12 to 15 |

The 16 moves were limited by the cores that they got: 7.1, 3.7 and 5.5 in the first row, and 7.8 to 10.3 in the second. The unsplit
repairs copy what an unsplit move does, and took five times as long as the second row. The dead server held 3 or 4 of the 16 partitions.
