# A command after a forced recovery erased a revocation

Found by an independent model-run test of the operator's tools.

**How it showed.** The first admin key was revoked, and `_system` was recovered from an earlier backup while the holders of the revocation were down. After a
`cluster init`, every node accepted the key for good, also those holders. The revocation of another admin key could do the same.

**Cause.** A command also writes an unchanged record, to fence abandoned commands. In the new epoch, that write sorted above the lost tombstone.

**Fix.** `cluster init` and a repeated `key create` write nothing if the key exists. The revocation of an admin key no longer fences one that began in an earlier epoch,
whose token is void. If it must fence an interrupted one of this epoch, it is refused until every node has written its entries back or is drained.

**Cost.** One more read in a revocation of an admin key after a forced recovery.

**Test.** `TestCommandsAfterForcedRecoveryReviveNoKey`.
