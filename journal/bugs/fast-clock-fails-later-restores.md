# One fast clock made later restores fail

**Found** by an independent test of the unreleased fix of restores, with the script `fast-clock-fails-later-restores`.

**Symptom.** Versioning was enabled through a node whose clock was 10 minutes ahead. Each restore to a time in those 10 minutes exited
1 as incomplete, also after the clock's correction, although the bucket had every version.

**Cause.** `Settings.HistoryStart` came from that node's wall clock, and never decreases.

**Fix.** It comes from the cluster's time, as the dates of the versions do.

**Cost.** A change of versioning or lifecycle rules takes one round of clock readings if its node has no recent sample.

**Test.** `TestOneWrongClockDoesNotShiftHistoryStart`.
