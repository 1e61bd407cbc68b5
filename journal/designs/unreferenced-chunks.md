# Unreferenced chunks

A blob that no entry had pinned stayed for 24 hours of wall-clock time, because a source cannot tell a slow upload from a dead
one. Each move and replay restarted that time.

## Options

| option | result |
|---|---|
| A shorter fixed lifetime | Not built: it ends every upload that stalls for longer. |
| A hidden entry that pins the blob during the upload | Not built: it leaves a tombstone for each upload, needs a sweeper, and rechecks every chunk at each renewal. |
| Renewals in memory, with a grace period after a start | Not built: each restart extends the lifetime. |
| Logged renewals, with relative lifetimes and logged ticks | Failed `TestRestartsDoNotExtendBlobLifetime/rebuild`: compaction drops the ticks, so each rebuild restarted the lifetime. |
| Logged renewals, with absolute deadlines on an uptime record | Chosen. A rebuild can lose a renewal that compaction has dropped, which costs that source a fetch from a peer. |

A lifetime of 5 minutes also applies to a backfill, whose entry can follow its chunks by hours. So an import renews the blobs that are
pinned on its origin. Those blobs are kept per bucket, not per sync, because each extension of a move's window interrupts the sync.

Each of these removals fails a test in `internal/testing/simulation/blob_expiry_test.go`: the lifetime that an import carries, the renewal
of pending sources, and the import's renewals.

## Measurements

Three processes on one shared machine, boto3, one run each. The figures are `du` of each node's log.

| case | c646be4 | with renewals |
|---|---|---|
| A PUT of 1 GiB is refused by disks of 1,000 MiB | 753 MiB after 7 minutes; PUTs to another bucket get 507 | 12 MiB after 5 s, 2 MiB after 10 s; those PUTs succeed |
| 16 writers overwrite one key of 300 KB 2,500 times, which is then deleted | 718 MiB; 193 to 199 MiB from 320 s to the last sample at 10 minutes | 720 MiB, shown as 715 MiB unreferenced; 5 MiB after 320 s |
