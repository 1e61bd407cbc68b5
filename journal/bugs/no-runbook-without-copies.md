# No runbook covered a bucket whose three nodes are gone

Suspected by an independent model-run test of recovery.

**How it showed.** `bucket force-recover` found no copy, so the three nodes could not be drained or removed, and `key revoke` failed for lack of their confirmation.

**Cause.** The commands suffice, but no page gave their order.

**Fix.** [Every copy is lost](../../docs/guide/forced-recovery.md#every-copy-is-lost): an empty node with one of the three IDs is the survivor. No code changed.

**Test.** `TestBucketWithoutCopiesIsDeletedThroughEmptyNode` follows those steps.
