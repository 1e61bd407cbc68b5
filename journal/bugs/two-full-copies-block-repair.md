# Two full copies with different gaps block the repair of a lost third

**Open.** An independent test found it. [`durability/two-full-copies-block-repair`](../../test/knownissues/testdata/durability/two-full-copies-block-repair/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** hang, and objects that stay unreadable.

**Trigger:** two disks of a bucket are full at different times, and each misses uploads that the other has. In the script, a `--bandwidth` limit delays the first one's catch-up until it is full again. No other node has room meanwhile. Then the third node is lost for good, and the operator adds two empty nodes.

**Expected:** the bucket is repaired onto the empty nodes, since every object is on a running one. **Got:** one new node copies all 200 objects, but its move stays at `verify`, with "disk full". The bucket stays degraded, a quarter to a third of the sampled objects give 503, and the second empty node stays unused. A further `bucket move` is refused, because one is running.

**Repeats:** 3 of 3 runs. `run control`, in which only one full copy has a gap, passes.

**Cause:** a move replaces one source, and commits only once a majority of the new set has synced (R9; `internal/control/reconfig/move.go:82`). Whichever source it replaces, that majority needs one of the full copies, which cannot import its gap into the reserve (`internal/quorum/replica/space.go:40`). The placer starts with a full copy although another source is dead, and does not abort the move.

**Fix:** let one move replace two sources, so that the joining ones form the majority. Until then, `cluster status` should name a remedy. By the code, starting an empty node with the lost node's ID would work.
