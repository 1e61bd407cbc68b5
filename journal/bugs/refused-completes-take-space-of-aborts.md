# Refused Completes can take the space of Aborts on full disks

Found by an independent model-run test of the [settled records](accepted-complete-discards-retried-upload.md), which caused it. Fixed. No release has it. Nothing is lost.

**Symptom.** Another program fills the disks of three nearly empty stores with 100 open uploads. After one refused Complete of each, every Abort gets 507 or 503
for at least 10 s, in 4 of 5 runs. Both runs that waited 60 s recovered. With 50 MiB stored, no Abort failed.

**Cause.** An unsettled record has the space of a delete, which only an Abort needs. A Complete stores one before any check of the space for its object.

**Fix.** The token of a Complete's unsettled record needs the space of the object, so a Complete on full disks gets 507 and stores nothing.
The record itself keeps the space of a delete, because an Abort must store it if it stays accepted.

A first attempt gave that record the space of a write-back instead. 67 to 80 of 100 Completes then got 503 instead of 507.

**Measured.** All 100 Completes got 507, in 8 of 8 runs. Such small stores still run out of the space of deletes by themselves: 3 to 99 of 100 Aborts succeeded
in five runs, and 3 in one run without Completes.

**Cost.** On full disks, a Complete with a wrong part or a false condition gets 507 instead of 400 or 412.

**Test.** `TestRefusedCompleteStoresNothingOnFullDisks` in `internal/testing/simulation`.
