# After a disk replacement, `/readyz` never passes, because the node recovers deleted buckets

**Open.** An independent test found it. [`maintenance/deleted-buckets-block-readiness-after-disk-replacement`](../../test/knownissues/testdata/maintenance/deleted-buckets-block-readiness-after-disk-replacement/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- Kind: hang.
- Trigger: no fault. 1,200 buckets were created and deleted, and two of their three nodes have since been drained and removed. The disk of the third is replaced as in `docs/guide/recovery.md`.
- Expected: the node refills, and `/readyz` passes.
- Got: after 70 s it still answers 503, `14 of the node's copies are recovering`. `cluster status` shows health `ok` and no bucket, so nothing names the cause. The guide's step 4, or a readiness probe, waits without end. The debug log repeats a recovery step of `v1 open` configs of deleted buckets.
- Repeated: 6 of 6, at the first or second replacement. It also occurs without removed nodes, once all three disks have been replaced in turn (3 of 3); another restart of the node ended it there. Control (the other nodes stay): 12 replacements pass.
- Cause, from the code and that log: the node reads the directory in concurrent batches. One takes a bucket's first config from its name entry (`internal/control/directory/mirror.go:206`). Before that is installed, another passes the deleted config to `Install`, which skips it because the node has no replica yet (`internal/quorum/replica/config.go:37`). The first config then stays installed. Its recovery asks only the former sources (`internal/control/reconfig/recovery.go:101`), and never compares it with the node's own copy of the directory.
- Fix: after `Install` in `applyItems`, install the newest cached config of each partition again. A recovery step could also begin with `Directory.GetConfig`.
