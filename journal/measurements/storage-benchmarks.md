# Benchmarks of the storage engine

These runs are of commit `ffbbc8b0` or earlier ones.

One store on four cores of a busy AMD EPYC VM, with ext4 on a shared virtual disk, `CGO_ENABLED=0` and 256 MiB of cache. The data
fits the page cache. Ranges cover three runs; other figures are one run.

```
go test ./internal/storage -run '^$' -cpu 4 -bench NAME [-objects N]
```

| benchmark | work | result |
|---|---|---|
| `PutEntry` | 6.7 KB, one writer | 0.38 ms each |
| `PutEntry` | 6.7 KB, 256 writers, 10,000 sources | 49,000 to 66,000/s; 24 to 31 µs of CPU each |
| `PutGroups`, one core | 6.7 KB, 24 per commit, 350 sources | 26 to 29 µs of CPU each |
| `Import`, one core | 3 million entries of 1 KB into one source, 512 per update | 82,000 to 105,000/s; 9 to 12 µs of CPU each |
| `Preloaded`, 3 million objects | `GetEntry`, cached; with uniform keys, nearly all cache misses | 0.3 µs; 26 µs |
| | `ReadEntries`, 512 keys in feed order | 3 µs per entry |
| | `Scan` in pages of 1,000 | 2.3 million keys/s |
| | `Open` after a crash with 30,000 entries to replay | 0.5 s |
| | rebuild of the index | 17 s |
| `ListAfterDeletes`, 3 million objects | first page, mean of the first second | 18 µs |

`Tail` (`-objects 150000 -benchtime 1x`, three cores, `GOGC=400`) offers 10,000 uniform reads and 2,000 writes of 6.7 KB a second to a
store of 3 GB. The store is paced as at 60% utilization.

| background work | p99 read / write, ms |
|---|---|
| none | 1.3 / 5.2 |
| scrubbing | 1.3 / 11 |
| compaction of the whole log | 1.3 / 8.8 |
| unthrottled import of 160,000 entries a second | 1.7 / 23 |
