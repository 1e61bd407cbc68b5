# An abandoned Abort discarded a later part

Found by an independent model-run test of the S3 gateway.

**Symptom.** A paused gateway ran an AbortMultipartUpload whose client had closed its connection, after a later UploadPart had been acknowledged.

**Cause.** Writes of an upload's record did not check that the client still waits.

**Fix.** Create, Abort and the decision of Complete check it between the token and the write. Finishing a decided upload does not.
A gateway that pauses after that check still applies the request, as it may for any write with an unknown outcome.

**Test.** `TestAbandonedCallLeavesUploadUnchanged`.
