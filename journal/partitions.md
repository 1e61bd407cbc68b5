# Partitions

**Problem.** A bucket lived on three servers. The main job's hottest bucket draws 24,000 operations a second, an estimated seven
times what three one-core machines serve, and the largest bucket at real sizes does not fit a disk.
[docs/partitions.md](../docs/partitions.md) has the rules.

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
- **Reserved timestamps survive a split,** because their table is indexed by the key alone.
