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

**A clean stop** renews the stamp too. Before, a restore in place passed if the backup was from the last second, or if only promises had followed it
(`TestRestoreInPlaceAfterCleanStopCountsAsCopy`). After a crash that window remains. The files then differ from those of a power cut at the backup only in their ctimes, as after a `chown -R`.

**Backups of earlier formats** record no birth time. One that is restored after the upgrade counts as lost anyway, because it lacks the incarnation that the upgrade put
into the configs (`TestTwoBackupsFromBeforeUpgradeCountAsLost`). One that is restored before is only unproven, as it was in its own release. For format 3 a birth time above the recorded
ctime would reveal it. That was not built: every upgrade on copied directories would wait for `confirm-disk` on each node, while a loss needs two such restores and no witness.

**Tests.** `TestTwoRestoredDirectoriesWithoutWitnessBlockBucket` fails without that sync. Half of the seeds' restores copy files.
