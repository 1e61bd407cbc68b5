# `abort_upload_days` was not rounded up to midnight

**Found** by an independent test of fbce5825, with the script `combinations/upload-aborted-before-midnight`.

**Symptom.** An upload of 00:30 UTC under a rule of one day was gone after 28 hours, although it was due after 47.5.

**Cause.** The sweeper added the rule's days to the creation time, without the rounding that objects get.

**Fix.** Both use `lifecycle.RoundUpToMidnight`.

**Cost.** None.

**Test.** `TestRuleAbortsUploadAtMidnight`.
