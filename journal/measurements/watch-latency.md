# Latency of watches and webhooks

These runs are of commit `ffbbc8b0` or earlier ones.

```sh
go test ./test/watch -run '^$' -bench . -benchtime 1x
```

Three nodes and the load share a 32-core AMD EPYC VM and one disk. The load is open-loop: 5,000 uploads of 1,000 bytes a second to one partition, for 10 s. The ranges cover 6 to 18 runs.

| consumer | from the acknowledgement to the event, p50 | p99 | upload, p50 | p99 |
|---|---|---|---|---|
| None | | | 3.5-6.0 ms | 6.1-10.6 ms |
| A watch | 13 ms | 24-25 ms; once 39 ms | 4.2-4.6 ms | 7.7-8.2 ms; once 21 ms |
| A webhook on loopback | 15-17 ms | 27-30 ms; once 60 and once 107 ms | 4.4-6.1 ms | 7.9-10.9 ms; once 34 and once 63 ms |
| A webhook that fails | | | 4.1-4.7 ms | 7.3-8.9 ms; once 20 and once 26 ms |

The outliers all come from one VM, and their cause is unknown. A webhook that recovers receives 86,000 to 98,000 events a second.
A watch from the beginning reads 130,000 to 210,000 events a second. Each watcher costs three index lookups per event. A write to a bucket without a watcher costs one atomic addition
and one load more. [The journal](../designs/change-feed.md) has the alternatives.
