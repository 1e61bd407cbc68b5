# A restore deletes a key that had an object at its time

**Fixed.** An independent test of fbce5825 found it, with the script `versioning/restore-deletes-key-that-existed`. Keys that were
overwritten before versioning was enabled got a delete marker, with exit code 0.

**Cause.** A key without a version of the time was taken for a key without an object.

**Fix.** A key stays as it is, and the restore fails at its end, if the key's version numbers have a gap at the time that a null
version, the time of enabling or a lifecycle rule can explain. See [the design](../designs/restore-history.md).

**Cost.** One field in the settings, from cluster version 5. A restore to a time before the recorded one fails even if nothing is
missing.

**Test.** `TestRestoreLeavesKeysThatWereReplacedWithoutVersioning`,
`TestRestoreReportsThatKeyMayHaveBeenDeletedWithoutVersioning`, `TestRestoreDoesNotSubstituteOlderVersionForReplacedNullVersion`,
`TestRestoreLeavesKeyWhoseVersionHasExpired`, `TestStandbyAdoptsHistoryStart`.
