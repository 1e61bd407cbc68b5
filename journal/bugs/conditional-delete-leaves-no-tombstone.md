# A conditional delete of an absent key left no tombstone

Found by a review during an independent model-run test.

**Symptom.** A DELETE with `x-amz-if-match-size` or `x-amz-if-match-last-modified-time` got 204 on an absent key and wrote nothing. So nothing kept an abandoned put
from taking effect after it. That race was not reproduced.

**Cause.** The gateway turned the result of its read into a success.

**Fix.** It writes a tombstone on the condition that the key is absent, and otherwise tests the key again.

**Cost.** Such a delete takes a write, and can get 507 on full disks.

**Test.** `TestConditionalDeleteOfAbsentKeyWritesTombstone` in `internal/s3`.
