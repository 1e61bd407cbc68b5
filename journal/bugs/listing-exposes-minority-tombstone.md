# A listing can omit a key whose delete has not taken effect

Found by an independent model-run test of listings under faults.

**How it showed.** One source missed a PUT, and a failed DELETE left its tombstone on another alone. A listing by those two omitted the
key. After the second one's disk was replaced, the key was listed and readable again.

**Cause.** A scan returns live rows only, and `mergePages` resolves only keys that some voter lists. So nothing writes the tombstone
back, as a GET would.

**Fix.** Each page carries its source's fingerprint and feed cursors. If another voter may lack entries of a source, a second request gets that source's
tombstones in the page's range after the voter's cursor. They are merged like live rows, so one without a quorum is read and written back. The source reads
the range's tombstones and the end of its feed in turn, and stops at the end of either, so old tombstones cost little.

**Cost.** A page takes a second round trip while two copies differ.

**Test.** `TestListingDoesNotExposeTombstoneWithoutQuorum`.
