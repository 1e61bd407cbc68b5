# UploadPart returned 503 after it had replaced the part

Found by an independent model-run test of the S3 gateway.

**Symptom.** While two sources were paused, UploadPart returned 503, but ListParts showed the refused body.

**Cause.** After the part's write, `AddPart` reads the upload's record, and returned that read's error. Complete could do the same when it read
the record again after its decision.

**Fix.** Both report an unknown outcome (500). `TestOneCopyAcceptsNoWrite` now requires that S3 puts without a quorum are refused and not stored.
It had exempted all of them; the only put with an unknown outcome was the one sent to the paused node's own gateway, which cannot answer.

**Test.** `TestStoredPartIsNotReportedAsRefused`.
