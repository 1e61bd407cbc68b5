# Parallel reads

**Problem.** A read was a chain: the client asks a source, which asks a peer. A forwarder adds a third round trip, and each hop can meet a stalled
machine ([450 servers](../measurements/full-size.md)). [A throwaway patch](cells.md#gains) had shown an upper bound for asking two sources at once.
[load.md](../../docs/internals/load.md#parallel-reads) has the rules that came out of this.

**Result.** At the main job's load, the median read takes 0.6 times as long, and the p99 0.8 to 0.9 times, with or without a silent server. The goal was 0.5 beside a failure.
Under a heavier load the extra packets lose, so nodes then stop offering votes, and the result is unchanged. Nothing here ran on real machines.

## Design

| Question | Decision | Instead of |
|---|---|---|
| The source of the body cannot vote | It confirms the read with a peer, as before. An accepted value or a stale client then costs no round trip. | A refusal. |
| Who knows that a node can vote | Every reply says so, by one byte. That covers the cluster version and the node's load. | Trying it. An app server of a large cluster uses a node every other second, so under overload each read would waste a request. |
| Where it sits in the dispatcher | Below one attempt, whose result is always confirmed. Windows, hedges and retries are unchanged. | A second kind of operation. |
| The votes differ | The ordinary read, which writes back. That makes three round trips. | Asking the third source, which makes four if the body was the stale one. |
| The proof of a client's connection (R18) | The next periodic heartbeat. Until then, for about a second, the connection carries no vote. | Waiting in the handshake, which costs a heartbeat for each phone, and lets clients restart a node that is cut off. |
| An idle connection survives a rollback | A client asks only nodes that have answered within 10 s. | The 2 minutes of a peer's connection. Clients have far more idle connections. |

The last row widens [an exception](../../docs/reference/guarantees.md#executions-that-look-the-same) a little. A machine that returns to a snapshot under 10 s old can now
vote on a client's idle connection until its next heartbeat, as it could on a peer's.

## At the main job's load

`benchmarks/run-tunneled` emulated 18 one-core servers on a 32-core host, with `workloads/small-machines.toml` at 5,300 operations a second. Their hosts took 1 to 9% of the time, in
stalls of 15 ms on average. After 9 s one server was silent for 10 s. A throwaway patch recorded each operation and selected the variant. Latencies are in ms, one figure for each alternating run.

| Parallel reads of | Read median | Read p99 | App servers' p99 | Affected read p99 | Write p99 | Affected write p99 | Packets/s | Busy |
|---|---|---|---|---|---|---|---|---|
| Nobody | 11, 10, 10 | 51, 50, 47 | 43, 43, 40 | 86, 84, 75 | 87, 80, 72 | 132, 125, 108 | 50,200 to 50,900 | 50 to 52% |
| Forwarders and gateways | 10, 10 | 47, 50 | 44, 46 | 74, 68 | 83, 86 | 107, 148 | 52,800 to 53,000 | 52 to 54% |
| And app servers | 6, 6, 6 | 41, 42, 40 | 31, 33, 30 | 74, 64, 64 | 88, 84, 80 | 191, 114, 120 | 49,800 to 50,200 | 49 to 50% |

Those runs preceded the limits below; nodes offered votes up to 87% of their CPU time.

- **I expected forwarders to gain most.** By themselves they gain little, and add 4% to the packets: a vote is another call on a sparse link. A client's vote costs the servers three packets, and replaces a confirmation of four.
- Writes gain nothing, and may lose a little. An affected write's p99 rests on about five writes in each run.
- The client sends 1.7 requests per operation instead of 1.06, and the generator used 1.3 cores instead of 1.1 to 1.2.
- Hedging a vote after three times its usual latency, outside the budget, gained nothing: a p99 of 42 and, on a contended host, 51. It was not kept.

## Under more load

Five such servers on a 32-core VM, with 6 of its cores and no emulated stalls. Others shared the VM, and the generator lagged by up to 10 ms at 3,400 operations a second and up to 84 ms at 5,500.

| Operations per second | Votes offered below this CPU time | Read p99 | Affected read p99 | Packets/s |
|---|---|---|---|---|
| 2,700 | never; 87%; always | 30; 21; 16 | 49; 25; 34 | 15,400; 18,000; 18,000 |
| 3,400 | never; 87%; always | 44; 31; 46 | 31; 53; 120 | 18,100; 21,700; 21,900 |
| 3,400, two runs | never; 62%; 75% | 27, 34; 29, 28; 37, 32 | 39, 36; 46, 39; 59, 52 | 18,400; 20,400; 21,000 |
| 5,500, two runs | never; 62%; 75% | 54, 82; 199, 100; 102, 121 | 69, 134; 81, 177; 237, 280 | 23,300; 22,700; 24,500 |

**A limit on CPU time alone was my first rule (`a0077fe4`), and it loses.** It holds a node at that limit, and even a saturated node falls below it in some samples. Confirmations share packets
according to the rate of reads, so the rate now decides too: the gain ended between 2,700 and 3,400, at about 600 reads a second for each node. Without any limit, 18 servers collapsed at 14,000 operations a second, at
107,000 packets a second against 87,000. The host was contended in both of those runs. A sender also stops while its reads take eight round trips; that limit was reasoned, not measured by itself.

The second rule (`9d0b2b48`) took each sample of the rate by itself, with a limit of 600. Those samples are noisy, and it still lost under load. The chosen rule takes the mean over
about 1.6 s, with a limit of 450. These are the 18 servers again; each cell has the runs without parallel reads, and then those with them.

| Rule | Operations per second | Read median | Read p99 | Affected read p99 | Write p99 | Affected write p99 |
|---|---|---|---|---|---|---|
| Single samples | 5,300 | 11, 11; 6, 6 | 54, 50; 41, 40 | 81, 84; 64, 66 | 81, 80; 81, 80 | 126, 159; 108, 128 |
| | 9,000 | 14; 11 | 64; 65 | 89; 106 | 103; 139 | 164; 194 |
| | 14,000 | 21, 21; 21, 21 | 89, 91; 109, 98 | 134, 153; 169, 180 | 164, 175; 208, 182 | 348, 438; 492, 529 |
| The mean (chosen) | 5,300 | 11; 6 | 50; 44 | 81; 69 | 87; 93 | 148; 142 |
| | 9,000 | 22; 16 | 88; 71 | 131; 120 | 160; 123 | 302; 236 |
| | 14,000 | 30; 30 | 132; 128 | 180; 178 | 281; 256 | 473; 446 |

The chosen rule has only one pair of runs at each rate, and the host was contended in the pair at 9,000, most in its first run. So that row shows no gain. No operation failed in any run of this table.

Below a round trip of 0.5 ms, as on one machine, no read is parallel. That bound is an estimate. Each reply has two more bytes and each read one, whose cost was not measured.

## What stands in the way of 0.5

- With two copies left, a read needs both, and waits out every stall of either. In the table above that is the app servers' 53 to 57 ms beside the silent server, against 71 to 84 before. Only a lease would avoid it.
- Phones and S3 clients send 30% of the requests, and still depend on their one node. Their p99 was 56 to 68 ms, against 57 to 65.
- Real servers were 57% busy on average, and over 70% beside a move. Some of them will offer no votes when the tail is worst.

## Checks

400 seeds of the first commit passed, with 4,016 parallel reads of clients and 53 rollbacks of a machine's memory. Each rule was then removed:

| Removal | Scripted test that fails | First seed that fails the linearizability check |
|---|---|---|
| The versions need not agree | `TestParallelReadReturnsAcknowledgedWrite` | 3 |
| A source with an accepted value answers a request for its vote | The same | 3 |
| A connection needs no proof | `TestRolledBackSourceGivesNoReadVote` | None of 80 |
