# The old versions of an overwritten key do not expire

**Fixed.** An independent test of fbce5825 found it, with the script `limits/overwritten-key-never-expires`. With one put a second,
a sweep deleted 24 of 10,000 due versions. Cause, fix, cost and test are those of [the same bug](busy-key-never-expires-versions.md).
