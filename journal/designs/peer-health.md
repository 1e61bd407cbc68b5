# Peer health and hedges

**Problem.** On 18 one-core servers the main job had a read / write p99 of 82 / 153 ms, but 193 / 516 ms beside the silent server, and a stall of 787 ms.
Clients and peers had five formulas for a hedge delay. [docs/internals/load.md](../../docs/internals/load.md#slow-and-silent-nodes) has the rules that replaced them.

**Method.** A temporary patch printed the attempts of each slow operation, in three settings:

- The simulation, with handshakes, app servers, phones and stale clients: `go test ./internal/testing/simulation -run TestReportEventLatencies -event-scale 6 -v`.
  Its "contended" nodes stall five times a second, for 15 ms on average. It has no CPU time.
- `benchmarks/run-tunneled` with 18 nodes at 52% busy, extended by the faults and by a real-time process that takes each CPU four times a second, for 12 ms on average.
- Two runs on real machines.

## The slow requests

| class | cause | change |
|---|---|---|
| A phone waits 500 to 750 ms at a silent node | False alarms had spent its two dials. It then waited 500 ms for a ping, checked every 250 ms. | An answer within 200 ms refunds the dials. |
| A phone waits 200 ms longer | The same, with one dial spent. | The same. |
| A put is never hedged | The sample was the latency less 30 ms. A negative estimate grew by 9/8 with each sample until it overflowed: 1 to 2% of the puts had a delay of years. | The 38 ms are a minimum, not an offset. |
| A hedge delay of 150 to 260 ms | A phone used three times its peak latency, and four times that after a hint of a queue. | One estimator; the hint adds 45 ms. |
| Requests return to the silent node | A failure expired after 1 s, and any reply without the hint withdrew it. | Peers probe by ping. Only the reporter withdraws a hint. |
| Hedges while two copies remain | They wait for the same two nodes, and a hedged put preempts its original. | They leave 45 ms later. |
| Half the puts of a stale client take three rounds | They ignored the token's issuer, even in a bucket that had not moved. | Only while the pinned config is older than the token's. |
| Each client's first request to the node | See [below](#reports-of-silent-nodes). | Reports in every reply. |

All but the last change were measured together.

## Gains

Emulated machines, native requests, read / write p99 and longest stall in ms, alternating. In three of the six runs all buckets slowed down to 300 ms or more
for about 5 s, probably by the host. That hit the first old run's pause, whose faults were not injected, and the last new one's.

| | unaffected | silent server | killed source | moving thumbnails |
|---|---|---|---|---|
| before | 53 / 77; 80 / 163 | 77 / 146, 197; 91 / 191, 247 | 61 / 169, 217; 85 / 145, 181 | 94 / 218; 65 / 94 |
| after | 47 / 80; 49 / 85; 336 / 598 | 69 / 103, 172; 65 / 92, 135; 416 / 741, 695 | 67 / 92, 124; 64 / 112, 133; 69 / 96, 130 | 80 / 170; 54 / 127; 65 / 94 |

`retry-storm.toml` as in [Storms](../measurements/storms.md), with 80,000 clients on nine pinned nodes and all changes, three alternating runs:

| | affected read / write p99, ms | longest stall, ms | requests per operation |
|---|---|---|---|
| before | 9.7 / 22; 24 / 76; 8.5 / 15 | 211; 558; 219 | 1.24; 1.29; 1.28 |
| after | 10.3 / 24; 8.5 / 13; 8.9 / 16 | 66; 40; 38 | 1.21; 1.14; 1.19 |

Overload is no worse. Four nodes on one core, with 5,000 phones and 32 times their base rate for 8 s, served 22.8, 22.7 and 20.1% of the requests before, and 23.4, 21.1 and 20.6% after.

## The estimator

The contended simulation, one run each. The alternatives use a mean of samples that are cut at twice that mean, so that stalls do not raise it.

| hedge after | attempts per request | read / write p99, ms | beside a silent node |
|---|---|---|---|
| **mean + 4 deviations, at least twice the mean** | 1.033 | 44 / 72 | 69 / 95 |
| 1.5 times the cut mean | 1.104 | 43 / 74 | 70 / 96 |
| 2 times | 1.046 | 44 / 74 | 65 / 94 |
| 3 times | 1.020 | 52 / 83 | 69 / 94 |

Earlier hedges gain nothing. The deviation also lets a phone follow an overload within a few samples.
A maximum of a quarter of the timeout at first covered the phone's allowance for the round trip too. That failed a third of the reads
in `TestPhonesRecoverNearTheConnectionLimit`, so it now bounds only the estimate.

## Reports of silent nodes

On 18 nodes, everyone learns of a silence within 100 ms. On 900, an app server sends the node's buckets 0.6 requests a second, and a forwarder 0.2. By estimate,
their first requests and the phones' are 3% of the affected ones in a silence of 60 s, so they would be the p99.

The simulation's `sparse` case has 100 app servers with that rate, and 60 phones (`-event-scale 10`). Its nine nodes do not show how fast a report reaches 900.

| three runs | read p99, ms | write p99, ms | attempts per request |
|---|---|---|---|
| no fault | 23 to 26 | 39 to 43 | 1.009 |
| silent node, hints for each bucket | 43; 39; 40 | 46; 54; 47 | 1.016 |
| and reports in every reply | 29; 29; 29 | 46; 44; 50 | 1.009 |

A report carries its age. The receiver counts that from when it sent its request, or a report that circulates would never expire. Only cellmates report, so that a node
with a bad network accuses two nodes at most.

## Wrong guesses

| guess | finding |
|---|---|
| The cellmate is overloaded by the silent node's requests. | On real machines no node gained more than 7 points of CPU time. Four of the 18 lost 20 to 59% of their time to other tenants, and a partition with two copies left cannot avoid those. `costThirdCopy` stays. |
| Links to third copies are cold. | Every write and the checkpoints use them. No trace showed a handshake between nodes. |
| R18 makes new connections wait 4 s for a silent partner. | Only if every partner that answers has missed a heartbeat too, which one fault does not cause. A shorter wait would weaken the proof, so it stays. |
| A split or a cutover stalls requests. | Each version costs the requests in flight one fsync and a round trip. What remains is the CPU time of the copy. |

## What remains

The real run with the first changes had 156 / 297 ms beside the silent server, and 36 / 60 ms beside the killed source. Of its operations above 100 ms, 92% fell into
two episodes in which nearly every machine was saturated, and even the stopped one spent up to 54% of its time in the kernel. In the second, one link carried nothing for 1.2 s, which stalled the
two partitions that had only its two nodes left. The cause of those episodes is unknown.
