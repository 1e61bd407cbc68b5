# Slow sources

**Problem.** A source with a slow disk or a lossy link must not set its bucket's latency. The simulation said that it does not, but there
every client is connected to every node. [journal/measurements/slow-source-latency.md](../measurements/slow-source-latency.md) has the method and the current figures.

On five real one-core machines, app servers, listings, large objects and S3 were fine. Phones were not. Read p99 in ms over 10 s intervals after the first,
one run of each build, not alternated:

| one source | app server, before | phone, before | phone, with reports |
|---|---|---|---|
| healthy | 25-57 | 24-58 | 14-28 |
| 50 ms delay | 30-88 | 150-152 | 31-37 |
| 20% loss | 46-67 | 270-318 | 62-70 |
| 20 disk operations a second, empty page cache | 35-40 | 915-916 | 39 |
| 5% loss | not run | not run | 60-107 |

The healthy row moved too, so differences below a factor of two mean little. With its page cache intact, the slow disk had hurt nobody.

**Cause.** Hints named only *other* sources. A phone with one connection hears only from that node, which answered its pings, so the phone never left.

## Who decides that a node is slow

Only the last option was built.

| option | why not |
|---|---|
| The phone, from its own latency | It cannot tell a slow node from its own slow network, and a wrong guess costs a handshake. |
| The node, if all its peers look slow | In a cluster across distant zones every node would conclude that. It also misses a slow disk. |
| The node, from its own fsync time | On hard disks every node would. |
| Its peers, each against its other peers (chosen) | Costs no packet while all is well. Needs two reporters, and traffic between the nodes. |

Queries and writes are compared apart. A peer that is not chosen for confirmations is sent only writes, and would otherwise look slow by its fsync.

**A busy node looks slow too.** The first version ignored reports only while the node's load was high. During a large move the load dipped often, and the destination
changed its state 18 times. Reports are now ignored for 6 s after a high load; two later moves logged no change.

**Pings.** In the first 10 s of a slow disk, phones still waited 1.2 s at the node that answered their pings. A slow node now fails them. That is tested only in virtual time.

**Not built:** retransmission counts from `TCP_INFO`, which would reveal a loss of 5%; and a hedge of the coordinator's own disk read, which would cost every uncached read a timer.

## Memory

The transport bounds what waits for a slow peer. Nothing bounded the coordinator's own copy, whose calls bypass the transport and admission: the two peers
complete each write, and its body stays queued for the local disk. This was found by reading, and is covered by a unit test. The limit is relative to the other nodes' backlog,
so that three equally busy copies are not skipped. Its first form also skipped a peer that the quorum needed because the third was down; a review caught that.

## A flaky simulation test

With 20% of one node's messages lost, 4 of 260 runs had a write p99 of 235 to 966 ms. All slow writes were a client's first, sent by name to a forwarder, where it waited
up to 1.2 s. A hedge that needs no handshake now waits there for 45 ms or four hedge delays. Writes above 100 ms fell from 15 in 40 runs to none in 80.

## Open: a slower failover in the demo

`reelstore demo` on 32 idle cores, alternating, for the native requests that the silent server affects:

| commit | read p99 of each run, ms | longest stall, ms |
|---|---|---|
| `3932ad4` | 6.2, 5.4, 5.0 | 46, 55, 48 |
| `ae8ed47` | 3.8, 21.1, 18.4 | 42, 99, 83 |

Five more runs of the newer code had 8 to 23 ms over all protocols. The older `bench` could report stalls too short, but its p99 is comparable.
The whole tail lies in the first second of the silence, where read p99 is 48 to 73 ms; afterwards it is 2 to 3 ms. That is near the 45 ms
of `forbiddenHedgeDelay`, so a spent retry budget or a hint that forbids hedges is the suspect. The commits have not been bisected.
