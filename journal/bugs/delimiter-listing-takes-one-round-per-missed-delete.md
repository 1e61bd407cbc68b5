# A listing with a delimiter took one round for each missed delete

Found by an independent model-run test of listings during restarts.

**How it showed.** One source had missed 3,000 deletes under a common prefix, and another was down. Every listing with a delimiter got 503.

**Cause.** A voter reports only its first live key of a common prefix, so a round ends if that key is deleted. The write-back of 1,024 tombstones
used to let the next round pass them all. Since tombstones that a quorum has stored are no longer written back, each round passed one key.

**Fix.** A scan carries up to 1,024 keys that the listing has resolved as deleted, and the voters skip their rows [up to that version](delimiter-listing-omits-rewritten-key.md).
That equals a write-back of the tombstones, so R4 holds. A round also continues if another key confirms the common prefix.

**Cost.** `ScanRequest` has one more field, which is empty while the copies agree. A node that ignores it answers correctly, in more rounds.

**Test.** `TestListingPassesManyMissedDeletesPerScan`.
