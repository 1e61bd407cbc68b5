# An isolated restored node accepted a revoked key for commands

Found by an independent model-run test of access keys.

**How it showed.** A node was restored from a backup that preceded a successful `key revoke`, and started while it reached no other node. The
revoked admin key listed a private bucket with `ls --source`, and confirmed the restored disk.

**Cause.** Commands fell back on the node's own copy of a key when nobody confirmed it, so that an operator can inspect an isolated node.

**Fix.** The node records the incarnation under which it last refreshed its copy of the directory. Commands, copy listings and the console fall
back on that copy only under the same incarnation. A restore looks like a reboot, so the operator of an isolated rebooted node passes the cluster secret with `--secret-file`.

**Cost.** One record for each incarnation. After a reboot, the only running node of a cluster accepts no access key.

**Tests.** `TestIsolatedRestoredNodeRefusesRevokedKeyForCommands` in `internal/simulation`, and `TestClusterSecretReachesIsolatedRebootedNode` in `internal/cli`.

## An empty or restored node confirmed the key

Found by an independent model-run test of restores and restarts.

**How it showed.** The restored node accepted the revoked key once a second node with an empty or restored disk was up. `cluster refresh` also advised `--secret-file`, but lacked that flag.

**Cause.** Any copy of the directory could answer that a key has no tombstone.

**Fix.** A copy that has not been refreshed since its disk was empty or lost gives no answer. A copy that has not been refreshed since a reboot says so. For a rebooted
node, such copies count only as two of one bucket, which may include its own: the fault model allows one restored disk per bucket. `cluster refresh` has the flag.

**Cost.** While the system bucket is down, rebooted nodes that share no bucket and reach only each other accept no key.

**Tests.** `TestEmptyOrRestoredNodeDoesNotConfirmRevokedKey` and, against false refusals, `TestRebootedSourcesOfOneBucketConfirmKey`.

**Open.** Two restored nodes of one bucket that reach only each other are in the states of a power cut before the revocation, and accept the key
(`TestTwoRestoredSourcesOfOneBucketRefuseRevokedKey`, an expected failure). To refuse it, every cluster would have to refuse all keys after a power cut until its system bucket is back.
