# The fault-free tail on one-core machines

**Problem.** On 18 one-core servers the main job had a median of 12 / 23 ms and a p99 of 64 / 109 ms, where a bare server had measured 5 and 13 ms.

**Answer.** The median was ours: two deliberate delays. The p99 is mostly the hosts', which stall single machines for 10 to 30 ms several times a second.
On quiet hosts the job now has a median of 4.0 / 8.4 ms and a p99 of 10.9 / 21.7 ms (100 s, one run on 17 servers). On hosts with 10% steal it had 34 / 64 ms on one generator and 76 / 123 ms on the other, which lost 27% itself; the bare server had 35 to 52 ms.

## Questions for real machines
One machine cannot answer these, because the cost of a packet, of a wake-up and of the host's steal decide them. Each was written down before its run.

1. Where does a request's time go, and what does each deliberate delay cost? Do cells make a fault cost more than in `3f307f1`?
2. Do earlier hedges hide the hosts' stalls? What do fewer fsyncs and wake-ups gain, and does poll moderation pay near saturation?
3. What does each resulting change gain by itself, and would asking two sources at once gain more?
4. Does it pay to route around machines that report reading their requests late?
5. The same with injected stalls, because the hosts were quiet. What causes the slow requests on quiet hosts?
6. Does the tail stay flat on 90 servers, without and with the events? 18 servers lose a sixth of their capacity to those.
7. The same on 54 servers, because I lost the generators' results of that run.

## Method
18 one-core servers and 2 four-core generators, `main-job.toml --scale 0.02 --no-events`. The hosts' contention changes from minute to minute, so restarts between variants measure mostly that.
Instead a throwaway build switched variants every 2 s of the wall clock, on all machines at once, and kept a histogram of each stage for each variant. A variant got 7 to 12 such slots.
Identical variants still differ by about 10% at the p99, and by 2% at the median. Compare only within a table. *Busy* includes steal.

## Where the time went
`2ea5ae83`, 61% busy with 14% steal (0 to 44% by machine). In ms:

| stage of a read | mean | p99 |
|---|---|---|
| generator's send lag | 0.3 | 1.1 |
| client to server, above the fastest request | 1.9 | 22 |
| wait for the previous batch of version queries | 1.7 | 19 |
| round trip to the peer | 5.3 | 27 |
| the peer's handler, within that | 0.1 | 1.1 |
| in a socket's receive queue, on each of three hops | 1.1 | 8.7 |
| send queue | 0.4 | 4.8 |
| **read; write** | **12.6; 28.7** | **54; 118** |
| fsync of a write | 1.9 | 15 |

The server used 22% of its core, the tunnel about 18%, and other kernel threads 6%. Its profile is flat: a quarter is system calls, and no other function exceeds 2%.

| suspect | finding |
|---|---|
| The hosts | A scheduler trace of a machine with 25% steal shows 50 stalls of 8 to 30 ms in 8 s, in whatever thread ran. One with 1% steal had one. Requests reach the worst two machines 36 to 43 ms late at the p99, and the best 3 ms. |
| A CPU quota | A machine that spins instead of idling loses 17% on every host. So a burst to 100% ends in a stall, and spinning is no remedy. |
| Garbage collection | A cycle every 25 to 30 s takes about 30 ms of CPU time. On quiet hosts, 2.5% of the late requests fell into one, and another 2% into other bursts of the process. |
| The only processor | A Go execution trace has 43 ms a second of goroutines waiting for it, in all. Reads from the disk held it for 5 ms a second. |
| 6% of writes triple the read p99 | They are a quarter of the peer calls and all of the fsyncs, and 10 points of CPU time raise the p99 by about a quarter. No single stall was found. |
| False hedges | 4% of the confirmations, and 2% of the clients' requests. |
| 16 of 17 peers called each second | Third copies, forwarded requests, announcements and heartbeats: about 140 calls a second, against 290 confirmations. |
| The generator | Its lag is 0.6 to 1 ms at the p99 on a quiet host. With 26% steal it was 10 to 25 ms, and that shard's read p99 was 50 to 80 ms against the other's 35. |

The bare server on the machines of the last table below, three alternations, read p99 of both generators: 10 to 15 ms without confirmation, 16 to 22 ms asking two servers at once, 35 to 52 ms confirming with a peer.

## Changes

| variant | read p50 / p99 | write p50 / p99 | busy | packets per operation |
|---|---|---|---|---|
| before | 9.5 / 54 | 21.7 / 118 | 61% | 10.1 |
| no poll moderation | 6.5 / 50 | 15.4 / 103 | 62% | 10.2 |
| no wait for the previous batch | 8.4 / 50 | 19.9 / 108 | 60% | 10.2 |
| both, and no pacing of commits or coalescing | 5.9 / 45 | 14.7 / 103 | 62% | 10.5 |
| and no confirmation: a bound, which the checker reported as stale reads | 2.7 / 32 | 13.5 / 95 | 54% | 6.7 |

At 9,000 operations a second both delays begin to pay. Without them the machines were 80% busy, with a read p50 / p99 of 10.9 / 64 ms. Moderation gave 70% and 16.0 / 61, and waiting 79% and 11.8 / 54.
So moderation now starts at 75% instead of 45%, and each peer gets 100 small batches a second without waiting.

Each row below lacks one of the final changes. Latencies are those of the generator with less steal.

