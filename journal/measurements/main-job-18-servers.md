# The main job on 18 servers, against fbce5825

## Question

Written before the run. Parallel reads, congestion control and the routing beside a silent server were measured only on emulated machines. Do their gains
hold through real tunnels and under real hosts' steal, and does the job count now that its kill cannot be skipped? 18 servers and two generators are the smallest
cluster on which all events of the job fit.

## Answer

Every run counted, held all five promises and failed no request. **The affected p99 did not fall.** The hosts decide it: both builds meet or nearly meet 25 / 50 ms beside the silent server on quiet hosts, and neither does beside a starved one.

`benchmarks/run-distributed job` ran `workloads/main-job.toml` with 9,375,000 thumbnails, `--scale 0.02 --warmup 40s --duration 100s`: 5,300 operations a second. The builds alternated on the same one-core VMs, the new one (`3c35f50f`) first.
Each used its own clients; the generator of fbce5825 had only the fix of the skipped kill. Traffic went through tunnels on the servers' cores, with a round trip of 2 ms. The bare server did not run. Latencies are of reads / writes, in ms.

| | fbce5825, run 1 | 2 | 3 | new, run 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| p99, backfill source killed | 34 / 53 | 22 / 50 | 59 / 90 | 44 / 88 | 35 / 47 | 43 / 84 |
| p99, busiest server silent | 28 / 40 | 23 / 36 | 39 / 69 | 25 / 40 | 27 / 50 | 344 / 334 |
| p99, hottest bucket moves | 27 / 28 | 36 / 43 | 29 / 28 | 20 / 31 | 19 / 32 | 494 / 1,030 |
| p99 of all requests | 16 / 30 | 18 / 33 | 24 / 41 | 52 / 92 | 14 / 30 | 35 / 49 |
| median | 3.9 / 8.6 | 4.6 / 9.8 | 4.6 / 10.0 | 4.0 / 10.6 | 3.3 / 9.0 | 4.2 / 10.9 |
| longest native stall in the failures | 101 | 85 | 247 | 108 | 93 | 593 |
| packets per operation | 9.6 | 9.6 | 9.5 | 9.2 | 9.1 | 9.1 |
| thumbnails move, s | 4.7 | 6.3 | 6.2 | 5.1 | 6.9 | 7.2 |
| preload, s | 74 | 81 | 79 | 77 | 69 | 65 |
| servers' steal | 2.7% | 1.6% | 5.7% | 2.1% | 1.7% | 6.1% |
| the worse generator's steal | 0.6% | 14% | 2.8% | 20% | 9.2% | 7.6% |

- In the first new run, one generator lost 20% of its time, and had a read p99 of 66 ms against the other's 16.
- In both third runs, one server lost over half of its time. With the new build, it and the silent server had 46% of the slowest requests, so it was probably one of two copies left. The servers' roles differ between runs, so these runs cannot show that the build had no part in that. The next section tests it.
- The preload's gain is the generator's ([its bug](../bugs/preload-ends-with-long-tail.md)).

## A starved survivor, emulated

`benchmarks/run-tunneled` ran `workloads/small-machines-silent.toml` on a 32-core VM, with `STEAL_PERCENTS=2,1,3,2,1,4,1,50,3,2,1,4,2,3,1,2,3,1`. So one cellmate of the silent server lost half of its time. The builds alternated.

| ms | fbce5825 | new |
|---|---|---|
| affected read p99 | 151, 144, 157 | 140, 136, 141 |
| affected write p99 | 389, 340, 442 | 228, 227, 228 |
| longest native stall | 693, 584, 678 | 316, 279, 308 |
| read p99 of all requests | 96, 101, 103 | 94, 91, 93 |

The medians are 0.93, 0.59, 0.45 and 0.92 times those of fbce5825. This shows no regression in that case. The real host's stalls may be longer than the emulated 15 ms.

## What stands in the way

With two copies left, every request needs both, and waits out each stall of either host ([the calculated floor](../designs/two-copies.md)). Only a lease would avoid that, and it would depend on clocks. The servers were half idle.
A move is bound by its destination's core ([the measurement](../designs/background-budget.md)).

## Where the time goes

