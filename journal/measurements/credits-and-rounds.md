# Credits and rounds

## Problem

With phones as clients, an overload lowered goodput for 3 to 9 s, and accepted reads took hundreds of milliseconds.
[Admission levels](../designs/admission-policy.md#levels) and the S3 limiter had 77 constants, tuned on two kinds of machine.

## Method

`workloads/overload-one-core.toml`, with the command in [Overload](overload.md#four-cores). Three nodes share one core, and
`cpu.all=off` slows their encryption, so that three generator cores can offer 6 to 10 times the capacity. The VM had other load, and
the same core served 1,100 to 1,650 operations a second. Each node logged its queue, rounds and throttles four times a second.
**Each row is one run, in the order given, and holds all earlier changes.** The last section has the alternating runs.

The first attempt used the ordinary build and 15,000 operations a second. The generators lagged by 1.3 s, which hid everything.

## Steps

| At 9,900 operations/s for 10 s | Goodput/s: mean, worst second | Median read, median second | Success in the second second after | Others beside a hot bucket, worst second |
|---|---|---|---|---|
| Levels (2ea5ae83) | 960, 510 | 1.7 s | 37% | 38% |
| Credits by queue length; rounds start requests for 5 ms | 1,270, 890 | 180 ms | 99.8% | 81% |
| A round has a quota that follows its duration | 1,330, 600 | 140 ms | 99.5% | 33% |
| A round ends only after the queued replies (chosen) | 1,500, 1,010 | 105 ms | 100% | 100% |

**Credits.** A level was a rate that a controller had to find, by at most a factor of eight per 250 ms, from counts of requests that it
had not read yet. Now the queue decides: above its target a request costs its connection the credit, and with spare capacity credits return.
There is nothing to converge. The rotation went too, since a suspension in proportion to the last turn gives equal shares of time.

With a plain threshold, the goodput in virtual time was 91 to 95% of the capacity for four of nine loads. Suspending a share that rises with the queue
left one at 94%. Suspending nothing while the queue shrinks gave 98% for all nine.

**The wrong guess was that handshakes made the onset slow.** The profile had none among its top entries, and 44% in writes of replies.
Starting a read cost an eighth of its reply, so a period of time started far too much. A quota alone did not help: Go preempts the event loop
every 10 ms, the probe then returned, and the round seemed short. A node wrote replies for up to 800 ms without polling, its peers' reads piled up, and
it was their turn next. The measured rate rose to six times the real one.

**Not built: a limit on requests in flight.** It would bound the same pile, but must tell a slow disk, a long path or a silent peer from a busy
processor. A round measures only the processor.

**The wait to be read** is in the delay metric and the detector, but not in the load hint. One pause of the machine would otherwise forbid hedges
and add cache nodes for 200 ms.

## S3

150 clients that retry at once offered 11,000 requests a second for 8 s.

| | Goodput/s: mean, worst second | Success in the three seconds after |
|---|---|---|
| The limiter with 96 slots, and levels | 850, 330 | 22%, 65%, 89% |
| The limiter, with credits and rounds | 980, 330 | 48%, 83%, 94% |
| The fair queue alone (chosen) | 2,090, 1,540 | 84%, 98.6%, 100% |

96 slots were 200 ms of such a node's work. S3 requests have a class of their own, because they queue for a second in hundreds of
buckets, and a native request would wait for a turn of each.

## Clients that ignore throttles

At 13,200 operations a second, with the generators about 1 s behind.

| | Success in the four seconds after | Others beside a hot bucket |
|---|---|---|
| Reset after 3 s | 45%, 70%, 77%, 79% | 66 to 82% |
| Reset only while input is late (chosen) | 28%, 72%, 86%, 98% | 96 to 98% |

Reset clients had to pass the SYN filter again. Resets remain for nodes whose network stack is the bottleneck, where they were measured to help.

## Where packets are the bottleneck

`benchmarks/run-tunneled` with three nodes on one core and 35 µs per packet. **Both policies collapse, to no goodput at all,** somewhere between
1,500 and 2,100 operations a second, and recover 4 s after the load. In two pairs of runs the new one fell over earlier, by one step of the load and by one second.
The first fall came before the node had refused anything.

At 5,000 operations a second from 6,000 phones, the clients opened 3,700, 4,200 and 2,600 connections in the first three seconds, and retransmitted 4,400,
10,500 and 11,000 segments. The tunnels delivered about 8,000 packets a second to them, and buffer for seconds instead of dropping. A phone dials when its
answer is late, before any node can tell it why, and the SYN filter acts only after a packet has been paid for. So the bound is the phones' first dials.

Two defects of the first version showed here. Timeouts counted towards a service rate that could not fall while the queue was empty, so
suspensions were far too short. And a request that was late in the network was served, because the queue was short.

Not built: adding the transit delay to the round, so that a backlog in the network stops starts at once. One stalled client machine would
then slow every node, which needs real machines to judge.

## What stays

- **The window per bucket.** `test/bulk` passes without it. But where a node cannot even refuse, as above, it is all that limits a busy client or a forwarder.
- **The detector and the poll probe,** both simplified. The kernel's receive timestamp was not tried: it needs `recvmsg`, and misses the wait in a tunnel.
- **Throttle frames.** They carry the credit, so the wire format and released clients are unchanged.

## Constants

Numeric constants outside tests, tools and enumerations, counted with `go/ast`. Admission and the S3 limiter had 77; admission and `flow/overload` have 57.
The whole product had 1,254, of which 477 were durations. That count includes sizes and formats. `transport/rpc` and `access/dispatch` hold about 140 each.

## Alternating runs

Levels are commit 268b443f. The credits' commits also hold other changes of the same day. The setups are those of [Overload](overload.md) and [S3](overload.md#s3).

| Load | Policy | Mean goodput/s | Worst second | Median read | Success in the third second after | Others served |
|---|---|---|---|---|---|---|
| 6,000 clients | Levels | 1,030; 760; 1,030 | 650; 320; 620 | 1.8; 2.3; 1.9 s | 61; 22; 41% | 34; 48; 31% |
| | Credits | 1,515; 1,090; 1,300 | 1,060; 860; 1,030 | 92; 113; 115 ms | 99.8% each | 99.9; 100; 99.9% |
| The same at 9,900/s, ignoring throttles | Levels | 1,010; 1,240; 1,060 | 520; 850; 830 | 1.7; 1.8; 1.6 s | 64; 29; 62% | 53; 66; 33% |
| | Credits | 1,300; 1,260; 1,270 | 1,030; 900; 970 | 107; 112; 132 ms | 100% each | 98.1; 98.6; 98.4% |
| S3 | Limiter | 1,180; 1,290; 1,480 | 610; 930; 1,180 | 1.8; 1.9; 1.6 s | 100% each | |
| | Fair queue | 1,950; 2,090; 2,100 | 1,530; 1,740; 1,940 | 1.2; 1.1; 0.9 s | 100% each | |
| 80,000 clients, generators saturated | Levels | 500 (on a starved host); 3,080; 2,330 | 20; 190; 140 | about 2 s | 40; 73; 74% | 3 to 38% |
| | Credits | 3,990; 4,050; 4,190 | 540; 730; 1,000 | about 1.5 s | 84; 82; 86% | 31 to 59% |

With pauses of 50 to 100 ms and no overload, read / write p99 was 76 / 94, 84 / 98 and 76 / 97 ms before, and 76 / 87, 80 / 97 and 74 / 88 ms after.
Operations per core-second were 1,680, 1,680 and 1,660 before, and 1,570, 1,430 and 1,630 after, in a build with tracing and with those other changes. The cause of that difference was not isolated.
