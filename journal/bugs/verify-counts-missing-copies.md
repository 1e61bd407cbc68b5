# `bucket verify` passed with a copy missing

**Found by** an independent model-run test of the operator's tools.

**How it showed.** One source was destroyed, and another restarted at its address. `bucket verify` reported that all three copies match, and
`ls --source` listed the wrong node. During the rebuild of a forced recovery it reported "all 1 copies match".

**Cause.** The client called each address, and did not compare the node that answered. It listed only the old set, which is the survivor alone in a rebuild.

**Fix.** A page from another node is an error of that copy. In a rebuild, the joining sources are compared too.

**Tests:** `TestVerificationRejectsAnotherNodeAtAddressOfSource` and `TestVerificationIncludesCopiesOfForcedRecovery`, in `internal/testing/simulation`.
