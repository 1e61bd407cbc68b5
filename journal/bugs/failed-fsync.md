# Writes after a failed fsync were zeros after a reboot

Found by an independent model-run test of the storage engine.

**How it showed.** On ext4 over a thin-provisioned disk that was briefly full, 122 objects that were acknowledged after the restart read as
zeros on all three nodes after the next reboot.

**Cause.** The pages of the failed write stayed in the cache, clean and mapped to an unwritten extent. Writing and syncing them again did
not convert the extent.

**Fix.** The process that sees the failure truncates the frame. `Open` syncs the newest segment and drops it from the page cache, in case
that process was killed first. Eviction alone was not enough: on Linux 6.18 the failed blocks then read as `EIO`, which made all three disks
lost. So `Open` also truncates unreadable blocks after the mark.

**Cost.** Each start reads the replayed part of the newest segment from the disk.

**Tests.** `page_cache_linux_test.go` in `internal/storage` tests the three steps. The loss itself needs root and a block device.
