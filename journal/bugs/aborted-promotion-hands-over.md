# A promotion handed the bucket over after its abort

Script `connectors/aborted-promotion-hands-over`, from an independent test of fbce5825. The abort reported `following`, and the origin then refused for good.

**Cause.** The abort only changed a record that the worker polled. Neither the fence nor the commit depended on it.

**Fix.** The worker confirms the record before a fence, and writes the fence into it by a conditional update before the commit. An abort that finds a fence there has the origin abort it, within its own update. It reports `promoted` if the commit has won, and fails if the origin does not answer. A mark before the fence was rejected: it would make the abort depend on the origin for the whole attempt, and a late fence could still follow it. A loop of the new test also showed that a command which raced with the end of a promotion reported a missing credential: it tested a role from before its read of the record.

**Cost.** One directory read before each fence, and one conditional directory write during it. A fence that is in flight during the abort still refuses requests for up to `--max-refusal`.

**Test.** `TestAcknowledgedWithdrawalPreventsHandover`, `TestWithdrawalDuringCommitFailsOrReportsPromotion`.
