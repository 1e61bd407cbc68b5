# A refused creation reported an unknown outcome

Found by an independent model-run test of forced recoveries.

**How it showed.** `bucket create` ended with "outcome unknown" while it waited for nodes that had not restored the directory.

**Cause.** The client counted every attempt that a node had answered with "unavailable" as possibly executed.

**Fix.** A command changes nothing before its client has answered a challenge. So such an answer to an attempt without one is a refusal. Deletions keep
the unknown outcome, because one that finds its bucket sealed continues without a challenge.

**Test.** `TestCreationThatWaitsForUnrestoredNodesIsRefused`.
