# A move back deleted the removed copy before its grace period

**Found by** an independent model-run test.

**Symptom.** With `--discard-grace 10m`, a node lost its removed copy as soon as a move back to it was requested.

**Cause.** Installing a config with another source ID for the node dropped the old data, without any condition of R10.

**Fix.** The replica keeps the IDs of replaced sources, and discards each under R10, beside the work of the new source.

**Cost.** The node holds both copies for the grace period.

**Test.** `TestMoveBackKeepsRemovedCopy`.
