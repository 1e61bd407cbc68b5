# The old versions of a busy key do not expire

**Fixed.** An independent test of fbce5825 found it, with the script `versioning/busy-key-never-expires-versions`. A sweep deleted
a few dozen of 2,000 due versions, and counted as finished.

**Cause.** Each delete required the listed head, and the first write of the key ended its sweep.

**Fix.** B1. Under another head, the coordinator tests in the key's turn that the version is unchanged, and that its successor and
the kept newer versions exist. An expiry yields to a client's write that has lost a race.

**Cost.** After a write of the key, each delete takes two more reads, and a scan if the rule keeps versions.

**Test.** `TestWritesAfterListingSpareOnlyVersionsThatAreNoLongerDue`. The case `overwrite` of `TestChangeAfterListingStopsExpiry`
asserted the bug. It now expects the noncurrent version to expire, and still requires the object that was current.
