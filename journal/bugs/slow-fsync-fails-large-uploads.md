# With slow fsyncs, a few concurrent clip uploads all failed

- **Script:** `overload/slow-fsync-fails-large-uploads`, from an independent test of fbce5825.
- **Symptom:** with 200 ms for each fsync, 32 of 32 uploads of 6.7 MB by eight S3 clients got 503 after 3 s.
- **Cause:** beside small writes, a store takes about two chunks for each fsync. Nothing limited the chunks in flight, so the queue outlasted their timeout, and held only chunks of failed uploads.
- **Fix:** for each set of nodes, a coordinator sends as many chunks at a time as those stored in the last second, plus eight, or plus one if they or its own disk are slow. Others wait for a third of their timeout, and are then refused as a write limit, as is a late chunk while the sources make progress. Clients, those of fbce5825 too, repeat such a chunk with a new timeout for up to 2 minutes.
- **Wrong guess:** a first burst of eight seemed small. But each source stores its own coordinator's chunks first, so with 500 ms none had a quorum in time, and all 16 uploads failed. With 200 ms, 1 of 32 did in one run. Hence the test of the local disk, whose slowness also explains 30 fsyncs without progress.
- **Not taken:** a window in the client does not bound the sum of many clients. A larger share of the store for chunks would only move the threshold, and delay small writes.
- **Tests:** `TestConcurrentUploadsSucceedOnSlowDisks`, `TestChunkWindowFollowsStoredChunks`, `TestSlowDiskExplainsUnansweredChunksForLimitedTime`.

On a 32-core VM, with 4 of its cores, every upload now succeeds:

| fsync | clients | uploads | duration |
|---|---|---|---|
| 200 ms | 8 | 32 | 24.3, 25.0 and 25.5 s |
| 200 ms | 48 | 48 | 40.7 s |
| 500 ms | 8 | 16 | 47.3 s |
| 80 ms | 48 | 48 | 15.1 s |
| 30 ms | 48 | 144 | 19.0 s |

**Cost:** a native client sends a refused chunk again. On slow disks, an upload without a quorum fails up to 30 s later. With the data in memory, in alternating runs, one client
uploaded 29 to 42 clips a second before and 27 to 40 afterwards (medians of seven: 39 and 38). Sixteen uploaded 32, 47 and 49 before, and 51, 52 and 53 afterwards.
