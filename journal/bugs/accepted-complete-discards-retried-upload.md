# An interrupted Complete or Abort takes effect at the next Complete

Found by an independent model-run test of multipart uploads under crashes. Fixed. The release `2fac5f8` has it too.

**Symptom.** A gateway is killed during Completes or Aborts. Afterwards the uploads are listed as open. A part is replaced (200), and the Complete that names it
gets 404, in 10 of 150 to 15 of 46 uploads. Or the key is written twice, and the retried Complete gets 200 but stores nothing, in 19 of 87 and 14 of 107.

**Cause.** The crash leaves the decision or tombstone accepted in the R7 instance of the upload's record. Reads and `AddPart` see only the stored, open record.
The next proposal in that instance commits the old value. `classifyWrite` then takes the old token for overwritten, by writes that ended before the retry began.

**Fix.** An open record is *settled* if no Complete or Abort has proposed its successor. Create stores a settled one, and Complete and Abort store an unsettled one before they
read the parts or propose. `AddPart` succeeds only on a settled record, and rewrites any other by R7. That stores the old proposal, so that the part is refused, or rules it out.
Asking a quorum for accepted values would not suffice: a source that is down may hold the only copy. A part [waits before that rewrite](abort-fails-beside-running-parts.md).

Only the call that holds a token counts it as overwritten. Any other call reads the receipt, and reopens the upload if the object was never stored.

An unsettled record has the space of a delete. A review found that Abort otherwise fails below the floor of write-backs.

**Cost.** One more conditional write for each Complete and Abort. One more for the first part after a failed one, or of an upload of an earlier version.

**Not covered.** Reads do not settle a record, so ListParts can show an upload as open whose interrupted Complete or Abort wins later. The expiry does not unsettle it,
since the next sweep discards an expired upload anyway. A decision without receipts, and a timestamped one, still counts as overwritten for any call.

**Tests.** `accepted_record_test.go` in `internal/s3/multipart` and in `internal/testing/simulation`. The seeded workload adds a part after failed calls, and requires that no earlier Abort takes effect then.
