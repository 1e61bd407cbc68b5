# Deletes were refused after an index compaction had ended

Found by repeating `TestIndexCompactionWithoutSpaceIsPostponed`, which failed 17 of 100 runs.

**Cause.** A compaction measures the free space as it writes, when both its input and its output are on the disk. That measurement stayed
in force until the next sample, up to a second after the input was deleted. On a full disk it refused deletes.

**Fix.** The deletion of an index table measures the space again, which costs one `statfs`.
