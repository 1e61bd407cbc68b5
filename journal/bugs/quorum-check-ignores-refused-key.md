# A forced recovery abandoned a quorum that refused the operator's key

Found by an independent model-run test of the [check for cut-off sources](abandoned-sources-serve.md).

**How it showed.** Two sources were cut off from the cluster, but not from the operator, whose key was created after the cut. `force-recover` succeeded,
and a later PUT at those sources was lost.

**Cause.** The client took every failure of its question for silence, also a refusal of its key.

**Fix.** The command fails if two sources that the cluster does not reach refuse the key or the question. The operator must stop them.

**Test.** `TestForcedRecoveryRefusesSourcesThatDoNotKnowTheKey`.
