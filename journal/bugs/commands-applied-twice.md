# Commands applied twice

Found by independent model-run tests of the admin commands.

**How it showed.** With three clients sending PutBucketCors and no fault, a reader saw the values A, B, C, A. A `key create` whose
reply was lost left a second admin key that nobody held.

**Cause.** A competing proposer finished a node's accepted config as version N+1 and chose N+2. The node was redirected to N+2, took
its own value for lost, and planned again. Every caller of `Propose` shared this, so a move could also restart after its abort.
A key creation had no request ID.

**Fix.** After such a redirect, `Propose` compares its value with version N+1 in the config history, and reports an unknown outcome if
it cannot. A key's ID is a hash of a random request ID, so a repetition returns the stored key and never revives a revoked one.

**Cost.** One listing for a proposal that was overtaken by two versions.

**Tests.** `TestProposalThatAnotherNodeHasFinishedIsNotRepeated`, `TestRepeatedKeyCreationCreatesOneKey`.
