# A resumed `cluster init` panicked the server

Found by an independent model-run test of the operator's commands.

**How it showed.** After the first node had been killed during `cluster init`, each rerun ended a server with a nil dereference.

**Cause.** The node stored the cluster ID before the first system config. The rerun drew another ID, took the node's refusal for an
existing cluster, and used a system config that nobody had.

**Fix.** A system config that lists the node holds the ID, so the node stores both in one step. If a node has an ID and none has the
config, the command fails with the remedy. It does not reuse the ID, because the node may be an emptied member of a running cluster.

**Cost.** None.

**Test.** `TestInitializationResumesAfterCrashOfFirstNode`.
