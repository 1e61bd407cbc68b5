# The packets of an operation

**Problem.** On 270 one-core servers, packets took 36% of the CPU time and reelstore 22% ([time table](../measurements/time-table.md)).
An operation cost 11.9 packets, against a goal of 7.

**Result.** Two changes remove about 1.2 of them, and two more remove steps that would first have appeared at 900 servers. The goal stays out of reach:
a client's three packets and the four of a confirmation already exceed it.

## Where they went

From the counters of that run. A packet between two servers counts on both. The calls, the clients' writes and the total are counted. The split of the bare acknowledgements
assumes one for each call on a sparse link, which packet captures of 12, 24, 30 and 90 local processes roughly confirmed.

| kind | calls per operation | packets per operation |
|---|---|---|
| Clients' requests and responses, with their hedges, pings (0.026), redirects (0.02) and lookups (0.007) | 1.17 | 2.3 |
| Bare acknowledgements on clients' connections | | 1.2 |
| Version queries for reads and tokens | 1.00 | 3.8 |
| **Bare acknowledgements between cellmates** | | **1.1** |
| Forwarded reads, tokens and puts, with their acknowledgements | 0.29 | 1.7 |
| Accepts and commit notices | 0.25 | 0.9 |
| Announcements 0.040, heartbeats 0.029, reports of slow nodes 0.022, polls for hot buckets 0.011, checkpoints 0.007, all others 0.02 | 0.13 | 0.8 |
| Handshakes of clients and peers | 0.003 | under 0.1 |

- Periodic calls do not grow with the cluster. A node made 8 heartbeats, 2 checkpoints and 1 load report a second with 12 to 270 nodes, and at most about 12 announcements.
- App servers forward nothing but the reads of hot buckets. S3 clients explain 0.09 of the 0.24 forwarded reads, and phones on split buckets about 0.08, by their popularity.
  Cache nodes and hedges are most of the rest. I had suspected the phones' choice of a source, but a model with that run's latencies and loads sent 96% of their reads of unsplit buckets directly.
- The distinct peers are those of the forwarded requests. They rise towards one per request, about 130 a second, and no further.

## Acknowledgements between cellmates

When a read empties a socket that has received two small segments since its last output, Linux sends an acknowledgement, even with delayed acknowledgements on.
Between cellmates, a response followed by a query is such a pair, and the answer leaves microseconds later. Linux omits that packet while any memory is charged to the receive buffer.

| option | verdict |
|---|---|
| `TCP_QUICKACK` off | It was off already, and does not cover this rule. |
| Read with `MSG_PEEK`, and discard later | Reasoned only. It doubles the reads, and retained segments can close the receive window. |
| **Keep one transmit timestamp in the socket's error queue** | Chosen. It costs no system call per read. If a kernel changes the rule, the packets return and nothing else happens. |

The hold starts on a two-way connection with 100 writes a second. It ends after 50 ms without input, or after four writes of the peer without output, because congestion windows count segments.
Such a socket always reports `EPOLLERR`, so only a hangup counts as a failure.

Alternating runs of `ffbbc8b0` and `c90aa759` on four cores of a busy host, with `workloads/small-machines.toml` at the main job's load per node. Its CPU times were too noisy to compare.

| cluster | packets per operation before | after | read p99 before; after, ms |
|---|---|---|---|
| 6 nodes of `benchmarks/run-tunneled`, free packets | 9.24, 9.27, 9.14 | 8.23, 8.17, 8.19 | 17, 18, 22; 18, 19, 18 |
| The same with 0.5% of the packets lost | 9.15, 9.28, 9.26 | 8.15, 8.22, 8.25 | 25, 35, 26; 30, 24, 27 |
| 3 such nodes, 100 µs per packet | 6.81, 6.89, 6.88 | 6.16, 6.24, 6.15 | 28, 25, 25; 24, 25, 25 |
| 12 nodes on loopback, from a capture, one run | 10.6 | 9.6 | |
| `closed-loop.toml` on 3 nodes: operations a second | 28,000, 27,700, 25,700 | 26,900, 25,700, 27,400 | 6.0, 6.2, 6.0; 6.0, 6.5, 5.9 |

## Commit notices without a response

Nothing read that response. Without it, 24 nodes at 100 operations a second each took 11.2, 11.5 and 11.7 packets per operation, against 11.5 and 11.8. At 25 a second, 30 nodes took 15.96 and 16.00,
against 16.03 and 16.13. So it saves about 0.1, which is near the noise.

## Two steps between 270 and 900 servers

**Forwarders waited for first contact.** A node dialed a source in the background only if it could use it once a second, and in 900 nodes it can do so once in 7 s. So requests made the connections,
and on a large network first contact can take seconds. A busy forwarder now dials at the first demand. The model has ten dispatchers that forward 65 reads a second to 900 fake nodes on a virtual clock,
with the latencies of the run above, one run each. `TestBusyForwarderConnectsToAllNodesInTheBackground` is its simple form.

| seconds of load | attempts that need a handshake, before | after | first attempts to the third copy, before | after |
|---|---|---|---|---|
| 0 to 30 | 26% | 19% | 10% | 9% |
| 30 to 60 | 4.0% | 0.1% | 5.6% | 1.3% |
| 60 to 90 | 2.0% | 0 | 3.6% | 0.4% |
| 150 to 180 | 0.7% | 0 | 2.1% | 0.5% |

**Peers counted as a crowd.** Phones connect to their sources only while a node has under 2,048 connections. The median of 270 had 810, and at full size it would have about 2,140: 1,000 app servers, 899 peers and the phones.
Every phone would then have been forwarded, for an estimated 0.65 packets per operation. Peers now count only towards the share of the descriptors.

## Not built

The gains are estimates, in packets per operation.

| idea | gain | against it |
|---|---|---|
| A forwarder asks both cell copies at once | -0.35 | It saves a round trip, but replaces a call on a busy link by one on a sparse link. |
| Phones connect to the partitions of buckets with few partitions | 0.15 | The first partitions would fill a pool of four, and a phone finds a silent node later than a forwarder does. |
| Half as many announcements | 0.12 | A copy that has missed a write lags twice as long. |
| Half as many heartbeats | 0.09 | R18's bounds count them. |
| A client delays the acknowledgement of a token until its put | 0.06 | A further flag of requests for half a percent. |
| A phone sends by name when it lacks a partition's config | 0.02 | It would lose the fallback to the parent's sources while the directory is unavailable. |
