# The load generator

All figures are single runs on a 32-core machine with a background load average of 35 to 140. They show the
direction of a change, not the generator's limit.

## What failed
**Timeouts from the actual send time.** A generator that was behind sent old requests with fresh timeouts. A 30 s overload
run lasted 175 s and reported 12,800 operations/s from servers that had completed about 3,000 a second before the
overload. Now the timeout counts from the intended send time, and a request that is later than that is never sent.

**A cancellable context per worker.** It was meant to keep selects off one shared channel. But creating and cancelling it
locks the parent. Under a backlog 43,000 goroutines queued on that mutex, and the collector spent 60% of all CPU time in
`runtime.adjustsudogs` while it shrank their stacks. Requests now use no shared context and end by their timeout.

| 8 clients, 6.7 KB reads, TLS, generator on 16 cores | offered | completed |
|---|---|---|
| shared parent context | 120,000/s | 22,400/s; 120,000/s in a run that never built a backlog |
| shared parent context | 200,000/s | 20,500/s |
| no shared context | 120,000/s | 99,000/s |
| no shared context | 300,000/s | 185,700/s, then limited by a mutex in the dispatcher and by refusals |

**Fewer pacers that wake at most every 250 µs**, to batch socket writes. Tried only while the context bug dominated, so
nothing is known about it; not kept.

## Where the time goes
`BenchmarkRead` (drawing a request, verifying 6.7 KB, recording it) takes 2.7 to 3.3 µs. The whole process used 48 to 78 µs
per read at 120,000/s. The rest is the client: socket writes, TLS and goroutine wake-ups.

## Splitting a run
Collecting every history does not scale, and a history without other shards' writes cannot be checked. So each key is
written by one shard, whose own history decides durability. Reads of other shards' keys need the merged histories of the
run phase. A summary of those reads was considered, but it needs a record per distinct key, about as much as the history.
