# A listing compared pages while it changed them

Found by CI's race detector, in the servers of `internal/tools/workload`. It was a regression of the [fix of listings behind tombstones](listing-fails-on-many-tombstones.md), and in no release.

**Cause.** The choice of one voter's tombstone scan read the other voters' rows, while their scans already inserted tombstones.

**Fix.** The tombstones are inserted after all scans have ended.

**Test.** The tests of `internal/tools/workload` under `-race`, which reported the race 14 times in one run.
