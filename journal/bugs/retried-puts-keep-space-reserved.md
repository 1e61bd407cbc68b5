# Retried puts kept space reserved

Found by an independent model-run test of full disks.

**Symptom.** On three nodes of 64 MiB, one stopped and one paused for 1 s, 800 writers retried puts of 250 KB. They stored 97 to 138 objects and then made no
progress, although 195 fit.

**Cause.** The two sources had reserved their space for different keys, so no put had a quorum. Each retry renewed its reservation.

**Fix.** If a prepare phase fails for lack of space, and the coordinator has not offered the put, it asks the sources to end that reservation. The request
changes no promise. The same workload then stored 192, 198 and 199 objects.

**Cost.** Such a refusal takes one more round trip, of at most 50 ms. Puts of one key, base and size share a reservation, so the failure of one also ends the other's.

**Test.** `TestRefusedPutsReleaseTheirReservations` in `internal/testing/simulation`.

## Open: unknown outcomes

In those three runs, 9, 1 and 2 puts still got status 500, against 7 to 140 before. Their errors name either a timeout, or a refusal for lack of space after an attempt that may have
been stored. A reservation does not outlast 10 s, so other puts can take the space that such a retry needs. No fix was attempted.
`TestDelayedPutHasKnownOutcomeAsDisksFill` shows it.
