# A replaced null version is never erased

**Fixed.** An independent test of fbce5825 found it, with the script `versioning/replaced-null-version-is-never-erased`. A put
with a token from while versioning was suspended won after a later token had archived its base. The row stayed beyond the erasure
deadline.

**Cause.** No head names that row, and a source derived its tombstone only for a put from before versioning.

**Fix.** A source derives it for every accepted value from an earlier state of the bucket. The later token has confirmed the base
on a quorum under the new state, and that quorum shares a source with the one that accepts the put.

**Cost.** None in a steady state. Naming the row in every head would have cost a tombstone for each suspended overwrite.

**Test.** `TestSuspendedPutRemovesRowOfLaterToken`.
