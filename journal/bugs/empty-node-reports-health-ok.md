# A node with a replaced disk reported health ok while the cluster was down

Found by an independent model-run test of the operator's tools.

**How it showed.** After a power cut, a source of the system bucket with a new disk started first. `cluster status` said `ok` and `0 of 0 up`, also through other nodes.

**Cause.** The node knew the system config but had no copy of the directory. It polled nobody, a node that is not polled counts as up, and it became the placer, to which others relay.

**Fix.** A node without a copy refuses to describe the cluster or its limits, so the command line asks the next. It does not become the placer. The sources of the system bucket are polled even without a record.

**Test.** `TestNodeWithoutDirectoryLeavesStatusToOthers`.
