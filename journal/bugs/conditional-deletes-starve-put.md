# Conditional deletes of an absent key starved a put

Found by an independent model-run test of conditional deletes.

**Symptom.** A PUT with `If-None-Match: *` beside seven DELETEs with `x-amz-if-match-size` got 503 in 27 of 125 rounds, and beside 47 in 19 of 20.

**Cause.** Each delete wrote [its own tombstone](conditional-delete-leaves-no-tombstone.md). Each lost race costs the put one of the four probes of its client.

**Fix.** A delete that loses to another tombstone succeeds without a write. That tombstone is above the delete's first read and at a quorum, so it voids the
tokens of all puts that were abandoned before the delete began.

**Measured.** No 503 in 125 rounds beside seven deletes, and 1 in 20 beside 47. Beside deletes without a condition, the counts are 0 and 4.

**Test.** `TestConcurrentDeletesOfAbsentKeyShareTombstone` in `internal/testing/simulation`.
