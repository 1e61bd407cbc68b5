# Imports from a slow store use up the descriptors, and the nodes exit

**Open.** An independent test found it. [`limits/imports-from-slow-store-crash-nodes`](../../test/knownissues/testdata/limits/imports-from-slow-store-crash-nodes/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** crash.

**Trigger:** three nodes have `ulimit -n 4096`; the documented minimum is 500. An operator starts 240 imports with `--no-wait`, as a migration of many buckets does. The old store takes 2 s for each request, as one does under that load. A client uploads to another bucket.

**Expected:** the imports take their time, and other buckets serve.

**Got:** within seconds the nodes have no descriptor left. They accept no connection, and exit with 1 when the log needs its next segment: `storage failure ... too many open files`. With an old store that stalls for 20 s, all three exited. The imports are stored, so they start again after a restart (inferred). With a limit of 20,000 and a store that takes 5 s, 700 imports took the nodes to 750 MB, against a bound of 579 MB (L2), and the commands became too slow to start more.

**Repeated:** 5 of 5. **Control:** 12 imports take about 500 descriptors on the busiest node.

**Cause:** `maxObjectCount` (`internal/control/s3import/copy.go:25`) allows 64 requests for each import, and a node runs all its imports at once. The HEAD of each object precedes the byte budget (`copy.go:69`), and the shared transport has no `MaxConnsPerHost` (`source.go:55`). `descriptorBudget` (`internal/app/server/descriptors.go`) does not know these connections. So a node fails from about `ulimit -n` / 64 imports on, unless its memory runs short first.

**Fix:** bound the objects in flight of all of a node's imports together, and reserve that many descriptors. The connections of webhooks (64 for each host) and of standbys (a transport for each) are outside the budget too.
