# Hundreds of slow downloads of small objects were cut off in mid-body

- **Script:** `overload/slow-small-downloads-are-reset`, from an independent test of fbce5825.
- **Symptom:** of 800 S3 clients that each read an object of 250,000 bytes at 50 KB/s, a quarter got a reset after a part of the body.
- **Cause:** blocked responses share 64 MiB. Above that, the connection with the oldest progress was reset, however recent that was.
- **Fix:** once three quarters are in use, the body of a further GET, object or listing, goes to an unlinked file and counts as a transfer. If the transfers or the disk are exhausted too, it gets `SlowDown`, unless it can take the memory of a client that has received nothing for 2 s.
- **Not taken:** `SlowDown` alone would let 200 slow clients refuse every GET above 16 KiB. An inline body cannot be read again in ranges, as chunks are, since its key may be overwritten meanwhile.
- **Result:** all 800 complete in 4 of 4 runs, with a peak of 99 to 142 MB. Of 5,000 at 10 KB/s, 3,302 complete, 1,076 get `SlowDown`, and none is cut off in mid-body. 622 connections are closed before any response, as 215 were before the fix with a chunked object.
- **Cost:** a mutex for each GET response above 16 KiB, and a copy through the page cache while slow clients hold the memory.
- **Tests:** `TestSlowResponsesAboveMemoryLimitAreComplete`, `TestResponseTakesMemoryOfStalledClientIfDiskIsFull`.
