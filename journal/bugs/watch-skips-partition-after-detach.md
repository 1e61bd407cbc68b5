# After a detach, a watch never followed some partitions again

Found by an independent model-run test of fbce5825: `connectors/watch-skips-partition-after-detach`. A webhook delivered the later writes of only one of two partitions, without an error.

**Cause.** The follower of an interval returned once it found the bucket handed over and no further change. The watch ends only when all have, and after a detach the others never did.

**Fix.** Such a follower keeps polling, and counts as drained only while its last round says so.

**Cost.** One round a second for each drained interval, while another has a backlog.

**Tests.** `TestDrainedIntervalResumesAfterDetach`, `TestWatchEndsOnlyWhileAllIntervalsAreDrained`.
