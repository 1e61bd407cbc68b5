# The main job on 450 servers

## Questions

Each was written down before its run.

1. Do the held acknowledgements, the hedge budget and the new pacer work through real tunnels and under a host's steal, and does the one-command job still complete? One machine has neither, and the
   full-size run cannot be repeated. 18 servers and two generators are the smallest cluster on which all events of the job fit.
2. Does anything that is flat from 18 to 270 servers break at 900, and where does the time go there? Only 900 servers and 100 generators can answer that.
3. The provider refused a cluster of more than 500 machines. So question 2 is asked of the largest cluster that it allows: 450 servers and 50 generators, at half of the job's size and the same load per server.

## Answers

**1.** The job completed on 18 servers at `d4551728`, and the first shard had a p99 of 23 / 43 ms, or 38 / 80 ms beside the silent server, with no failure. The run did not count: the placer had moved the copy
whose source was to be killed onto the silent server, so there was no kill. I released the machines before I noticed that the generators' files had not been collected, so only that shard's log is known.

**2 and 3.** No promise broke on 450 servers, and the run took 770 s against a limit of 483 s, of which 480 s are fixed by the workload. The requests are far from their limit: the median read and write took
5.9 and 12.8 ms, against two and four round trips of 2 to 3 ms, but the p99 was 52 / 92 ms. [Scale](../../docs/reference/scale.md#450-servers) has the events. This is one run, at half of the full size.
The two clusters used 233 core-hours.

The p99 fell from the 131 / 239 ms of [270 servers](time-table.md), but the servers' steal also fell, from 17% to 4%. So the run does not show how much the changes gained. The counts do not depend on the hosts as much:

| | 270 servers | 450 servers |
|---|---|---|
| packets per operation | 11.9 | 9.7 |
| requests per operation | 1.16 | 1.08 |
| forwarded reads per operation | 0.24 | 0.18 |
| distinct peers that the median server calls in a second | 103 | 76 |
| `cluster init`, s | 65 | 15 |

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The machines' own tail | Right after the job, a bare server ran on the same machines at the same rate, for 16 s in each mode. The median generator's read p99 was about 29 ms (27 to 39) with a confirmation by a fixed peer in batches of 2 ms, and about 9 ms without one. The median generator of the job had 36 ms. So 25 ms needs quieter hosts or a cheaper confirmation, such as a lease, which would depend on clocks. |
| Packets | During the load, reelstore took 19% of the servers' time, and interrupts and other processes, mostly the tunnel, 33%. A task waited for the core 46% of the time, although that was idle for 43%. |
| A partition with two copies left | It waits for the slower one. Beside the silent server the write p99 was 334 ms, against 132 ms for the other buckets in the same minute. |
| Clients on a starved machine | Generator 41 lost about 60% of its time to its host. Its packets rose from 8,600 to 46,000 a second, its tunnel dropped 39,399, and 47,725 operations failed in about 25 s. Generator 0 did the same in the warm-up, with 37,490 drops. No other generator had a failure or more than 788 drops. |
| The end of the preload | The first shard had stored 99.6% of its objects after 60 s, and then 20 to 50 a second, with refusals for overload. The last shard ended after 180 s. I suspected the hottest buckets. A later emulation points to [the generator](../designs/load-generator.md#the-tail-of-the-preload), whose pipelines stayed with slow servers. |
| Moves under load | The slowest partition of the thumbnails took 34 s for 187,500 objects, against a limit of 0.64 s. Its two servers were 70 and 74% busy, and lost another 11 and 15% to their hosts. [The destination's core](../designs/background-budget.md#what-stands-in-the-way) bounds such a move. |

When the first shard's log showed the failures of the warm-up, I took them for a collapse of the whole cluster. The other 49 logs showed none at that time.

## The tables

`benchmarks/run-distributed report` printed them. The rows of rare peer calls and the servers' warnings are omitted.

### Machines

Each figure is the lowest / median / highest machine's. Speeds are probed on one core at the start.

| machines | count | cores | sorts/s | encrypted transfer, MB/s | disk writes, MB/s | peak memory of the process, MB |
|---|---|---|---|---|---|---|
| servers | 450 | 1 | 480 / 707 / 929 | 570 / 893 / 1349 | 140 / 294 / 2169 | 282 / 524 / 727 |
| generators | 50 | 4 | 514 / 709 / 983 | 641 / 861 / 1359 | 201 / 302 / 1433 | 7606 / 7985 / 8012 |

The largest server, n108, peaked at 459 MB above the default cache size of 268 MB.

### Phases

Times are in seconds. A phase's start counts from the first server's launch, and its ends from its start.
The limit is the least time by the probes. A byte costs half a transfer where it is sent and half where it is received.
A preloaded byte is received three times, sent twice and written three times, and a byte that is read back is sent once, all spread evenly over the servers.
A move needs one disk to write its largest partition, and one core to receive it. The workload fixes the warm-up and the load. The other phases have no limit
above a few round trips. The balanced time is the servers' measured busy time, spread evenly: no change of coordination alone gets below it.

| phase | of | start | 50% ended | 90% ended | last ended | long tail | limit | balanced | the last one |
|---|---|---|---|---|---|---|---|---|---|
| start | 450 servers | 0.0 | 10.4 | 14.0 | 15.2 | 1.1 | - | 0.66 | n94 (speed 0.97, busy 3.3%, steal 0.5%); the last server was launched at 2.0 s |
| create buckets | 50 shards | 16.4 | 12.3 | 14.8 | 19.0 | 4.2 | - | 3.1 | generator5 (speed 0.97, busy 1.2%, steal 0.1%) |
| early splits | 50 shards | 19.2 | 14.6 | 15.3 | 18.4 | 3.2 | - | 4.1 | generator29 (speed 1.04, busy 3.4%, steal 0.6%) |
| preload | 50 shards | 33.4 | 148.2 | 174.2 | 180.5 | 6.3 | 2.8 | 51.4 | generator31 (speed 1.02, busy 0.6%, steal 0.0%) with 1.00 times the median's objects, most in clips-2; the busiest server was n29 (speed 0.86, busy 26%, steal 0.9%) |
| warm-up | 50 shards | 216.1 | 180.0 | 180.0 | 180.0 | 2e-08 | 180.0 | 82.5 | generator0 (speed 1.16, busy 26%, steal 33%) |
| the cluster's own moves | 182 moves | 393.7 | 130.3 | 195.2 | 305.8 | 110.6 | 0.64 | - | clips-2 with 0 preloaded objects started at 301.3 s and took 4.4 s (median 1.9 s), from n172 (speed 0.87, busy 60%, steal 3.8%) to n373 (speed 1.30, busy 64%, steal 11%) |
| load | 50 shards | 396.1 | 300.0 | 300.1 | 300.3 | 0.27 | 300.0 | 155.4 | generator7 (speed 0.99, busy 33%, steal 16%) |
| 1% of buckets move | 102 moves | 416.2 | 122.0 | 217.6 | 239.4 | 21.8 | 0.065 | - | clips-7627 with 2850 preloaded objects started at 237.6 s and took 1.8 s (median 1.6 s), from n303 (speed 1.19, busy 70%, steal 15%) to n150 (speed 0.98, busy 67%, steal 8.4%) |
| servers drained | 339 moves | 437.3 | 24.9 | 40.8 | 48.1 | 7.3 | 0.065 | - | clips-1469 with 2850 preloaded objects started at 45.9 s and took 2.2 s (median 1.9 s), from n312 (speed 1.28, busy 30%, steal 0.0%, servers drained) to n147 (speed 0.94, busy 76%, steal 21%) |
| thumbnails move | 10 moves | 486.2 | 25.0 | 30.4 | 34.2 | 3.8 | 0.64 | - | thumbnails with 187500 preloaded objects started at 0.0 s and took 34.2 s (median 25.0 s), from n344 (speed 0.99, busy 70%, steal 11%) to n59 (speed 0.93, busy 74%, steal 15%) |
| hottest bucket moves | 36 moves | 516.2 | 0.65 | 8.2 | 13.3 | 5.1 | 0.0044 | - | clips-0 with 0 preloaded objects started at 0.0 s and took 13.3 s (median 0.7 s), from n59 (speed 0.93, busy 74%, steal 13%) to n62 (speed 1.16, busy 76%, steal 14%) |
| events after the load | 50 shards | 696.1 | 0.3 | 0.45 | 0.64 | 0.19 | - | 0.39 | generator7 (speed 0.99, busy 34%, steal 7.4%) |
| convergence | 50 shards | 696.4 | 1.5 | 2.0 | 3.2 | 1.2 | - | 0.94 | generator45 (speed 1.17, busy 51%, steal 1.1%) |
| read-back | 50 shards | 701.8 | 31.0 | 54.8 | 57.8 | 2.9 | 0.25 | 18.0 | generator1 (speed 1.16, busy 43%, steal 42%) with 1.00 times the median's objects, most in clips-0; the busiest server was n332 (speed 1.03, busy 69%, steal 6.1%) |
| history check | 50 shards | 725.1 | 11.5 | 36.2 | 44.5 | 8.2 | - | 9.0 | generator0 (speed 1.16, busy 24%, steal 0.2%) |
| two copies down | 1 shards | 759.8 | 5.8 | 5.8 | 5.8 | - | - | 0.82 | generator0 (speed 1.16, busy 2.6%, steal 0.2%) |
| whole run |  |  |  |  | 769.6 |  | 483.1 | 313.1 |  |

### Time of the machines

The shares of the cores' time until 90% of a phase had ended. The process is the server or the generator. Its system calls and the interrupts
are mostly sending and receiving; other processes include a network's tunnel. Steal is the time that the host gave to others, and an idle core waits for the network.
The last two shares are of wall-clock time, and overlap the others. Rates are for one machine, in both directions.

| phase | machines | process | its system calls | interrupts | other processes | steal | waiting for the disk | idle | busiest machine | a task waits for a core | disk busy | packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| start | servers | 1.1% | 0.7% | 0.3% | 2.3% | 0.8% | 0.2% | 95% | 55% | 3.5% | 0.7% | 92 | 0.1 |
| start | generators | 0.0% | 0.0% | 0.0% | 1.7% | 0.1% | 0.0% | 98% | 17% | 0.4% | 0.1% | 10 | 0.0 |
| create buckets | servers | 4.4% | 3.6% | 1.3% | 4.1% | 2.4% | 0.6% | 84% | 76% | 12% | 1.2% | 383 | 0.6 |
| create buckets | generators | 0.3% | 0.3% | 0.1% | 0.4% | 0.3% | 0.0% | 99% | 1.9% | 0.3% | 0.1% | 87 | 0.1 |
| early splits | servers | 5.2% | 4.1% | 1.6% | 5.0% | 2.8% | 0.7% | 81% | 77% | 14% | 1.7% | 451 | 2.2 |
| early splits | generators | 1.2% | 1.1% | 0.2% | 0.6% | 0.4% | 0.0% | 97% | 7.0% | 1.1% | 0.1% | 280 | 2.7 |
| preload | servers | 10% | 6.6% | 2.6% | 11% | 5.1% | 1.4% | 64% | 75% | 26% | 8.1% | 931 | 13.7 |
| preload | generators | 9.1% | 7.0% | 1.2% | 3.0% | 3.2% | 0.0% | 76% | 28% | 7.7% | 0.0% | 2218 | 24.1 |
| warm-up | servers | 11% | 5.0% | 6.3% | 23% | 4.0% | 0.9% | 49% | 65% | 41% | 5.1% | 2389 | 3.1 |
| warm-up | generators | 10% | 6.1% | 3.4% | 8.1% | 5.7% | 0.0% | 67% | 36% | 15% | 0.0% | 7096 | 14.5 |
| the cluster's own moves | servers | 13% | 5.6% | 7.2% | 26% | 4.3% | 0.9% | 43% | 69% | 46% | 6.0% | 2870 | 3.8 |
| load | servers | 13% | 5.6% | 7.2% | 26% | 4.3% | 0.9% | 43% | 69% | 46% | 5.9% | 2869 | 3.7 |
| load | generators | 12% | 6.6% | 4.0% | 10% | 5.9% | 0.0% | 62% | 41% | 17% | 0.1% | 8759 | 18.3 |
| 1% of buckets move | servers | 13% | 5.6% | 7.2% | 26% | 4.3% | 0.9% | 43% | 69% | 46% | 6.0% | 2874 | 3.8 |
| servers drained | servers | 13% | 5.7% | 7.2% | 27% | 4.3% | 1.0% | 42% | 74% | 47% | 6.2% | 2883 | 4.3 |
| thumbnails move | servers | 13% | 5.7% | 7.2% | 26% | 5.0% | 1.0% | 42% | 75% | 47% | 6.3% | 2881 | 3.9 |
| hottest bucket moves | servers | 13% | 5.9% | 7.3% | 27% | 5.2% | 1.0% | 41% | 77% | 48% | 6.6% | 2921 | 4.6 |
| convergence | servers | 14% | 6.4% | 3.9% | 14% | 4.4% | 0.4% | 57% | 75% | 26% | 2.3% | 856 | 8.2 |
| convergence | generators | 9.5% | 3.9% | 2.7% | 10% | 1.9% | 0.0% | 72% | 67% | 17% | 0.0% | 6326 | 73.2 |
| read-back | servers | 8.1% | 4.8% | 4.6% | 14% | 4.6% | 0.3% | 63% | 65% | 26% | 3.8% | 1200 | 10.5 |
| read-back | generators | 14% | 3.7% | 2.8% | 14% | 2.5% | 0.0% | 63% | 47% | 22% | 0.1% | 5679 | 80.2 |
| history check | servers | 5.0% | 2.4% | 3.4% | 11% | 3.2% | 0.3% | 75% | 68% | 18% | 1.9% | 613 | 3.0 |
| history check | generators | 9.2% | 1.8% | 1.5% | 3.9% | 2.2% | 0.0% | 81% | 31% | 7.2% | 0.1% | 2089 | 19.5 |
| two copies down | servers | 2.7% | 1.2% | 2.5% | 7.8% | 2.9% | 0.3% | 83% | 71% | 11% | 1.2% | 121 | 0.6 |
| two copies down | generators | 3.4% | 0.7% | 0.8% | 0.6% | 2.0% | 0.0% | 92% | 43% | 1.6% | 0.1% | 9 | 0.0 |

### Requests

Latencies are of reads / writes, in ms. The servers' interfaces counted 9.7 packets per operation.

| requests | share of all | median | p99 | share of the slowest 1% | failures |
|---|---|---|---|---|---|
| all | 100% | 5.9 / 12.8 | 52.2 / 92.2 | 100% | 47725 |
| app servers | 70% | 5.3 / 12.0 | 46.3 / 87.0 | 59% | 33351 |
| phones | 20% | 6.8 / 15.0 | 57.9 / 102.4 | 24% | 10267 |
| S3 clients | 10% | 8.6 / 15.9 | 70.1 / 99.8 | 17% | 4107 |
| affected: 1% of buckets move | 0.0% | 6.4 / 13.3 | 59.6 / 129.0 | 0.0% | 2 |
| affected: servers drained | 0.0% | 7.4 / 16.9 | 118.8 / infinite | 0.1% | 156 |
| affected: thumbnails move | 0.1% | 8.3 / 18.2 | 97.3 / 108.5 | 0.2% | 90 |
| affected: backfill source killed | 0.1% | 9.2 / 21.6 | 88.6 / 236.5 | 0.3% | 0 |
| affected: busiest server silent | 0.3% | 12.9 / 23.2 | 117.2 / 333.8 | 1.6% | 0 |
| affected: hottest bucket moves | 0.1% | 8.9 / 20.0 | 169.0 / 208.9 | 0.5% | 0 |
| during a split | 0.1% | 8.8 / 19.2 | 155.6 / 109.6 | 0.2% | 59 |

### What requests wait for

The servers' counters of time during the load. They overlap: a request's duration includes its calls to peers.

| counter | events per operation | mean, ms | ms per operation |
|---|---|---|---|
| `admission_delay{class="background"}` | 0.054 | 0.52 | 0.028 |
| `admission_delay{class="continuation"}` | 0.255 | 0.13 | 0.034 |
| `admission_delay{class="new"}` | 0.929 | 0.20 | 0.181 |
| `admission_delay{class="peer"}` | 1.264 | 0.09 | 0.119 |
| `peer_call{method="10"}` | 0.082 | 6.70 | 0.551 |
| `peer_call{method="2"}` | 0.093 | 7.10 | 0.659 |
| `peer_call{method="64"}` | 0.970 | 2.82 | 2.738 |
| `peer_call{method="70"}` | 0.126 | 6.79 | 0.855 |
| `request_duration{kind="other",protocol="forwarded"}` | 0.012 | 3.85 | 0.046 |
| `request_duration{kind="other",protocol="native"}` | 0.062 | 3.35 | 0.208 |
| `request_duration{kind="read",protocol="forwarded"}` | 0.176 | 3.39 | 0.596 |
| `request_duration{kind="read",protocol="native"}` | 0.871 | 3.60 | 3.136 |
| `request_duration{kind="read",protocol="s3"}` | 0.094 | 7.32 | 0.688 |
| `request_duration{kind="write",protocol="forwarded"}` | 0.011 | 4.97 | 0.057 |
| `request_duration{kind="write",protocol="native"}` | 0.055 | 4.90 | 0.269 |
| `request_duration{kind="write",protocol="s3"}` | 0.006 | 15.83 | 0.095 |
| `request_stage{stage="client_receive"}` | 0.988 | 1.05 | 1.036 |
| `request_stage{stage="client_send"}` | 0.987 | 0.15 | 0.146 |
| `request_stage{stage="fsync"}` | 0.238 | 1.53 | 0.362 |
| `request_stage{stage="peer_dial"}` | 0.000 | 181.91 | 0.009 |
| `request_stage{stage="peer_receive"}` | 1.506 | 1.30 | 1.952 |
| `request_stage{stage="peer_round"}` | 1.394 | 3.91 | 5.447 |
| `request_stage{stage="peer_send"}` | 2.736 | 0.18 | 0.490 |
| `storage_sync` | 0.238 | 1.53 | 0.362 |

### Servers of the slowest 1%

A request counts for the copies that clients prefer for its partition, and is slow if it exceeds its shard's p99.
The worst tenth of the servers had 32% of the slow requests, and 12% of all.

| server | share of the slow requests | share of all | slow among its own |
|---|---|---|---|
| n319 (speed 0.94, busy 35%, steal 7.9%, busiest server silent) | 1.8% | 0.5% | 3.6% |
| n321 (speed 0.70, busy 55%, steal 2.8%) | 1.6% | 0.5% | 3.4% |
| n116 (speed 0.76, busy 40%, steal 47%) | 1.5% | 0.3% | 5.8% |
| n32 (speed 0.95, busy 66%, steal 8.1%) | 1.5% | 0.4% | 4.4% |
| n12 (speed 1.01, busy 64%, steal 5.5%) | 1.3% | 0.2% | 7.1% |
| n398 (speed 0.93, busy 39%, steal 13%) | 1.2% | 0.3% | 4.7% |
| n397 (speed 0.88, busy 61%, steal 6.7%) | 1.2% | 0.3% | 3.9% |
| n399 (speed 0.96, busy 47%, steal 12%) | 1.2% | 0.3% | 5.0% |

### What makes a server slow

The servers without a fault or a drain, in fifths by one property. A cell has the fifth's median of it, and the slow among its requests.

| property | lowest fifth | second | third | fourth | highest fifth |
|---|---|---|---|---|---|
| speed against the median | 86%: 1.3% | 94%: 1.3% | 100%: 1.0% | 107%: 0.9% | 116%: 0.9% |
| steal | 0.7%: 0.7% | 1.3%: 0.8% | 2.5%: 0.9% | 4.3%: 1.2% | 8.6%: 1.8% |
| busy | 44%: 1.0% | 48%: 0.9% | 52%: 0.8% | 56%: 1.1% | 62%: 1.5% |
| requests against the mean | 72%: 1.1% | 88%: 1.0% | 97%: 1.0% | 108%: 1.0% | 130%: 1.3% |

### Generators

The shards with the highest read p99, and the median one. The send lag is part of every latency.

| generator | read p99, ms | send lag p99, ms | garbage collections |
|---|---|---|---|
| generator41 (speed 1.05, busy 29%, steal 11%) | infinite | infinite | 0 |
| generator2 (speed 1.13, busy 31%, steal 19%) | 206.8 | 17.9 | 0 |
| generator1 (speed 1.16, busy 35%, steal 17%) | 97.3 | 5.2 | 0 |
| generator7 (speed 0.99, busy 33%, steal 16%) | 87.0 | 8.4 | 0 |
| generator12 (speed 1.03, busy 31%, steal 3.9%) | 35.8 | 1.6 | 0 |

