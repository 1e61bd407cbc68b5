# Starting and filling a large cluster

**Problem.** On 270 servers `cluster init` took 65 s, and the preload 253 s instead of about 160 s. The full size has 900 servers.

## The slow init
My first guess was one lost join with its timeout of a minute. The servers' logs showed otherwise: for 50 s the system bucket's sources answered too late for most key
creations. The generators had started to create 6,000 buckets during init. Meanwhile each join and each server's `recover-key` refreshed a directory, and a refresh pulls from the
sources, not from a relay. That this load caused the outage is an inference from the times.

| option | outcome |
|---|---|
| The script orders the steps: init, the generators' keys, the buckets, and then eight servers' keys a second | Chosen. |
| A join times out after 15 s and is repeated | Chosen. |
| A refresh first pulls from its relay | Not built. A silent relay would delay every refresh. **Refreshes by most nodes during mass creation can still overload the sources.** |

CPU seconds of local processes, one run each:

| step | each source of the system bucket | median node |
|---|---|---|
| init of 900 nodes | 7.3 to 8.8 | 0.5 |
| creation of 20,000 buckets on 120 nodes | 5.1 to 6.3 | 1.2 |

## The slow preload
The placer proposed 4,169 changes in that run, most of them during the preload. Each bucket was the busiest of its nodes for a few seconds, and moved after or while it was written.
A copy now moves for load only once its bucket has had requests for 30 s. In the model of `TestImportOfOneBucketAfterAnotherMovesNothing` that takes the moves from 370 to 0.

A bucket that an import writes for minutes still splits for that load, as the thumbnails did into 81 partitions. That is the policy's purpose, but it shortens their measured move.
So `--split-early` pauses the policy until the warm-up.

## The placer at full size
The model with 900 nodes, 20,000 buckets and a pass every 2 s made 226 splits and 316 moves in 100 s, and 43 further changes in the next 200 s. A pass took 0.08 to 0.23 CPU seconds.
The busiest node kept 3.5 times the median load; the model has no cache nodes, and one key draws 1% of all requests.

The placer may move the copy whose node the timeline is to kill. So the fault now follows that copy to its new node.

## Moves that queued behind a scan
In a rehearsal with 20,000 buckets on 60 starved local nodes, 109 of 200 `bucket move` requests timed out, for up to 53 s. Each move reads the candidates twice under one mutex. Their cache lasted 88 ms from
the start of a scan of all configs, so by my reading of the code every queued move scanned again. The lifetime now starts at the end of the scan, and grows with the configs.
