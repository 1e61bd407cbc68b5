# Refused Completes can take the space of Aborts on full disks

Found by an independent model-run test of the [settled records](bug-accepted-complete-discards-retried-upload.md), which caused it. Fixed. No release has it. Nothing is lost.

**Symptom.** Another program fills the disks of three nearly empty stores with 100 open uploads. After one refused Complete of each, every Abort gets 507 or 503
for at least 10 s, in 4 of 5 runs. Both runs that waited 60 s recovered. With 50 MiB stored, no Abort failed.

**Cause.** An unsettled record has the space of a delete, which only an Abort needs. A Complete stores one before any check of the space for its object.

**Fix.** A Complete's unsettled record has its own MD5, and the space of its decision. A reserved record keeps the space of a delete: a Complete stores it only after it has got a token.

**Cost.** On disks that another program has filled, 67 to 80 of 100 Completes get 503 instead of 507; before, up to 4 did. Their error names two full sources,
and the coordinator reports `CodeDiskFull` only if all have refused.

**Test.** `TestRefusedCompleteStoresNothingOnFullDisks` in `internal/simulation`.
