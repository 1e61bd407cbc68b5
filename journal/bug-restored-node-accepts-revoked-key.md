# An isolated restored node accepted a revoked key for commands

Found by an independent model-run test of access keys.

**How it showed.** A node was restored from a backup that preceded a successful `key revoke`, and started while it reached no other node. The
revoked admin key listed a private bucket with `ls --source`, and confirmed the restored disk.

**Cause.** Commands fell back on the node's own copy of a key when nobody confirmed it, so that an operator can inspect an isolated node.

**Fix.** The node records the incarnation under which it last refreshed its copy of the directory. Commands, copy listings and the console fall
back on that copy only under the same incarnation. A restore looks like a reboot, so the operator of an isolated rebooted node passes the cluster secret with `--secret-file`.

**Cost.** One record for each incarnation. After a reboot, the only running node of a cluster accepts no access key.

**Tests.** `TestIsolatedRestoredNodeRefusesRevokedKeyForCommands` in `internal/simulation`, and `TestClusterSecretReachesIsolatedRebootedNode` in `internal/cli`.
