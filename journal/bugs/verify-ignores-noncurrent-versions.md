# `bucket verify` passes a copy without the noncurrent versions

**Fixed.** An independent test of fbce5825 found it, with the script `maintenance/verify-ignores-noncurrent-versions`. It exited 0
while a refilling copy held 3 of 40 MiB.

**Cause.** It listed only live, visible keys.

**Fix.** It also compares tombstones, which include current delete markers, archive rows, and the records and parts of uploads.
The read right allows listing those in one copy. A recovering copy that matches in all of them passes, since the statement then
holds.

**Cost.** Four more requests for each copy, and the pages of tombstones and hidden rows. A node of fbce5825 lists hidden rows only
to the admin right, so a reader's verification fails until that node is upgraded.

**Test.** `TestVerificationComparesMarkersAndNoncurrentVersions`.
