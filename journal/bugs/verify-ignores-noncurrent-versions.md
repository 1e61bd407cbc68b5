# `bucket verify` passes a copy without the noncurrent versions

**Fixed.** An independent test of fbce5825 found it, with the script `maintenance/verify-ignores-noncurrent-versions`. It exited 0
while a refilling copy held 3 of 40 MiB.

**Cause.** It listed only live, visible keys.

**Fix.** It also compares tombstones, which include current delete markers, archive rows, and the records and parts of uploads.
Listing those needs the admin right. A first version allowed it to readers, which `TestBoundaryRequestsAreContained` refused. A
reader now compares the objects of a bucket without versioning, and gets an error for any other. A recovering copy that matches in all of them passes, since the statement then
holds.

**Cost.** Four more requests for each copy, and the pages of tombstones and hidden rows.

**Test.** `TestVerificationComparesMarkersAndNoncurrentVersions`, `TestReaderVerifiesOnlyBucketWithoutVersions`.
