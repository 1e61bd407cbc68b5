# A recovering node refuses a stale client without a config

**Found by** a review. **Open.**

**Symptom.** A source with a replaced disk answers a stale client "unknown bucket" and attaches no config, although it holds a newer one.
It accepts nothing, and the client tries another node.

**Cause.** Until a config names its new incarnation, the node cannot rule out that its disk was rolled back, so `Coordinator.AdmitClient`
shows no config. It does not tell a config that it has just received from one that was on the disk.

**Test.** `TestRecoveringNodeGivesStaleClientItsConfig` in `internal/simulation`, an expected failure.
