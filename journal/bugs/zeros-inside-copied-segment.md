# A restored index covered frames that were zeros in the copied log

Found by an independent model-run test of backup and restore, and for sealed segments by a review.

**How it showed.** Three running nodes were backed up, the log before the index, and restored one at a time. Each became healthy, and in
the end the objects written during the backup were damaged on all three copies.

**Cause.** The writer pads a segment with zeros, so a copy can have the full length and lack frames. The index had their rows, so the
recovery fetched nothing. The check of each segment's length finds zeros at the end, but not zeros that later frames follow. Such a segment
need not be the newest: a backup can include later ones, or be extracted over a directory that has them.

**Fix.** The index records a hash of each sealed segment's inode number and modification time. A start verifies every body in a segment
whose file no longer matches, through the index if a frame header is missing. If it cannot prove its disk current, it also verifies the
segments that have no stamp. The recovery fetches the rows that this marks as damaged. The identity records the pending check, so a crash
does not skip it. A review found that a restore in place, with the final modification time, still passed. So a start without proof verifies every segment if the
ctime of `STAMP` has changed. A `chown -R` together with a reboot therefore costs a read of the whole log.

**Cost.** One `stat` for each segment when it is sealed and at each start. The first start of a restored or copied directory reads the whole
log. So does a start after a reboot that has to rebuild the index, or that is the first of this release. Any other start after a reboot
reads the segments that it replays, 512 MiB at most. With 769 MiB of log, evicted from the page cache, a restored node was ready after
1.2 s and a rebooted one, with a warm cache, after 0.4 s, in one run.

**Tests.** `hot_copy_test.go` in `internal/storage`.
