# An isolated restored node accepted a revoked key for commands

Found by an independent model-run test of access keys.

**How it showed.** A node was restored from a backup that preceded a successful `key revoke`, and started while it reached no other node. The
revoked admin key listed a private bucket with `ls --source`, and confirmed the restored disk.

**Cause.** Commands fell back on the node's own copy of a key when nobody confirmed it, so that an operator can inspect an isolated node.

**Fix.** The node records the incarnation under which it last refreshed its copy of the directory. Commands, copy listings and the console fall
back on that copy only under the same incarnation. A restore looks like a reboot, so the operator of an isolated rebooted node passes the cluster secret with `--secret-file`.

**Cost.** One record for each incarnation. After a reboot, the only running node of a cluster accepts no access key.

**Tests.** `TestIsolatedRestoredNodeRefusesRevokedKeyForCommands` in `internal/testing/simulation`, and `TestClusterSecretReachesIsolatedRebootedNode` in `internal/cli`.

## An empty or restored node confirmed the key

Found by an independent model-run test of restores and restarts.

**How it showed.** The restored node accepted the revoked key once a second node with an empty or restored disk was up. `cluster refresh` also advised `--secret-file`, but lacked that flag.

**Cause.** Any copy of the directory could answer that a key has no tombstone.

**Fix.** A copy that has not been refreshed since its disk was empty or lost gives no answer. A copy that has not been refreshed since a reboot says so. For a rebooted
node, such copies count only as two of one bucket, which may include its own: the fault model allows one restored disk per bucket. `cluster refresh` has the flag.

**Cost.** While the system bucket is down, rebooted nodes that share no bucket and reach only each other accept no key.

**Tests.** `TestEmptyOrRestoredNodeDoesNotConfirmRevokedKey` and, against false refusals, `TestRebootedSourcesOfOneBucketConfirmKey`.

## Two restored nodes confirmed the key for each other

Found by a review of that fix.

**Cause.** Each restore was taken for a reboot, although a restore of files leaves a trace. Also, a source that recovered while the system bucket was down did not
fetch the revocations, so two restores in sequence lost them.

**Fix.** The store records the ctime of an empty file, which no copy can keep. Each revocation replaces the file, so a restore that skips unchanged files touches it too.
Two copies do not confirm a key if each node has another ctime, or a restore that a peer has proved. A node with a recovered source is exempt, because its bucket must serve
existing keys. It confirms all its keys with its peers within 0.5 s of that recovery.

**Cost.** Three fsyncs for each start and each revocation. Two rebooted nodes whose files were also copied or given another owner, and that reach only each other, need `--secret-file`.

**Tests.** `TestTwoSourcesRestoredFromFilesRefuseRevokedKey`, `TestSourcesThatRecoveredWithoutSystemBucketKnowRevocations`, `TestRestoreThatKeepsInodeAndModificationTimeIsCopy`
and, against false refusals, `TestRebootedSourceAndSourceRestoredFromFilesConfirmKey`.

**No fix keeps the promises if one of the two is restored from a disk image** (`TestTwoRestoredSourcesOfOneBucketRefuseRevokedKey`, an expected failure). That disk is then, bit for bit,
what a power cut at the instant of the image would have left, and no node that knows more is reachable. In that run, which is within the fault bound, the key is valid,
and `cluster status` and `node confirm-disk` must accept it without the system bucket (`TestRebootedSourcesOfOneBucketConfirmKey`). The two nodes cannot tell the runs apart, and a power
cut can last any time, so they accept the key in both or in neither. None of their buckets serves until a disk is confirmed.
