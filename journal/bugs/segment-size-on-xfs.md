# A segment occupied three times its size on XFS

**Found by** an independent model-run test.

**Symptom.** On a 2 GiB XFS image, sealed segments of 32 to 33 MiB occupied 37 to 97 MiB.

**Cause.** XFS allocates speculatively beyond the end of a growing file, and normally frees those blocks later. It keeps them in a file that
has had an `fallocate` (`XFS_DIFLAG_PREALLOC` in `xfs_can_free_eofblocks`, `fs/xfs/xfs_bmap_util.c`). The writer calls `fallocate` with
`FALLOC_FL_KEEP_SIZE`, but not before a segment's last frame or a direct write, which can so pass the allocated range.

**Fix.** The writer truncates a segment to its own size when it seals it. In the same workloads, each sealed segment then occupied its size
plus less than 8 KiB. This also returns up to 4 MiB of each segment on ext4.

**Cost.** One `ftruncate` per segment. A segment that was sealed earlier, or just before a crash, keeps its blocks until it is compacted.

**Test.** `TestSealedSegmentHoldsNoBlocksBeyondItsEnd` in `internal/storage/seglog`, on the filesystem of the temporary directory.
