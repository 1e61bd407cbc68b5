# A listing can omit a key whose delete has not taken effect

Found by an independent model-run test of listings under faults. Open.

**How it showed.** One source missed a PUT, and a failed DELETE left its tombstone on another alone. A listing by those two omitted the
key. After the second one's disk was replaced, the key was listed and readable again.

**Cause.** A scan returns live rows only, and `mergePages` resolves only keys that some voter lists. So nothing writes the tombstone
back, as a GET would. A fix must report the tombstones that are not known to be on a quorum, without reading all of them.

**Test.** `TestListingDoesNotExposeTombstoneWithoutQuorum`, an expected failure.