| variant | read p50 / p99 | write p50 / p99 | process | busy | packets per operation | fsyncs a second |
|---|---|---|---|---|---|---|
| all changes | 5.9 / 34 | 12.9 / 64 | 18.1% | 54% | 10.08 | 70 |
| without timer slack of 1 ms | 6.2 / 40 | 13.5 / 76 | 21.1% | 57% | 10.08 | |
| with 0.4 ms instead | 6.5 / 42 | 13.5 / 76 | 18.8% | 54% | 10.12 | |
| a commit waits 5 ms for another fsync, not 50 | 6.2 / 35 | 12.9 / 76 | 18.6% | 54% | 10.11 | about 90 |
| commit notices leave alone | 5.9 / 37 | 12.9 / 76 | 18.0% | 54% | 10.24 | |
| none of the changes | 8.4 / 50 | 17.5 / 99 | 21.6% | 57% | 9.74 | |

Go's monitor thread woke 1,700 times a second. It polls every 20 µs while a timer is due, and the network poller sleeps in whole milliseconds. The slack delays the monitor's rescue of a blocked processor too,
so reads from the disk now hand the processor over themselves. The longer wait of commits applies only above 20% utilization: on an idle node it saves nothing, and sends reads of new keys to the slow path.

## What did not pay

| variant, without the two delays | read / write p99 | busy |
|---|---|---|
| hedges as they were: clients after about 21 ms, servers after 20 to 30 | 35 / 67 | 60% |
| servers hedge after 4 ms | 35 / 70 | 62% |
| servers always ask both peers | 38 / 76 | 70% |
| clients hedge after 10 ms | 37 / 80 | 66% |
| servers after 4 ms and clients after 10 | 40 / 95 | 66% |
| servers after 7 ms and clients after 15 | 32 / 73 | 62% |
| sources chosen by a slow average of their latency | 34 / 67 | 60% |

I expected early hedges to hide the stalls. Their packets cost what they gain. Asking both peers only for a write's token gained nothing at the p99 either.

**Asking two sources at once.** App servers sent an unconfirmed read to one source and a ping to another, and waited for both. That bounds the gain, since no versions were compared.
The read p50 / p90 / p99 fell from 5.9 / 14.1 / 34 to 4.8 / 11.8 / 32 ms, with 0.8 fewer packets per operation and 2 points less CPU time. Phones and S3 clients cannot use it.
It was not built: it hardly moves the p99, and a client's connection has no [proof of continuity](../../docs/internals/rules.md#restarts), so a machine that resumed from a snapshot could vote in a read.

**Routing around machines that stall.** Each node reported in its responses how late it read its peers' requests on average. Clients and coordinators left a source whose figure was over twice another's.
With three of 17 servers stopped for about 15 ms seven times a second, those got half as many reads and queries, and the reads above 20 ms fell from 0.79 to 0.53% (median slot). The p99 stayed at 18 ms.
On 90 servers with the hosts' own stalls, the share was 3.6% without and 3.3% with it, and single slots ranged from 1.3 to 9.8%. So it was removed; `a8585d9e` holds it.

**Two spoiled runs.** Copying a new binary to the machines loads each for about 10 s. That hit one run with the events, and the run of `3f307f1` below.

## Do cells make a fault cost more?
18 servers, 120 s with the events, one run each, before the changes above. The victims differed, and so did their hosts. Read / write p99 in ms:

| requests | `2ea5ae83` | `3f307f1` |
|---|---|---|
| unaffected, while a server is silent | 73 / 129 | 84 / 220 |
| affected by the silent server | 180 / 305 | 106 / 295 |
| affected by the killed backfill source | 277 / 688 | 179 / 373 |

So a fault probably did cost more with cells. [Peer health](../designs/peer-health.md) has the changes that followed.

## Larger clusters
The whole job with its events, 70 s of warm-up and 120 s of load, one run each. **They do not show whether the tail is flat,** because the hosts differed more than the sizes.

- **90 servers at `a6aca704`.** The generators' results were not collected, except the first shard's log: a median of 3.9 / 8.4 ms, as on 17 quiet servers. The bare server had a p99 of 17 ms on those machines.
  An earlier run without events there had about 3.5% of its reads above 20 ms, against 0.2% on 17 servers. It began during the preload, for which the placer made 270 moves a minute.
- **54 servers at `63f614a6`.** The servers lost 14% to steal, the worst 59%, and the generators 29%. The run does not count, since the send lag's p99 was 16.5 ms. No request failed, and all five promises held.
  The bare server was not run there.

| requests on 54 servers | read / write p99, ms | unaffected at the same time | longest stall of a native client, ms |
|---|---|---|---|
| all (median 10.3 / 21.5) | 82 / 148 | | 613 |
| affected by the silent server | 104 / 188 | 101 / 184 | 443 |
| affected by the killed backfill source | 165 / 332 | 103 / 179 | 613 |
| of the moving thumbnails | 171 / 201 | 100 / 180 | 230 |
| of the moving hottest bucket | 84 / 158 | 85 / 152 | 227 |

## What stands in the way
An operation costs 10 to 11 packets, against a goal of 7, and the tunnel spends as much CPU time on them as the server does on everything else. That leaves a machine half busy, so a host that takes a third of
the core saturates it. Without any confirmation the p99 on contended hosts was still 25 to 32 ms. So no read protocol reaches 20 ms there, and on quiet hosts this one does.
