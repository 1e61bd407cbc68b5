# Copies of a restored directory entry differed

Found by repeating `TestForcedSystemRecoveryRestoresEntriesFromCopies`.

**How it showed.** After a forced recovery of `_system`, two sources held one version of a key with different modification times, for good.

**Cause.** The node that had written the entry kept it in its own copy of the directory without the token's time and writer, and wrote that back.

**Fix.** It keeps both.

**Test.** `TestRestoredEntryKeepsItsTimeAndWriter`.
