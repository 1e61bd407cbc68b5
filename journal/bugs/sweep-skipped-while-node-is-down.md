# With one node down, a third of the partitions missed their sweep

**Found** by an independent test of fbce5825, with the script `versioning/sweep-skipped-while-node-is-down`.

**Symptom.** Objects outlived a new rule by up to 8 hours instead of a minute.

**Cause.** Each turn belonged to one source, and no other took it over.

**Fix.** A turn belongs to the first source from that one on that serves clients and answers. If it fails between that probe and its sweep, the partition waits for its restart or the next turn.

**Cost.** In each turn, a source probes those before it that have not just answered.

**Test.** `TestNextSourceTakesSweepOfSourceThatIsDown`.
