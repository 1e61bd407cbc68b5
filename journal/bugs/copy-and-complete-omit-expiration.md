# CopyObject and CompleteMultipartUpload did not report the expiry

**Found** by an independent test of fbce5825, with the script `compatibility/copy-and-complete-omit-expiration`.

**Symptom.** Their responses had no `x-amz-expiration` for an object under a rule.

**Cause.** Only puts and reads set the header.

**Fix.** Both set it, except a copy whose response has started early. The record of a decided upload keeps the object's size, so that a repeated Complete reports the same.

**Cost.** One attribute in that record, which earlier releases keep and ignore.

**Test.** `TestLifecycleRulesReturnAsSent`.
