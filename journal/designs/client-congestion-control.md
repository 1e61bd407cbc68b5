# Congestion control in the client

**Problem.** A client took each late answer for a fault of one node, and hedged, pinged, looked up and dialed. In a queue that no node can see, that multiplied its traffic fivefold, and the queue sustained itself. [Five patches of single limits](../bugs/clients-overload-their-own-link.md) had failed.

**Decision.** `flow/congestion` estimates the queueing delay to each node and to the cluster, and `dispatch` asks it before anything but a first attempt on an open connection. The clients of a process share one controller if they have the same CA and addresses. Nodes, chunks and the benchmark's clients share none.

| Rule | Reason |
|---|---|
| The delay is the lower latency of the two newest answered reads, minus two round trips and 2 ms. | An answer that a later one has overtaken has not waited in a FIFO queue. A single late one often comes from a stalled host. |
| A hedge waits for twice the delay of its *target*. One that dials, and a lookup, wait for four times the delay, also that of the awaited node. A ping is sent only for a hedge that is allowed. | Behind a shared queue, the first answer always comes earlier. Beside a silent node, the target's delay is 0. |
| After 4 unanswered requests to a node, or 12 unanswered hedges in all, only one probe passes per 50 to 250 ms. | A stall yields no sample. One operation sends too few for this, so a phone still searches a silent zone. |
| Dials to a node are d² / 1 s apart at a delay of d, and that spacing halves every 250 ms at most. | The handshakes after a node's death then take only spare capacity. |
| Once the last sample is older than 100 ms, its load hint stands for a delay of up to 15 ms. | A phone that sends every 7 s never sees the queue grow. |
| After 1.2 s, or 2 s if the last delay was long, a probe passes whatever the delay. | No estimate may make a request fail beside a silent node. |

## Beside a silent server

The first rules (57eb9e5c) took one late answer for a queue, kept its peak, let a load hint stand for up to 25 ms, and raised an old delay d to d + d² / 25 ms. A phone of a busy cluster then left a silent node 200 ms later, and 1.2 to 2 s later after an answer that was 75 ms late.

`benchmarks/run-tunneled` ran `workloads/small-machines-silent.toml` on a 32-core VM, with 9 of its cores for nodes and 2 for the generator. The workload was scaled to 9 nodes, 3,300 operations a second, 790 phones and 3.6% per hot bucket, with `STEAL_PERCENTS=1,5,2,16,1,3,2,12,4`. The nodes were 51 to 56% busy. The builds with control also have the server's throttle and the changes for [two copies](two-copies.md). Each series alternated its two builds. Figures are in ms, and those of a kind of client cover all buckets.

| | No control (aca2630d) | First rules | No control, second series | Present rules |
|---|---|---|---|---|
| Affected read p99 | 107, 101, 102, 105 | 106, 109, 108, 101 | 95, 150, 112 | 105, 121, 112, 116 |
| Affected write p99 | 152, 169, 161, 165 | 150, 165, 174, 159 | 156, 285, 186 | 150, 196, 150, 180 |
| Affected read p99.9 | 160 to 180 | 215 to 266 | 157 to 218 | 173 to 186 |
| Affected, longest stall | 401 to 553 | 317 to 496 | 358 to 718 | 332 to 470 |
| Phones, read p99 | 94 to 96 | 106 to 123 | 87 to 148 | 100 to 116 |
| Phones, read p99.9 | 154 to 165 | 274 to 296 | 140 to 220 | 163 to 179 |
| Phones, slowest read | 187 to 260 | 385 to 1,204 | 288 to 307 | 282 to 573 |
| App servers, read p99 | 67 to 71 | 65 to 72 | 62 to 111 | 73 to 83 |
| S3 clients, read p99 | 108 to 117 | 103 to 111 | 102 to 161 | 106 to 127 |
| The generator's send lag, p99 | 1.7 to 2.5 | 1.3 to 2.9 | 2.3 to 7.6 | 2.6 to 5.2 |

No request failed in these runs. The second series is noisy: its tails follow the send lag, so it would not show a difference of 10%. No build comes near the target of 25 / 50 ms.

The present rules cost real phones some protection when a node dies. The figures for the first rules are those of the next section.

| Script, with the server's throttle | First rules | Present rules |
|---|---|---|
| Node death, separate phones: success in the first 10 s / the next 15 s | 100% / 100% | 83, 76% / 95, 96% |
| Node death, shared controller | 100% | 100% in 2 runs |
| Link stall, shared controller | 100% | 100% in 2 runs |
| Link stall, separate phones, after the first stall | 72 to 90% | 70% |
| Goodput, shared controller: worst 5 s | 69 to 109% | 83, 60% |

Two variants were not committed. Both kept d + d² / 25 ms, and ran twice:

- Without any load hint, 81 and 77% succeeded in the first 10 s after the node's death, so the hint's gain there is unproven. The phones' read p99 was 105 and 109 ms.
- With the present load hint, one run had 6 requests of phones fail as overloaded, and a read of 2.7 s. The cause was not found. It may be the server's throttle: this was 1 of 12 runs with it, against 0 of 9 without.

## Real processes

This section and the next were measured with the first rules.

The scripts of `overload/` ran on a 32-core VM, with 2 to 5 of its cores and other load beside them. They put all phones into one process. For *separate* phones, a build that is not committed gave each client its own controller, as on real phones. Figures without a range or a list are single runs.

