# Telling a copied data directory from the original

**Problem.** Two nodes that were restored from file backups and rebooted looked like two that had lost power, and could vote away an
acknowledged write. The store already noticed copies by the ctime of `STAMP`, but only to verify its log and to doubt its access keys. That test could not
make a disk lost: `chown -R` changes every ctime, so each pod start under `fsGroup` would have blocked the cluster. It also missed a restore that skips
unchanged files, unless the node had restarted since the backup.

| Evidence | Survives `chown -R` | Reveals `cp -a` over the files | Why not |
|---|---|---|---|
| ctime | no | yes | above |
| inode number and modification time | yes | no | Filesystems reuse inode numbers at once, and the time is restored. |
| preallocated blocks of an empty file | yes | yes | Not every filesystem keeps them, and a false alarm blocks all buckets. Reasoned only. |
| birth time of a file that is replaced as the feed advances | yes | if it was replaced since the backup | chosen |

**Cost.** Each second with writes: one empty file, three fsyncs beside the log and one record in it. An idle node writes nothing.

**The loss is not stored in the lineage.** Clearing the lineage, as for other losses, could not be undone by `confirm-disk`, and a cluster that
was moved to new disks would need a forced recovery of every bucket. A record names the last incarnation before the copy instead.

**The interval.** The first version renewed the stamp once a minute, so a restore in place of a backup from the last minute passed. It now does
so each second, and only if the feed has advanced.

**A wrong guess.** The previous stamp was unlinked without a sync of the directory. The simulation's crash brought it back, the restore skipped it
as unchanged, and it matched the backup's record.

**Tests.** `TestTwoRestoredDirectoriesWithoutWitnessBlockBucket` fails without that sync. Half of the seeds' restores copy files.
