# An interrupted Complete discarded its upload

Found by a review of the change that orders S3 writes by R7.

**Symptom.** A gateway stopped after a Complete had stored its decision, and the key was written. A retry returned 404 or 500, and the
acknowledged parts were gone.

**Cause.** There were two. A later write did not see the decision and won its instance, and the upload was discarded so that a retry would not overwrite that
write. And once the key had moved past the decision's version, only the acceptors' memory told whether the object had been stored.

**Fix.** The version round of each token also reports a decided upload of the key, whose object the coordinator then writes first. A token that replaces
the object of a still decided record first stores a receipt, so the outcome is always known. A decision that has lost reopens the upload: its winner
overlapped the Complete, so the state equals that after a crash before the decision. The same holds if the object cannot be written within 1 s.
ListMultipartUploads finishes a decided upload instead of hiding it. The mark for shared tokens is gone.

Acknowledging a lost decision as overwritten was rejected: the winner may be conditional, or an earlier, abandoned write.

An independent model-run test found that the first version of this fix acknowledged a Complete by its first token while the write of its second could still take
effect. That now needs the current token to be void (`TestCompleteIsNotAcknowledgedWhileItsWriteIsPending`).

**Cost.** A token scans the key's upload records on two sources, and an overwrite of a multipart object reads its record. Small native uploads to three nodes
fell from 802 (643 to 819) to 770 (721 to 787) per server core-second, at the same rate of about 9,700 a second (three runs each). Such an object has the attribute
`x-reelstore-upload-id`. A decision of an earlier release needed [another fix](legacy-complete-loses-upload.md).

**Tests.** `interrupted_test.go`, `TestInterruptedCompleteNeverOverwritesLaterWrite` and `TestInterruptedCompleteNeverResurrectsObject` in
`internal/s3/multipart`. Every simulated run now fails if an upload loses its record or a part without an Abort.
