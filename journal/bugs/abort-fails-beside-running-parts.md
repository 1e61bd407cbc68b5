# Abort and Complete get 503 beside running UploadParts

Found by an independent model-run test of the [settled records](accepted-complete-discards-retried-upload.md), which caused it. Fixed. No release has it.

**Symptom.** Without a fault, while 10 threads send small parts of an upload, 11% of its Aborts and 27% of its Completes get 503. The upload stays open.

**Cause.** Each `AddPart` settled the record at once, between `unsettleUpload` and the proposal, so the request started again. Both writes spent one of its four client probes.

**Fix.** A part that reads an unsettled record polls it for 3 s before it rewrites it. Any later open version ends the wait: it rules out the proposals on the first one,
and a call that proposes on it reads the parts and probes its client after the part was stored. So a sequence of Completes cannot starve a part.
A refused Complete or Abort settles the version that it has unsettled. Neither rewrite probes the client, which cannot observe them.

**Cost.** A refused Complete or Abort makes one more conditional write. The first parts take 3 s longer after one that was interrupted, found no quorum or lost a race for the key,
and in an upload of an earlier version.

**Not covered.** A part still [restarts a Complete](other-requests-starve-complete-or-abort.md) that needs more than 3 s to read its parts.

**Tests.** `settle_test.go` in `internal/s3/multipart`.
