# Moves and refills under load

All runs were on a shared 32-core VM at a load average of 30 to 50. "Before" is commit `96978d6`.

## A move that never ends

A sync ends at an end page, so it must outrun the writes. It had three batches of 512 KiB in flight, and 2,048 writers had 16 MiB.
Both wait for the same commits, so the share was fixed: the new copy imported 6,700 objects a second while clients added 8,500.

| Option | Result |
|---|---|
| Send writes to the pending source too | Not built. No quorum waits for it, so a slower destination still never catches up. |
| Measure the lag in feed positions | Not built. Positions are node-wide, so writes to other buckets would count. |
| Compare progress with the coordinators' count of writes; more batches, then a limit (chosen) | Below. |

Four nodes and the writers shared four cores. The bucket held 128 MiB when the move began.

| 2,048 writers | Before | After |
|---|---|---|
| New keys of 8 KiB | not done after 62 s, 3 of 3 runs | 11.6, 13.7, 14.4 s |
| New keys of 128 KiB; of 256 KiB | | 33 s; 22 s |
| Overwrites of 1 KiB | not done after 25 s, on three cores | 14 s |

Under chunked uploads a move took 17 s beside 64 writers of 6.7 MB, and 30 s beside 512 writers of 300 KB. Those are single runs on
tmpfs, with three shared cores, and began 3 s after the writers. Some uploads failed in both.

The steps were not timed apart. What went wrong on the way:

- A limit set from one period's progress probably caused 2 s with 37 successful writes. It now falls by half at most.
- Rows that are compared again after a timeout look like fast progress, and lifted the limit. It now rises by a quarter at most.
- More batches on a saturated disk only queue and time out. A batch of 2 s now ends their growth.
- A small end page always looks as slow as the writes, so it starts no limit. With every end page exempt, 128 KiB objects took 49 s, on three cores.
- Anti-entropy held the bucket's lock in a pull that need not end, and the commit's sync waited for it.

Hard disks were only simulated (`TestMoveAndRefillEndOnHardDisks`). A source could instead end a fetch early, but that would cover
neither pages nor slow links, so the timeout adapts.

## Peers that read a filled copy back

Skipping a recovering sender postpones the lookups to the end of its recovery, unless the fingerprints then match, which writes in flight
prevent. A move had the same cost once its source joined. A rebooted copy may also hold a write that its live peer lacks, so only a lost one is skipped.

The filled copy now remembers, in memory, from which feed position each batch came. Hashes of the rows seen in each peer's feed would
also work, but take memory for each row and can collide. If the copy restarts, its peers compare the earlier rows once.

One of three one-processor nodes was wiped, with a million keys and 1,500 operations a second, half of them writes. Three runs each:

| | Before | After |
|---|---|---|
| p99 during the refill | 524, 595, 1,124 ms | 14, 14, 25 ms |
| p99 in the next 10 s | 4, 6, 11 ms | 5, 6, 18 ms |
| Refill | 31, 41, 48 s | 21, 34, 38 s |

## The overload test on two cores

Its clients share one starved process. They closed connections whose responses were waiting unread, and failed dials that the kernel had
completed. The new handshakes starved the process further. Both timeouts now ask the socket first. The two changes were not measured apart.

| `TestMoveAndRepairFinishUnderOverload`, same clients on every machine | Failures |
|---|---|
| Before, at `daaa331` | 2 of 8 |
| After | 0 of 20 |
| After, beside three busy loops on the same two cores | 1 of 8: the refusals stopped, and the servers logged handshake timeouts |
