# A delete was refused above its floor

**Found by** a model-run review of the documents against the code.

**Symptom.** With between 5/8 and 7/8 of the headroom available, the delete of an existing key got its token and was then refused.

**Cause.** Every delete now runs R7, whose two phases had the floor of write-backs.

**Fix.** A promise and the accept of a tombstone have the floor of deletes.

**Cost.** The promise of a put that already has its token may use that space too.

**Test.** `TestDeleteSucceedsBelowTheFloorOfWriteBacks` in `internal/testing/simulation`.
