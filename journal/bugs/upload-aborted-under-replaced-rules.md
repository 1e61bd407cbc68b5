# Uploads were aborted under replaced lifecycle rules

Script `versioning/upload-aborted-under-replaced-rules`, from an independent test of fbce5825. A running sweep aborted hundreds of uploads after a rule that keeps them had been acknowledged.

**Cause.** The sweeper read the rules from its node's config once per pass, and its abort had no condition on them.

**Fix.** The token request of the abort carries `StateVersionLimit`, and the coordinator refuses it under newer settings (B1). It is a limit rather than the version, because 0 is a valid version and must also mean "no condition".

**Cost.** One field. A coordinator of fbce5825 ignores it, so the fix holds once every node is upgraded.

**Test.** `TestSweeperAbortsNoUploadUnderReplacedRules`.
