# An interrupted Complete or Abort takes effect at the next Complete

Found by an independent model-run test of multipart uploads under crashes. Open. The release `2fac5f8` has it too.

**Symptom.** A gateway is killed during Completes or Aborts. Afterwards the uploads are listed as open. A part is replaced (200), and the Complete that names it
gets 404, in 10 of 150 to 15 of 46 uploads. Or the key is written twice, and the retried Complete gets 200 but stores nothing, in 19 of 87 and 14 of 107.

**Cause.** The crash leaves the decision or tombstone accepted in the R7 instance of the upload's record. Reads and `AddPart` see only the stored, open record.
The next proposal in that instance commits the old value. `classifyWrite` then takes the old token for overwritten, by writes that ended before the retry began.

**Fix.** None has been tried yet.

**Tests.** `accepted_record_test.go` in `internal/multipart`, as expected failures.
