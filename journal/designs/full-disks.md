# Full disks

## Problem

The reserve was one threshold that callers checked, and several did not: write-backs, imports under 16 KiB, conditional writes and
deletes. Three nodes on tmpfs of 256 MiB, filled with objects of 100 KB, exited after 13,698 to 14,627 deletes of absent keys of
1 KB (three runs), when a flush of the index found no space. They could not start again, because `Open` writes a MANIFEST and may
write the identity. With two disks nearly full, a small PUT took 3 s, returned 500 and appeared later: the token round asks one
peer, so the coordinator knew of only one full disk.

## Decisions

| question | chosen | rejected, by reasoning only |
|---|---|---|
| Who checks? | The store, for each operation, from the row that it replaces. A caller can only grant more. | Checks in callers: each new caller is a new leak. |
| A disk that another program fills | Ballast files, released one at a time on `ENOSPC`. | One file, released at start-up: it works once, and a running node still exits. An index in memory: unbounded. |
| Size of the ballast | It follows the store's size, up to four segments. | The whole reserve: 4 GiB for each empty node of a local cluster. |
| Bytes of the index | Charged when the transaction runs. A tombstone with a key of 1 KB took about 1 KB of log and 2.7 KB of index. | Counting the log alone, as before. |
| Two full disks | The token round needs a quorum with space, and sources accept a little longer than they promise. | Refusing the entry: the third copy has stored it by then. |
| Write-backs | First as an ordinary write; with the reserve only if that found no quorum. | Always with the reserve: reads through a full copy would spend it while two other copies are up. |
| Delete of an absent key | Refused once its share is spent. | Acknowledged without a tombstone: an abandoned earlier PUT could then appear after it. |
| Missed deletes | A second cursor in memory. | Moving the real cursor past skipped bodies breaks R8. |

## Runs

Three processes, each on its own filesystem. One run each, on a busy machine.

| run | before | after |
|---|---|---|
| tmpfs of 256 MiB, filled; deletes of absent keys of 1 KB | all nodes exit | 3,675 accepted, then 507; all nodes run |
| then `dd` fills the disks, and the nodes restart without their marks | none starts | all start; 1,909 of 1,909 reads; uploads resume after deletes |
| the same on ext4 of 512 MiB | | the same, after 7,656 deletes of absent keys |
| the same on tmpfs of 64 MiB, with objects of 5 KB | | a burst of deletes was refused after 1,474, and the next one, 8 s later, passed |
| `dd` refills the disks about every 50 ms; three restarts, each with 150 deletes (tmpfs and ext4) | | no failed request; the log shrinks each time |
| two disks nearly full: small PUT through S3 | 500 after 3.0 s; 16 keys of the run appeared | 507 after 12 to 23 ms; the third log did not grow |
| a nearly full node misses 500 uploads and 300 deletes | none imported | all deletes imported within 5 s |
| `BenchmarkPutGroups/size=24`, µs of CPU, alternating | 25.9, 26.9, 28.9 | 29.7, 29.9, 27.6 |
| `BenchmarkPutGroups/size=8` | 52.6, 43.4, 43.8 | 45.0, 47.2, 41.5 |

## Wrong guesses

Compaction of segments that are up to 90% live first stopped as soon as the disk was no longer nearly full. After half of 50 objects of
6.7 MB had been deleted, the next upload was refused beside 77 MiB of garbage. It now goes on until twice the reserve is available.

Fixed floors assumed that the ballast exists. A directory without one, on a disk with less than half of the headroom free, would
start and then refuse every delete. The headroom is now at most what has been available since `Open`. A directory that the previous
version had filled until it exited still did not start with 9 to 13 MiB free, because its replay must flush. It did with 32 MiB more.
