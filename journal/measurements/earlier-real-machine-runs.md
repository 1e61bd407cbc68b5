# Runs of earlier builds on real machines

These builds predate one-fsync writes and cells. The machines are those of [Scale](../../docs/reference/scale.md#setup). Every figure is one run unless stated, and only those under
[Partitions](#partitions) are of buckets that split. Each shard checked other shards' keys only for consistency among its own reads.

| servers + generators | `--scale` | buckets | objects (thumbnails) | clients | scaled peak | preload | commit |
|---|---|---|---|---|---|---|---|
| 70 + 30 | 0.1 | 2,001 | 6 million (300,000) | 8,000 | 26,500/s | 141 s | `a9090f8` |
| 306 + 144 | 0.45 | 9,001 | 27 million (1.35 million) | 36,000 | 119,250/s | 201 s | `fac4e24` |
| 690 + 310 | 1 | 20,000 | 60 million (3 million) | 80,000 | 265,000/s | 367 s | `b0dc6a5`, patched to admit requests with long timeouts |

All used `cluster limits --moves-per-node 4`, and the two larger ones `max_connections = 1024` for the app servers.
On 450 machines ten servers were drained, and the thumbnails' move began at 45 s.

**The limit is the cost of a message.** A bare Go server spends about 0.35 ms of such a machine on one request and its reply.
A read takes three such steps on the servers, and five if it is forwarded. Servers saturate with reelstore itself at about a third of the core.

## Partitions

Commit `6e204fe`, on 90 one-core servers and 10 four-core generators, with `cluster limits --moves-per-node 4` and the default policy.

**The main job with a hotter bucket.** `main-job.toml --scale 0.1 --duration 100s` with `bucket_skew = 1.5` gives the hottest bucket
10,200 of 26,500 operations a second. The cluster split it into 31 partitions. The busiest server used 1.31 times the CPU of the median
one (target: 1.3). 99.999% of the requests succeeded, no promise was violated, and 6,318,728 keys read back.

| event | duration | affected read / write p99 | affected success | longest stall |
|---|---|---|---|---|
| whole run, all requests | 100 s | 62 / 97 ms | 99.999% | 389 ms |
| a split by the policy | | 171 / 191 ms | 100% | 190 ms |
| one server drained | 28 s | 79 / 150 ms | 100% | 199 ms |
| thumbnails move (4 partitions) | 10 s | 171 / 279 ms | 100% | 281 ms |
| backfill source killed at 54% | 6.8 s | 143 / 183 ms | 100% | 281 ms |
| busiest server silent | 20 s | 101 / 130 ms | 100% | 185 ms |
| hottest bucket moves (27 partitions) | 6.9 s | 93 / 110 ms | 100% | 175 ms |

**A quiet bucket turns hot.** In `sudden-hot-bucket.toml` it draws 25,000 more operations a second. At worst 22% succeeded in a second.
Every second had at least 90% after 4 s, 99.7% after 17 s, and 99.99% after 38 s (target: 60 s). The bucket ended with 64 partitions.

**Uploads to one bucket,** on 24 one-core servers and 4 four-core generators at `8db9d35`: `one-bucket-uploads.toml --warmup 10s --duration 10s`,
with the policy off, alternately on fresh clusters. An unsplit bucket had 256 clients, and a split one 1,024.

| bucket | uploads per second, three runs | against the unsplit bucket |
|---|---|---|
| unsplit, at `c646be4` | 2,660; 2,540; 2,780 | |
| unsplit | 2,290; 2,340; 2,320 | |
| `--partitions 8` | 12,910; 10,680; 13,010 | 5.6x, 4.6x, 5.6x (target: 6x) |

In a further run with 8 partitions, half of the servers were idle for a tenth of the time or less, and lost up to 28% to their hosts. A
closed loop over uniform keys runs at the pace of the slowest partition. With the policy on, the bucket had 13 partitions after 110 s, was still splitting, and took about 6,500 a second.

The two unsplit rows differ in their keys and machines. With ascending keys for both, 256 clients and `--warmup 4s`, alternating on four clusters of
three servers, 12 runs each averaged 2,970 uploads a second at `c646be4` (2,405 to 3,334) and 2,890 at `babf9dc` (2,532 to 3,162).

## Throughput against cluster size

![Throughput and read p99 for 70, 306 and 690 servers](../images/scaling.svg)

| servers | offered/s | success | read p50 | read / write p99 |
|---|---|---|---|---|
| 70 | 35,000 | 99.996% | 95 ms | 721 / 946 ms |
| | 45,000 | 97.8% | 320 ms | infinite |
| | 55,000 | 85.8% | 1.6 s | infinite |
| 306 | 60,000 | 99.992% | 11 ms | 70 / 119 ms |
| | 80,000 | 99.998% | 15 ms | 111 / 189 ms |
| | 100,000 | 99.999% | 28 ms | 189 / 281 ms |
| | 119,250 | 99.970% | 87 ms | 627 / 889 ms |
| 690, older code | 33,000 | 99.999% | 9 ms | 39 / 64 ms |
| | 132,000 | 99.999% | 20 ms | 206 / 313 ms |
| | 165,000 | 86.6% | 206 ms | infinite |

Steps lasted 16 to 25 s, without faults. 100 machines complete at most 47,000 operations a second, a sixth of the full peak; most failures
there are operations that the saturated generators never sent. The 690-server steps left out the thumbnails, whose read-back ran beside them.

## 450 machines

The scaled peak for five minutes. The median machine was 100% busy, the generators' lag had a p99 of 177 ms, and the tunnels of at least eight machines lost links.

![Latency, throughput and events on 450 machines](../images/main-job-450.svg)

| event | duration | affected read / write p99 | unaffected | affected success (native only) | longest stall |
|---|---|---|---|---|---|
| 91 buckets move | 244 s | 483 / 750 ms | 827 / 1,160 ms | 100% | 1.5 s |
| ten servers drained | 155 s | 934 / 1,550 ms | 856 / 1,210 ms | 99.89% (99.99%) | 2.4 s |
| thumbnails move | 282 s | infinite | 836 / 1,180 ms | 98.55% (99.76%) | 3.4 s |
| backfill source killed at 50% | 81 s | infinite | 827 / 1,160 ms | 98.41% (99.61%) | 3.4 s |
| busiest server silent | 60 s | infinite | 918 / 1,330 ms | 87.1% (93.5%) | 3.2 s |
| hottest bucket moves | 183 s | infinite | 799 / 1,140 ms | 88.0% (94.0%) | 3.2 s |

- All five promises held. 29,363,197 written keys read back, and the copies of all buckets matched within 13.2 s, which includes listing them.
  19,760 write requests of stale clients reached outgoing copies after backfill, and were redirected.
- **The kill came a minute after the silent server had returned,** because the saturated machines copied only about 4,000 thumbnails a second.
- **The two large moves ended only after the load,** by 28 s and 4 s. Uploads had grown the hottest bucket to 215,000 objects.
  The median of 980 moves took 4.5 s (target: 2 s).
- The busiest server process used 0.27 cores, and the largest 705 MB with a 256 MiB cache.

The same cluster then ran the events for 140 s at 80,000 operations a second, with no violation and no read-back:

| event | affected read / write p99 | unaffected | affected success | longest stall |
|---|---|---|---|---|
| 91 buckets move | 120 / 348 ms | 171 / 260 ms | 100% | 406 ms |
| ten more servers drained | 220 / 334 ms | 177 / 270 ms | 100% | 776 ms |
| thumbnails move in 147 s, source killed after 52 s | 2.8 s / infinite | 167 / 253 ms | 99.08% | 3.0 s |
| busiest server silent | 305 / 477 ms | 181 / 281 ms | 99.999% | 920 ms |
| hottest bucket moves in 87 s | 313 / 432 ms | 162 / 250 ms | 99.999% | 754 ms |

Both large moves again ended within 9 s after the load. `bench` does not count this round, because it did not see the backfill's progress
at the kill. The thumbnails' destination had lost tunnel links, one of them to the machine that watches the move.

## 100 machines

The scaled peak for 120 s, with all three failures at once from 55 s to 64 s. Four of 3,181,200 operations failed.

![Latency, throughput and events on 100 machines](../images/main-job-100.svg)

| event | duration | affected read / write p99 | unaffected | affected success | longest stall |
|---|---|---|---|---|---|
| 21 buckets move | 93 s | 166 / 299 ms | 205 / 297 ms | 100% | 298 ms |
| one server drained | 47 s | 158 / 251 ms | 210 / 301 ms | 100% | 425 ms |
| thumbnails move | 48 s | 200 / 367 ms | 205 / 297 ms | 100% | 522 ms |
| backfill source killed at 50% | 29 s | 184 / 352 ms | 206 / 293 ms | 100% | 534 ms |
| busiest server silent | 24 s | 342 / 447 ms | 206 / 297 ms | 99.998% | 565 ms |
| hottest bucket moves | 5.1 s | 404 / 512 ms | 200 / 301 ms | 99.995% | 565 ms |

The median of 98 moves took 1.96 s. The busiest server process used 0.28 cores, and the largest 532 MB.

### Power loss and partitions

The same cluster at 20,000 operations a second, where read p99 is 60 to 140 ms without faults.

| fault | result |
|---|---|
| Power loss on all servers for 3 s; half also lost their marks | Half of the requests succeeded again after 16 s, 95% after 26 s, and all after 34 s. |
| One zone cut off for 22 s | At least 99.78% succeeded in every second. Read p99 was 0.7 s at the cut, 1.4 s at the healing, and 0.2 to 0.5 s between. |
| After these, the main job and the steps | 6,444,049 written keys read back, the copies matched within 1.1 s, and all five promises held. |

At commit `ce3a117` and 13,250 operations a second, a one-way partition between 17 and 17 servers failed no request.

## 1,000 machines

This run predates the current admission policy, backfill pacing and handling of bulk clients. 265,000 operations a second were offered for five minutes,
and **144,500 succeeded (54.5%)**. The median generator was 96% busy, and the tunnels of about 50 machines lost links.

![Latency, throughput and events on 1,000 machines](../images/main-job-1000.svg)

All five promises held for the 19,999 buckets of clips: 58,995,827 written keys read back, and the copies matched within 3.2 s.
**`bench` does not count the run:** the backfill source was not killed under load, and the thumbnails' read-back was not collected.

With the current backfill, 3 million thumbnails moved in 206 s (target: 180 s) on a few such servers, with the source killed halfway.
Affected p99 was 76 / 158 ms against 25 / 40 ms. The destination's CPU set the rate.
