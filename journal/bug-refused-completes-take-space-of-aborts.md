# Refused Completes can take the space of Aborts on full disks

Found by an independent model-run test of the [settled records](bug-accepted-complete-discards-retried-upload.md), which caused it. Open. No release has it. Nothing is lost.

**Symptom.** Another program fills the disks of three nearly empty stores with 100 open uploads. After one refused Complete of each, every Abort gets 507 or 503
for at least 10 s, in 4 of 5 runs. Both runs that waited 60 s recovered. With 50 MiB stored, no Abort failed.

**Cause.** An unsettled record has the space of a delete, which only an Abort needs. A Complete stores one before any check of the space for its object.

**Fix.** None has been tried.

**Test.** `TestRefusedCompleteStoresNothingOnFullDisks` in `internal/simulation` shows that write as an expected failure.
