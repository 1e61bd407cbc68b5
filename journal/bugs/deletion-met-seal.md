# A deletion failed on the seal of another

Seen once by an independent model-run test of bucket deletion, and then reproduced in the simulation.

**How it showed.** DeleteBucket answered 503 "sealed" without a fault.

**Cause.** The first listing of a deletion took the seal of a concurrent one for an outage.

**Fix.** A deletion whose listing fails continues with the root's newer config, if there is one.

**Cost.** One probe after a failed listing.

**Test.** `TestDeletionJoinsConcurrentDeletion`.

**Not reproduced.** `bucket show` once described a deleted bucket after its name had been re-created. In a simulated run whose sources had only
the seal, it showed the new bucket. By the code, it shows the old one only if the directory does not answer within 0.5 s. A deletion that
starts from such a report would explain the message "a later bucket has the name", which was also seen once.
