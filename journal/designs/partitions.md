# Partitions

**Problem.** A bucket lived on three servers. The main job's hottest bucket draws 24,000 operations a second, an estimated seven
times what three one-core machines serve, and the largest bucket at real sizes does not fit a disk.
[docs/internals/rules.md](../../docs/internals/rules.md#buckets-and-partitions) has the rules.

## How a split is represented

| option | verdict |
|---|---|
| A fifth source state, `child`, in the parent's list of sources | Not built. Every quorum test would need the key, and about forty places that ask "is this node a source" would have to exclude it. The fault "A, B, C, D is a joint quorum" is one forgotten place away. |
| The child's sources beside the list, and a derived *view* that looks like a move of the upper interval | **Chosen.** Code that sees the parent's config sees three sources. Code that receives the view runs R4 to R9 as it does for a move. The coordinator picks between the two in one function. |
| Split in place, then three moves | Not built. Keyspace, feed, fingerprint and pins are per source, and the three moves would be serial. |

A child source installs the view as the config of the child's replica. The child's first config has a higher number than any view,
so the existing rule "install only over a lower version" ends its votes under the view in the same log record. No separate flag exists
that could disagree with the config.

## Departures from the first design

- **A child source does not recover before the commit; it aborts the split.** Recovery would need R11 for a set that has no acceptors,
  and the first config must name the incarnations that gave the evidence. The cost is a repeated backfill after a reboot.
- **Caches keep partitions by their start, not the highest number per key.** A partition never changes its start and never grows, so
  the last known one that starts at or before a key is the only candidate. That is one binary search.
- **The parent removes the child's rows as soon as the split has settled,** without R10's grace period. The rows count towards the
  disk and the split policy until they are gone, and all three child sources have verified them.
- **A gateway decides public reads from the latest state that any partition has shown it,** not from one config per page of a listing.
  An acknowledged change is on every partition, and a later state is never less current.
- **The parent releases the child's chunks with their rows.** At first they expired after five minutes like any unpinned chunk, and
  so the parent's next split copied them again. A split still copies the chunks of recently overwritten objects, whatever their keys,
  because a download of such an object may have five minutes left.

## Real machines

[The list of earlier runs](../measurements/earlier-real-machine-runs.md#partitions) has the results. Runs that it omits, in uploads per second to one bucket on 24 servers:

| run | result |
|---|---|
| 8 partitions, 2,048 clients, 5 s of warm-up | 10,400. The clients' 49,000 handshakes were the suspect. |
| 8 partitions, 1,024 clients, 12 s of warm-up | 14,300 |
| 8 partitions, 1,024 clients, 10 s, before a race in the restart script ended the series | about 11,500 (three of four shards reported) |
| unsplit, 512 clients: `c646be4`; this version | 3,580; 2,890 |
| unsplit, 256 clients, ascending keys for both: this version; `c646be4`; this version | 2,305; 2,520; 2,400 |

The unsplit bucket was 5 to 19% slower than `c646be4` in every pair on those machines. In all but the last row only this version wrote random
keys, and each cluster put the bucket on other machines. With the same keys on the same three servers, the means differ by 3% and the ranges
overlap (docs/reference/scale.md). In each of those four clusters the first run was the slowest, and the version that had it lost. No profile explains
the remaining 3%. On one 32-core machine, alternating, with a noisy host:

| operations per server core-second | `c646be4` | this version |
|---|---|---|
| uploads only, three servers on three cores, TLS; four runs at `5cb6f65` | 3,665 (3,284 to 4,071) | 3,992 (3,832 to 4,432) |
| `closed-loop.toml`; four runs at `5cb6f65` | 8,072 (5,211 to 10,417) | 7,865 (7,756 to 8,186) |
| the same; five runs at `6afdee8` | 9,185 (8,217 to 10,433) | 9,392 (7,778 to 12,479) |

A bucket of 1,000 partitions and 30,000 objects on six nodes of one busy machine, one run: it split in 18 s, and no stale client needed
more than one redirect. The first page took 1.0 ms within one partition, as unsplit; 6.4 against 1.3 ms across about 4 partitions; and
15 against 4.0 ms across about 34.
