# A recovering node refused a stale client without a config

Found by a review.

**How it showed.** A source with a replaced disk answered a stale client "unknown bucket" and attached no config, although it held a newer one.
It accepted nothing, and the client tried another node.

**Cause.** Until a config names its new incarnation, the node cannot rule out that its disk was rolled back, so `Coordinator.AdmitClient` showed no config.
But a rolled-back disk also holds only chosen configs, and a client's cache only advances.

**Fix.** The node redirects with the newer of its own config and the directory's, if that is above the client's. It answers "unknown bucket" only if it knows none.
The simulation no longer omits redirects without a config from its history.

**Cost.** None.

**Test.** `TestRecoveringNodeGivesStaleClientItsConfig`.