| Script | Before | Shared controller | Separate phones |
|---|---|---|---|
| `node-death-collapses-survivors`: success in the first 10 s, and in the next 15 s | 21%, 0% | 100% in 3 runs | 100% in 3 runs |
| `clients-fail-long-after-link-stall`: timely reads 5 to 10 s after the first stall | 0% (the report's runs) | 100% in 3 runs | 72, 76, 90% |
| The same: mean latency in the first 5 s | | 0.1 to 0.2 s | 1.4 to 1.5 s |
| `goodput-collapses-above-capacity`, with the earlier server: capacity, and worst 5 s at 1.3 times that | 451/s, 0% | 1,210/s, 41% | 623/s, 0% |
| The same with a prototype of the server's throttle: capacity | | 940, 1,230, 715/s | 764, 910, 775/s |
| The same: worst 5 s | | 106, 69, 109% | 114, 100, 87% |

The script takes the last step before the first loss for the capacity, so a share can exceed 100%. The client alone does not solve a load above the capacity: first attempts then fill the queue by themselves.

Separate phones were the hard part. The node's death, with the earlier server:

| Variant | Success from 10 s on |
|---|---|
| The idle latency is learned from the answers (8cd527cf, which also has an earlier form of the other rules) | 0% |
| It follows from the round trip | 0% |
| The same, and every phone waits 200 ms before a ping or dial | 100% |
| The same, but only after a load hint (the first rules) | 100% |

The collapse takes about a second, less than the time between a phone's requests. So nothing that a phone can measure warns it, and only the nodes' load does.

## Each rule's own gain

Failed reads on the virtual clock, in one run each, with a shared controller / with separate ones. The link has 1.25 or 2 times the capacity for 4,750 reads. The last column is `TestSurvivorsServeThePhonesOfADeadNode`, with 3,600 reads and a shared controller.

| | 1.25, stall of 100 ms | 1.25, 500 ms | 1.25, 1 s | 2, 500 ms | 2, 1 s | node death |
|---|---|---|---|---|---|---|
| No control | 3,525 / 3,516 | 4,064 / 4,069 | 4,414 / 4,412 | 3,011 / 3,001 | 4,060 / 4,036 | 3,272 |
| All rules | 0 / 0 | 0 / 19 | 0 / 3,621 | 0 / 0 | 0 / 0 | 106 |
| Without the wait for the delay | 3,055 / 3,460 | 3,285 / 3,833 | 3,444 / 4,114 | 0 / 2,402 | 1,154 / 3,156 | 403 |
| Without the limit on silence | 0 / 0 | 0 / 3,916 | 4,413 / 4,412 | 0 / 0 | 4 / 41 | 112 |
| Without the dial spacing | 0 / 0 | 0 / 21 | 0 / 3,618 | 0 / 0 | 0 / 0 | 1,659 |
| Without the term d² / 25 ms | 0 / 0 | 0 / 24 | 0 / 3,619 | 0 / 0 | 0 / 0 | 81 |

The model has no load hints, so it shows no gain from the last term. That term gives half of the 200 ms above, and was not measured by itself on real processes.

## Costs

- **A phone of a busy cluster leaves a silent node about 60 ms later**, once. Busy means that its last answer reported over 58% CPU or a queue. After two late answers, it waits four times the smaller delay, and 2 s at most. Clients with answers from the last 100 ms use those instead.
- With the first rules and without load, `TestEventsStallNoRequest` shows little change. These are the medians of 20 runs, for reads while a node is silent:

  | | p99 before | after | slowest before | after |
  |---|---|---|---|---|
  | one machine | 4.3 ms | 4.6 ms | 14.9 ms | 14.9 ms |
  | round trip of 2 ms | 15.9 ms | 16.8 ms | 49.1 ms | 49.2 ms |
  | round trip of 20 ms | 128 ms | 143 ms | 274 ms | 254 ms |
  | slow disk | 4.8 ms | 4.8 ms | 16.2 ms | 15.1 ms |

- A plain read takes four more short locks, which the clients of a process share. That was not timed.

## What failed or was left out

- **Probes against a measured delay.** One per node and 250 ms gave each phone two hedges per request: 44% of the reads failed after a stall of 100 ms.
- **Another candidate for a hedge that must wait.** The hedge then went to a forwarder and always won, so the hedge delay never rose, and each read was sent twice.
- **A dial spacing that follows the delay at once.** At the first prompt answer, 190 waiting dials started within 500 ms. About 400 reads of the node's death failed, against 85 with the gradual spacing and lookups that follow the awaited node's delay.
- **Samples from every dial.** They underestimate the delay. Hedges above the capacity rose from 50 to 690.
- **No probe at 2 s.** For separate phones at 1.25 and 1 s, failures fell from 3,639 to 1,369. But a phone then fails beside a silent node after one late answer, so the probe stays.
- **TCP acknowledgements as a sign of life** were not built. They wait in the same queue, and the kernel of a paused node sends them too.
- **A window on the first attempts of a process** was not built. It would help a load generator and no real phone.

**Limit.** Separate phones whose link stalls while the nodes are idle have no warning, and each sends a ping and up to two dials. If that queue exceeds 2 s, most of their reads still fail while the load lasts, as in the model at 1.25 and 1 s.

On a real link with only 1.5 times the capacity, no read was timely 5 to 10 s after the first of three stalls, even with a shared controller (one run). The report had found 50% for `net/http` there.
