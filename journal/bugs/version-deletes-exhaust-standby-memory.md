# Deleting old versions of one key takes a standby's node to gigabytes

**Open.** An independent test found it. [`limits/version-deletes-exhaust-standby-memory`](../../test/knownissues/testdata/limits/version-deletes-exhaust-standby-memory/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

**Kind:** memory without a bound, and quadratic work.

**Trigger:** a key of an origin has 30,000 versions of 16 bytes, all of which its standby has. One client deletes the oldest ones by their IDs, one request at a time. DeleteObjects and `noncurrent_days` delete them in the same way (not run).

**Expected:** at most 579 MB (`--cache-size 64MiB`), and a lag of seconds.

**Got:** the node that copies the standby goes from 270 MB to 2.1 GB. The lag rises by one second each second for as long as the deletes last, and the standby's bucket refuses requests as overloaded. With 20,000 versions, 10,000 deletes took the node to 1.8 GB, and the standby counted 227,000 copied changes for them.

**Repeated:** 3 of 3. **Control:** the same puts and deletes over 15,000 keys take 318 MB, with a lag under 1 s.

**Cause:** each delete is a new head of the key, and each batch of the watch (every 20 ms) starts another copy of that head. `tryCopyOnce` merges only copies of one version (`internal/control/standby/copy.go:138`), so up to 1,024 of them run for one key. A head that skips a delete makes `copySkippedRows` list all of the key's rows in both clusters into two maps (`versions.go:128`, `:135`, `:168`), which no budget counts. Each of those copies then writes the same tombstones again. The listings slow each other down, so their number grows.

**Fix:** run one copy of a key at a time, and let it continue with the newest head. Compare the rows page by page.
