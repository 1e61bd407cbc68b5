# Where the main job's time goes

**Question.** Is the tail on 270 one-core servers that of [18 and 54](tail-latency.md), and does anything break above 256 machines, where first contact between two of them can take seconds?
Processes on one machine show flat message counts, but neither those delays nor the hosts' stalls. 270 servers are the smallest size for which the tail has a requirement.

**Answer.** The tail is not flat: all requests had a p99 of 131 / 239 ms, against 82 / 148 ms on 54 servers with similar steal. `3f307f1` had 64 / 170 ms on 270 other machines, whose steal is unknown,
so this run shows no gain over it, and cannot rule out a loss. Every promise held. [Scale](../../docs/reference/scale.md#setup) has the method.
This is 30% of the full size. [A later run](full-size.md) had 450 servers.

## The run and its events

One run of `15e82269` with `--scale 0.3 --warmup 70s --duration 120s` and 30 four-core generators: 18 million objects, 24,000 clients and 79,500 operations a second.
**`bench` does not count it:** the generators' send lag had a p99 of 10.3 ms, and the limit is 10 ms. The preload used `--split-early`, and the thumbnails had 81 partitions.

![Latency, throughput and events on 270 servers](main-job-270.svg)

| event | duration | affected read / write p99 | unaffected | affected success | longest stall of a native client |
|---|---|---|---|---|---|
| whole run, all requests | 120 s | 131 / 239 ms | | 99.999% | 2.4 s |
| 61 buckets move | 96 s | 106 / 195 ms | 128 / 239 ms | 100% | 370 ms |
| three servers drained | 74 s | 143 / 287 ms | 131 / 247 ms | 100% | 364 ms |
| 900,000 thumbnails move | 11.8 s | 162 / 340 ms | 146 / 297 ms | 100% | 407 ms |
| backfill source killed at 51% | 5.7 s | 281 / 696 ms | 139 / 283 ms | 100% | 1.1 s |
| busiest server silent | 24 s | 197 / 506 ms | 136 / 259 ms | 100% | 1.1 s |
| hottest bucket moves | 11.4 s | 217 / 251 ms | 130 / 246 ms | 100% | 739 ms |
| a split by the policy | | 428 / 358 ms | | 99.997% | 1.5 s, of any client |

18,698,275 written keys read back, and the copies matched within 2.9 s. 19,269 writes of stale clients reached outgoing copies after backfill, and were redirected.

## What stands in the way

| | 54 servers | 270 servers |
|---|---|---|
| reelstore, with its system calls | 20% | 22% |
| interrupts and other processes: the tunnel, the sampler and the fault injector | 30% | 36% |
| steal | 14% | 17% |
| idle | 35% | 25% |
| packets per operation | 11.2 | 11.9 |
| distinct peers that the median server calls in a second | 44 | 103 |
| forwarded reads per operation | 0.19 | 0.24 |
| mean round trip of a batch of version queries | 5.2 ms | 11.1 ms |
| median read / write | 10.3 / 21.5 ms | 12.5 / 26.2 ms |

The servers were busy, mostly with packets, so each needs less to do. The least latency is two round trips for a read and four for a write: 4 and 8 ms, which [quiet hosts](tail-latency.md) reach at the median.
A bare server had a read p99 of 13 ms on 360 such machines on another day; it was not run on these. The slowest requests follow the hosts: the tenth of the servers with the most slow requests had 45% of them,
and the fifth with the most steal had five times the share of the fifth with the least. I expected cells to keep the distinct peers flat, as they did on one machine at a twelfth of this load per server.

Next to try, by the counts above and unmeasured: send phones and S3 clients to a source, so that no read is forwarded to a random peer; hedge less when most peers are slow (1.16 requests per operation);
and take the fault injector, a client on every server, off the servers.

## Other findings

| Finding | Evidence |
|---|---|
| `cluster init` took about 65 s, although every node was ready after 8 s. | A second `init` also waited for a join. One lost call would explain it, because its timeout is a minute; that is unproven. |
| One cell decided the end of the preload. | Some shards were done after about 160 s. Twenty others then wrote 20 to 120 objects a second each, while two cellmates refused 4,100 requests a second and the placer moved their buckets under a write limit. |
| The policy split the thumbnails into 81 partitions under the preload. | That shortens their move, and so flatters its 11.8 s. |
| A third of the servers were called slow at some time. | 306 changes of state on 90 servers. |

The cluster used 94 core-hours.

## The tables

`benchmarks/run-distributed report` printed them. The preload also carried a few diagnostic commands.

### Machines

Each figure is the lowest / median / highest machine's. Speeds are probed on one core at the start.

| machines | count | cores | sorts/s | encrypted transfer, MB/s | disk writes, MB/s | peak memory of the process, MB |
|---|---|---|---|---|---|---|
| servers | 270 | 1 | 591 / 746 / 971 | 505 / 805 / 1194 | 160 / 301 / 1555 | 338 / 501 / 698 |
| generators | 30 | 4 | 586 / 757 / 959 | 606 / 755 / 1177 | 210 / 301 / 958 | 5860 / 7992 / 8008 |

### Phases

Times are in seconds. A phase's start counts from the first server's launch, and its ends from its start.
The limit is the least time by the probes. A byte costs half a transfer where it is sent and half where it is received.
A preloaded byte is received three times, sent twice and written three times, and a byte that is read back is sent once, all spread evenly over the servers.
A move needs one disk to write its largest partition, and one core to receive it. The workload fixes the warm-up and the load. The other phases have no limit
above a few round trips. The balanced time is the servers' measured busy time, spread evenly: no change of coordination alone gets below it.

| phase | of | start | 50% ended | 90% ended | last ended | long tail | limit | balanced | the last one |
|---|---|---|---|---|---|---|---|---|---|
| start | 270 servers | 0.0 | 5.6 | 7.6 | 8.3 | 0.69 | - | 0.68 | n95 (speed 1.10, busy 4.2%, steal 1.3%); the last server was launched at 0.9 s |
| create buckets | 30 shards | 7.5 | 29.2 | 55.9 | 57.2 | 1.3 | - | 5.1 | generator0 (speed 0.92, busy 2.9%, steal 0.8%) |
| early splits | 30 shards | 9.5 | 56.8 | 57.0 | 57.3 | 0.39 | - | 5.2 | generator5 (speed 1.14, busy 0.3%, steal 0.0%) |
| preload | 30 shards | 66.2 | 238.7 | 252.4 | 252.7 | 0.28 | 3.4 | 77.4 | generator14 (speed 1.15, busy 18%, steal 4.8%) with 1.00 times the median's objects, most in clips-1; the busiest server was n43 (speed 1.21, busy 75%, steal 23%) |
| warm-up | 30 shards | 320.4 | 70.0 | 70.0 | 70.0 | 3e-08 | 70.0 | 35.9 | generator0 (speed 0.92, busy 32%, steal 8.4%) |
| the cluster's own moves | 201 moves | 389.5 | 54.6 | 102.6 | 123.4 | 20.8 | 0.063 | - | clips-259 with 2850 preloaded objects started at 121.2 s and took 2.1 s (median 2.9 s), from n89 (speed 0.90, busy 50%, steal 37%) to n191 (speed 0.92, busy 54%, steal 44%) |
| load | 30 shards | 390.4 | 120.1 | 120.2 | 120.8 | 0.52 | 120.0 | 69.8 | generator28 (speed 0.99, busy 33%, steal 8.0%) |
| 1% of buckets move | 63 moves | 398.4 | 49.3 | 88.2 | 96.4 | 8.2 | 0.063 | - | clips-4616 with 2850 preloaded objects started at 94.4 s and took 2.0 s (median 2.1 s), from n46 (speed 1.02, busy 73%, steal 23%) to n169 (speed 1.02, busy 65%, steal 4.8%) |
| servers drained | 184 moves | 407.1 | 31.0 | 59.4 | 73.0 | 13.7 | 0.063 | - | clips-5996 with 2850 preloaded objects started at 68.5 s and took 4.5 s (median 2.8 s), from n237 (speed 1.22, busy 59%, steal 2.1%, servers drained) to n156 (speed 1.23, busy 34%, steal 64%) |
| thumbnails move | 81 moves | 426.5 | 3.2 | 6.3 | 11.8 | 5.5 | 0.11 | - | thumbnails with 30825 preloaded objects started at 0.0 s and took 11.8 s (median 3.2 s), from n153 (speed 1.01, busy 32%, steal 56%) to n126 (speed 0.87, busy 43%, steal 55%) |
| hottest bucket moves | 19 moves | 438.4 | 1.2 | 10.7 | 11.4 | 0.73 | 0.0086 | - | clips-0 with 0 preloaded objects started at 0.0 s and took 11.4 s (median 1.2 s), from n130 (speed 0.99, busy 67%, steal 21%) to n22 (speed 0.99, busy 71%, steal 24%) |
| events after the load | 30 shards | 510.4 | 0.47 | 0.72 | 1.1 | 0.36 | - | 0.62 | generator28 (speed 0.99, busy 13%, steal 6.3%) |
| convergence | 30 shards | 510.7 | 1.8 | 2.4 | 2.9 | 0.52 | - | 0.93 | generator16 (speed 1.06, busy 15%, steal 0.3%) |
| read-back | 30 shards | 517.2 | 47.3 | 61.4 | 66.0 | 4.6 | 0.27 | 17.4 | generator23 (speed 0.98, busy 21%, steal 16%) with 1.00 times the median's objects, most in clips-2; the busiest server was n34 (speed 1.03, busy 29%, steal 23%) |
| history check | 30 shards | 540.1 | 27.7 | 42.3 | 53.9 | 11.5 | - | 8.4 | generator0 (speed 0.92, busy 20%, steal 8.5%) |
| two copies down | 1 shards | 583.4 | 6.1 | 6.1 | 6.1 | - | - | 0.67 | generator0 (speed 0.92, busy 4.4%, steal 8.5%) |
| whole run |  |  |  |  | 594.0 |  | 193.7 | 208.7 |  |

### Time of the machines

The shares of the cores' time until 90% of a phase had ended. The process is the server or the generator. Its system calls and the interrupts
are mostly sending and receiving; other processes include a network's tunnel. Steal is the time that the host gave to others, and an idle core waits for the network.
The last two shares are of wall-clock time, and overlap the others. Rates are for one machine, in both directions.

| phase | machines | process | its system calls | interrupts | other processes | steal | waiting for the disk | idle | busiest machine | a task waits for a core | disk busy | packets/s | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| create buckets | servers | 3.0% | 1.8% | 1.2% | 3.0% | 7.1% | 0.5% | 83% | 76% | 10% | 1.4% | 301 | 0.7 |
| create buckets | generators | 0.1% | 0.1% | 0.1% | 0.3% | 0.9% | 0.0% | 99% | 2.9% | 0.3% | 0.0% | 40 | 0.0 |
| preload | servers | 11% | 5.8% | 2.8% | 11% | 11% | 1.6% | 57% | 75% | 29% | 10% | 947 | 11.4 |
| preload | generators | 7.9% | 6.1% | 1.3% | 3.1% | 12% | 0.0% | 69% | 23% | 9.1% | 0.1% | 1814 | 16.7 |
| warm-up | servers | 14% | 6.0% | 6.2% | 25% | 18% | 0.8% | 30% | 67% | 53% | 10% | 2959 | 4.1 |
| warm-up | generators | 10% | 6.7% | 3.3% | 8.6% | 26% | 0.0% | 45% | 34% | 25% | 0.1% | 8172 | 15.5 |
| load | servers | 15% | 6.8% | 6.9% | 29% | 17% | 0.9% | 25% | 70% | 58% | 10% | 3499 | 4.6 |
| load | generators | 12% | 6.7% | 3.9% | 11% | 15% | 0.0% | 52% | 37% | 22% | 0.0% | 9837 | 19.5 |
| thumbnails move | servers | 17% | 7.5% | 7.0% | 29% | 19% | 0.9% | 20% | 76% | 61% | 12% | 3589 | 6.4 |
| hottest bucket moves | servers | 16% | 6.9% | 7.0% | 29% | 18% | 0.9% | 23% | 73% | 59% | 11% | 3567 | 5.4 |
| convergence | servers | 14% | 5.6% | 3.3% | 12% | 11% | 0.6% | 53% | 75% | 28% | 3.4% | 790 | 6.9 |
| convergence | generators | 11% | 2.4% | 2.1% | 7.6% | 6.9% | 0.0% | 70% | 32% | 14% | 0.0% | 4882 | 63.7 |
| read-back | servers | 8.4% | 4.3% | 3.6% | 11% | 10% | 0.4% | 62% | 61% | 25% | 4.4% | 931 | 9.4 |
| read-back | generators | 12% | 3.6% | 1.8% | 8.3% | 7.9% | 0.0% | 67% | 34% | 16% | 0.0% | 4208 | 67.3 |

### Requests

Latencies are of reads / writes, in ms. The servers' interfaces counted 11.9 packets per operation.

| requests | share of all | median | p99 | share of the slowest 1% | failures |
|---|---|---|---|---|---|
| all | 100% | 12.5 / 26.2 | 130.6 / 238.6 | 100% | 33 |
| app servers | 70% | 10.9 / 23.6 | 113.7 / 217.1 | 49% | 0 |
| phones | 20% | 15.4 / 32.5 | 148.5 / 266.2 | 28% | 1 |
| S3 clients | 10% | 19.7 / 35.6 | 184.3 / 294.9 | 22% | 32 |
| affected: 1% of buckets move | 0.0% | 14.9 / 29.6 | 105.5 / 194.6 | 0.0% | 0 |
| affected: servers drained | 0.2% | 20.1 / 38.7 | 143.4 / 286.7 | 0.2% | 0 |
| affected: thumbnails move | 0.1% | 21.2 / 57.9 | 161.8 / 340.0 | 0.1% | 0 |
| affected: backfill source killed | 0.1% | 18.3 / 54.3 | 280.6 / 696.3 | 0.4% | 0 |
| affected: busiest server silent | 0.4% | 35.1 / 59.4 | 196.6 / 505.9 | 1.2% | 0 |
| affected: hottest bucket moves | 0.3% | 28.9 / 45.6 | 217.1 / 250.9 | 1.2% | 0 |
| during a split | 0.5% | 28.7 / 28.5 | 428.0 / 358.4 | 3.4% | 1 |

### What requests wait for

The servers' counters of time during the load. They overlap: a request's duration includes its calls to peers.

| counter | events per operation | mean, ms | ms per operation |
|---|---|---|---|
| `admission_delay{class="background"}` | 0.061 | 4.35 | 0.263 |
| `admission_delay{class="continuation"}` | 0.333 | 2.76 | 0.919 |
| `admission_delay{class="new"}` | 0.988 | 1.37 | 1.349 |
| `admission_delay{class="peer"}` | 1.376 | 1.70 | 2.344 |
| `admission_delay{class="s3"}` | 0.100 | 0.21 | 0.021 |
| `request_duration{kind="other",protocol="forwarded"}` | 0.018 | 28.53 | 0.508 |
| `request_duration{kind="other",protocol="native"}` | 0.094 | 8.63 | 0.813 |
| `request_duration{kind="read",protocol="forwarded"}` | 0.240 | 19.14 | 4.599 |
| `request_duration{kind="read",protocol="native"}` | 0.922 | 13.08 | 12.068 |
| `request_duration{kind="read",protocol="s3"}` | 0.094 | 21.76 | 2.046 |
| `request_duration{kind="write",protocol="forwarded"}` | 0.015 | 33.98 | 0.502 |
| `request_duration{kind="write",protocol="native"}` | 0.056 | 15.65 | 0.883 |
| `request_duration{kind="write",protocol="s3"}` | 0.006 | 43.26 | 0.260 |
| `request_stage{stage="client_receive"}` | 1.073 | 3.36 | 3.609 |
| `request_stage{stage="client_send"}` | 1.070 | 0.66 | 0.704 |
| `request_stage{stage="fsync"}` | 0.221 | 3.42 | 0.756 |
| `request_stage{stage="peer_dial"}` | 0.001 | 247.79 | 0.135 |
| `request_stage{stage="peer_receive"}` | 1.672 | 7.64 | 12.768 |
| `request_stage{stage="peer_round"}` | 1.672 | 18.15 | 30.342 |
| `request_stage{stage="peer_send"}` | 2.988 | 0.84 | 2.515 |

### Servers of the slowest 1%

A request counts for the copies that clients prefer for its partition, and is slow if it exceeds its shard's p99.
The worst tenth of the servers had 45% of the slow requests, and 12% of all.

| server | share of the slow requests | share of all | slow among its own |
|---|---|---|---|
| n19 (speed 0.92, busy 58%, steal 30%) | 3.5% | 0.4% | 8.4% |
| n178 (speed 0.92, busy 63%, steal 23%) | 3.5% | 0.4% | 8.8% |
| n191 (speed 0.92, busy 49%, steal 42%) | 3.5% | 0.4% | 8.8% |
| n179 (speed 0.80, busy 28%, steal 64%) | 3.3% | 0.3% | 10% |
| n137 (speed 1.16, busy 45%, steal 45%) | 2.5% | 0.4% | 6.3% |
| n133 (speed 1.01, busy 61%, steal 32%) | 2.4% | 0.4% | 5.8% |
| n65 (speed 1.02, busy 52%, steal 26%) | 2.0% | 0.3% | 6.0% |
| n69 (speed 0.87, busy 39%, steal 51%) | 1.9% | 0.4% | 4.6% |

### What makes a server slow

The servers without a fault or a drain, in fifths by one property. A cell has the fifth's median of it, and the slow among its requests.

| property | lowest fifth | second | third | fourth | highest fifth |
|---|---|---|---|---|---|
| speed against the median | 87%: 1.1% | 95%: 1.2% | 100%: 0.9% | 107%: 0.8% | 120%: 0.8% |
| steal | 4.4%: 0.4% | 8.7%: 0.5% | 12%: 0.7% | 18%: 1.1% | 40%: 2.1% |
| busy | 45%: 1.8% | 56%: 0.9% | 61%: 0.6% | 64%: 0.8% | 67%: 0.7% |
| requests against the mean | 72%: 0.7% | 88%: 0.9% | 98%: 1.1% | 108%: 1.0% | 128%: 1.0% |

### Generators

The shards with the highest read p99, and the median one. The send lag is part of every latency.

| generator | read p99, ms | send lag p99, ms | garbage collections |
|---|---|---|---|
| generator4 (speed 1.02, busy 28%, steal 35%) | 190.5 | 43.0 | 0 |
| generator18 (speed 0.98, busy 33%, steal 31%) | 160.8 | 25.9 | 0 |
| generator8 (speed 0.94, busy 28%, steal 35%) | 155.6 | 24.2 | 0 |
| generator0 (speed 0.92, busy 31%, steal 30%) | 142.3 | 13.7 | 0 |
| generator24 (speed 0.89, busy 32%, steal 10%) | 121.9 | 3.4 | 0 |
