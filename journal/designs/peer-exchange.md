# The peer exchange

**Problem.** On one-core machines an operation cost 11 packets, and packets were most of the CPU time ([real machines](../measurements/real-machines.md)).
Each direction between two nodes had a connection of its own, and nearly every message left alone. [The protocol](../../docs/internals/protocol.md#the-peer-exchange) has the result.

**Method.** `benchmarks/run-tunneled` emulates 18 such machines on one host: a network namespace and a CPU for each node, and on that CPU a tunnel that
delays each packet by 1 ms and spends 100 µs on it. The workload is `workloads/small-machines.toml`, with a warm-up of 5 s and 8 s of load. Packets are TCP segments
of the servers, in and out. Without the exchange the emulated machines are 55% busy, with a p99 of 30 / 60 ms; real ones were 43 to 68% busy. The figures below are all emulated.

## Gains

5,300 operations a second, with cells and writes of one fsync in every row. Three runs each; the host was contended in some, which the worst figures show.

| variant | packets per operation | busy | read / write p99 of each run, ms |
|---|---|---|---|
| One connection for each direction | 9.7 (one run collapsed) | 55% | infinite; 30 / 60; 31 / 59 |
| Two-way | 9.7 to 10.3 | 54 to 57% | 918 / 1,770; 37 / 69; 28 / 52 |
| and automatic pacing (5 to 6 ms) | 8.8 to 9.5 | 50 to 53% | 293 / 541; 42 / 74; 27 / 49 |
| and a fixed interval of 8 ms instead | 7.8 | 47 to 48% | 41 / 76; 41 / 73; 35 / 64 |

After the later changes (delayed acknowledgements, suspicion by silence, deferred third copies), on a quiet host with a warm-up of 12 s. Those changes were not measured apart.

| variant | packets per operation | of which busy links; sparse links | busy | read p50 | read / write p99, ms |
|---|---|---|---|---|---|
| One connection for each direction, no pacing | 9.3 to 9.4 | 3.9; 2.2 | 50 to 52% | 11 to 13 | 21 to 24 / 39 to 45 |
| Two-way, `auto` (about 4 ms) | 8.8 to 8.9 | 2.9; 2.6 | 47 to 49% | 12 to 13 | 22 to 24 / 43 to 46 |
| Two-way, 9 ms | 7.4 | 1.6; 2.5 | 43% | 17 to 18 | 31 to 32 / 59 to 62 |

**So the exchange misses its goal of 7 packets with a lower p99.** At half load, pacing buys CPU time with latency. The rest of the count is out of its reach:

- Clients cost 3.3 packets per operation: a request, a response and an acknowledgement.
- A call on a sparse link costs three packets on each of two nodes, and no interval below a second fills such a link. A node makes about 120 of them a second:
  55 for forwarded requests, 16 third copies, their notices, 12 announcements and 8 heartbeats.
- With pacing, the third copy coordinates 10% of the reads instead of 1 to 2%, which cancels what deferral saves. The likely cause is that a client's fixed
  penalty for the third copy, 8 ms, falls below the noise of its latency estimates.

On 9 nodes, one run each: 10.2 packets before cells and one-fsync writes, 9.4 with them, 9.0 with two-way connections, and 8.3 at 4 ms.

## One connection

| option | result |
|---|---|
| A caller announces its address, and the server calls back on that connection | Rejected. Two processes can claim one address, and a node that nobody can dial would look reachable. |
| **Both sides dial, and then keep the connection of the lower process ID** | Chosen. Only a dial binds an address to a process, and both connections have had both proofs of continuity. It costs no more handshakes than before. |

- **Alone it gained nothing.** Linux stops delaying acknowledgements on the side that called last, so on a sparse link the next request from the other side
  cost four packets, not three. The loop now turns the delay on again.
- **Back pressure deadlocks.** A server stopped reading a connection with 16 MiB of queued responses. With two directions both sides could stop. The first fix parked
  up to 32 MiB of requests and then stopped reading; a test filled that too. Now such a connection is always read.
- **A response is no reason for a heartbeat.** With the old rule, "input since the last output", two idle nodes would answer each other's heartbeats for good.

## Pacing

One write per slot, with slots that all connections share, needs one timer wake-up per interval for a node. The utilization alone must not set the interval: a closed loop of
64 clients keeps 8 cores busy, and would lose most of its rate to an interval of 8 ms. So the round trip and the frame rate bound it. That was reasoned, not measured.

Pacing interacts with every latency estimate. A paced cellmate looks slower than an idle third copy, so reads would leave the link on which they share packets. Each response
therefore tells how long it was held. Two more rules came from runs on a contended host, in which a node hedged 30 to 80% of its reads, and packets rose from about 9 to 13 per operation:
a peer is suspected by its silence, not by the age of a batch, and a cellmate is avoided only while it is suspected.

Pacing is off by default, because it [lost on real machines](../measurements/pacing-on-real-machines.md). `--peer-write-interval` turns it on. The delay of writes on the nodes of a [hot bucket](hot-buckets.md), and poll moderation, stay: both gained on real machines.

## Not built

| idea | why |
|---|---|
| Heartbeats of continuity on the two-way connection | They are 9 calls a second, or 0.16 packets per operation. Partners are chosen by hash, so in a large cluster none is on a busy link; with both cellmates as partners the gain would be 0.04. A heartbeat that tries the shared connection first can also miss more than the four rounds after which a partner counts as silent (R18). |
| A message every 20 s on the links to third copies | Checkpoints already reach 240 peers within the idle time, and TCP probes keep the path open. |
| Announcements that wait seconds for another frame | At most 0.2 packets per operation, for slower convergence. |
