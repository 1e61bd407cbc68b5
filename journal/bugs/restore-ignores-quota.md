# A restore exceeds the quota

**Fixed.** A review of the causes of other bugs found it, and the manual named it as an exception. A restore added copies to a
full bucket.

**Cause.** A change of versions takes no write token, and only the token tested the quota.

**Fix.** The coordinator tests the quota before it adds the copy. Delete markers are always written.

**Cost.** A full bucket needs a higher quota before its restore can be resumed.

**Test.** `TestRestoreRespectsQuota`.
