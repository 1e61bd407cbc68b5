# Deletes of keys that a full source lacked used up its space for deletes

Found by an independent model-run test of [another fix](promises-use-up-reserve.md). It was in no release.

**Symptom.** One source was nearly full, and another answered after 80 ms. After about 600 puts and deletes of long keys, the full source refused the deletes of
keys that it held, and imported none.

**Cause.** The votes of every delete could use the space of deletes, but its tombstone only if it replaced a live entry. So each delete of a key that the source
lacked left its instance there, and freed nothing.

**Fix.** A vote gets that space only from a source that holds the key live.

**Cost.** Such a source, once below the floor of write-backs, refuses the votes of a delete whose tombstone it would have refused anyway.

**Test.** `TestDeleteOfKeyThatAFullSourceLacksDoesNotTakeItsSpaceOfDeletes` in `internal/testing/simulation`.