These are the tables of the second new run, the quietest. [450 servers](full-size.md#the-tables) explains their columns.

| phase | of | start | 50% ended | 90% ended | last ended | long tail | limit | balanced | the last one |
|---|---|---|---|---|---|---|---|---|---|
| start | 18 servers | 0.0 | 0.8 | 0.85 | 0.88 | 0.025 | - | 0.26 | n8 (speed 1.10, busy 29%, steal 4.5%); the last server was launched at 0.4 s |
| create buckets | 2 shards | 1.1 | 0.43 | 2.1 | 2.1 | - | - | 0.78 | generator1 (speed 1.16, busy 3.0%, steal 0.0%) |
| preload | 2 shards | 1.5 | 66.4 | 68.6 | 68.6 | - | 2.2 | 36.9 | generator1 (speed 1.16, busy 41%, steal 4.4%) with 1.00 times the median's objects, most in thumbnails; the busiest server was n8 (speed 1.10, busy 81%, steal 13%) |
| warm-up | 2 shards | 70.3 | 40.0 | 40.0 | 40.0 | - | 40.0 | 14.1 | generator0 (speed 1.16, busy 25%, steal 0.3%) |
| load | 2 shards | 110.3 | 100.0 | 100.0 | 100.0 | - | 100.0 | 42.2 | generator1 (speed 1.16, busy 36%, steal 9.2%) |
| 1% of buckets move | 5 moves | 117.0 | 32.7 | 64.7 | 64.7 | - | 0.054 | - | clips-344 with 2850 preloaded objects started at 64.0 s and took 0.7 s (median 0.7 s), from n17 (speed 0.98, busy 53%, steal 7.7%) to n11 (speed 0.90, busy 63%, steal 8.0%) |
| servers drained | 67 moves | 123.7 | 12.4 | 22.1 | 23.8 | 1.7 | 0.054 | - | clips-72 with 2850 preloaded objects started at 23.0 s and took 0.9 s (median 1.3 s), from n2 (speed 0.98, busy 60%, steal 8.6%, servers drained) to n5 (speed 1.05, busy 53%, steal 3.9%) |
| the cluster's own moves | 22 moves | 127.0 | 27.4 | 39.1 | 61.4 | 22.2 | 0.054 | - | clips-4 with 2850 preloaded objects started at 60.9 s and took 0.5 s (median 0.8 s), from n4 (speed 1.05, busy 49%, steal 1.0%) to n16 (speed 0.97, busy 47%, steal 4.0%) |
| thumbnails move | 4 moves | 140.3 | 3.6 | 6.9 | 6.9 | - | 0.14 | - | thumbnails with 45281 preloaded objects started at 0.0 s and took 6.9 s (median 3.5 s), from n11 (speed 0.90, busy 76%, steal 16%) to n14 (speed 1.07, busy 52%, steal 0.3%) |
| hottest bucket moves | 3 moves | 150.3 | 1.0 | 1.1 | 1.1 | - | 0.044 | - | clips-0 with 87 preloaded objects started at 0.0 s and took 1.1 s (median 1.0 s), from n8 (speed 1.10, busy 70%, steal 10%) to n17 (speed 0.98, busy 64%, steal 1.0%) |
| events after the load | 2 shards | 210.3 | 0.12 | 0.14 | 0.14 | - | - | 0.066 | generator1 (speed 1.16, busy 53%, steal 12%) |
| convergence | 2 shards | 210.4 | 0.85 | 0.87 | 0.87 | - | - | 0.35 | generator0 (speed 1.16, busy 30%, steal 0.6%) |
| read-back | 2 shards | 211.8 | 16.6 | 18.0 | 18.0 | - | 0.22 | 8.2 | generator1 (speed 1.16, busy 68%, steal 4.6%) with 1.00 times the median's objects, most in thumbnails; the busiest server was n17 (speed 0.98, busy 69%, steal 8.7%) |
| history check | 2 shards | 229.8 | 2.6 | 6.8 | 6.8 | - | - | 0.35 | generator0 (speed 1.16, busy 15%, steal 2.2%) |
| two copies down | 1 shards | 229.8 | 4.7 | 4.7 | 4.7 | - | - | 0.27 | generator0 (speed 1.16, busy 3.9%, steal 2.7%) |
| whole run |  |  |  |  | 236.6 |  | 142.4 | 102.9 |  |

| phase | machines | process | its system calls | interrupts | other processes | steal | waiting for the disk | idle | busiest machine | a task waits for a core | disk busy | packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| preload | servers | 24% | 8.5% | 3.7% | 17% | 7.7% | 1.9% | 37% | 81% | 40% | 14% | 2030 | 36.5 |
| preload | generators | 18% | 11% | 2.3% | 5.6% | 2.2% | 0.0% | 61% | 41% | 13% | 0.0% | 5176 | 62.5 |
| load | servers | 13% | 5.3% | 4.8% | 19% | 1.7% | 1.1% | 55% | 57% | 35% | 4.8% | 2674 | 5.7 |
| load | generators | 12% | 7.1% | 3.7% | 11% | 5.1% | 0.0% | 61% | 36% | 18% | 0.0% | 11882 | 19.9 |
| thumbnails move | servers | 18% | 7.1% | 5.4% | 22% | 3.3% | 1.2% | 43% | 76% | 42% | 8.1% | 3072 | 14.5 |
| read-back | servers | 21% | 8.1% | 4.5% | 13% | 5.1% | 0.4% | 49% | 69% | 31% | 5.3% | 2127 | 29.2 |
| read-back | generators | 31% | 7.4% | 3.2% | 22% | 3.6% | 0.0% | 32% | 68% | 43% | 0.0% | 11791 | 232.5 |
