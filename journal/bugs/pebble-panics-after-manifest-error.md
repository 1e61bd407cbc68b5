# Pebble panicked after a failed write of its MANIFEST

`TestWriteErrorsLoseNoAcknowledgedUpdate` panicked inside Pebble in 3 of 19 runs with the race detector, which turns on Pebble's invariant checks.
Pebble renumbers the intervals of its level-0 tables before it writes a version edit. If that write fails, it calls `Logger.Fatalf` and expects no return.
Ours fails the store and returns, so a concurrent compaction met tables whose numbers belonged to a version that was never installed. No write was lost.

| Option | Verdict |
|---|---|
| Exit in `Fatalf` | One failed disk would stop the nodes of the server's other disks. |
| Block in `Fatalf` | Pebble holds its mutex there, so the store could not be closed. |
| Hide the error from Pebble, as for the directory's fsync (chosen) | The store fails as before. Pebble's later edits and deletions do not reach the disk. No panic in 40 runs. |
