# The tail with two copies left

**Problem.** On [450 servers](../measurements/full-size.md), the buckets beside a silent server had a read / write p99 of 117 / 334 ms, against 132 ms for the other writes of that minute.
The goal was half of `fbce5825`'s tail. **It is missed.** On emulated machines the affected p99 fell to 0.88 / 0.83 of it, and the longest native stall to 0.61 (medians).
[docs/internals/load.md](../../docs/internals/load.md#slow-and-silent-nodes) has the rules. Nothing here ran on real machines, and no server was killed rather than paused.

**Method.** `benchmarks/run-tunneled` now injects a workload's faults, and emulates steal: a real-time thread takes a node's CPU for exponentially distributed stalls of 15 ms on average.
The shares below resemble those of the 450 servers. The silent node's cellmates have 12% and 4%. A throwaway patch printed the attempts of each operation and the rounds of each proposer.

```sh
STEAL_PERCENTS=1,5,2,25,1,3,2,12,4,1,8,2,16,3,1,6,9,4 START_DELAY=11 SAMPLE_SECONDS=20 taskset -c 24-29 \
  benchmarks/run-tunneled output "$(seq -s, 4 21)" workloads/small-machines-silent.toml
```

## Where the slowest requests wait

Two runs before the changes, on 18 nodes with even cells at 6,100 operations a second. The shares are of the slowest 2% of the affected requests, about 420 reads and 27 writes. They overlap.

| | reads | writes |
|---|---|---|
| p99 in the first second of the silence, ms | 211; 123 | 303; 178 |
| p99 in the other 19 s | 86; 83 | 122; 119 |
| p99 of the other buckets | 66; 60 | 104; 94 |
| started in the first second | 34%; 18% | 41%; 8% |
| sent an attempt to the silent node | 13%; 8% | 11%; 8% |
| needed a handshake | 5%; 4% | 0; 8% |
| were hedged | 52%; 37% | 52%; 38% |
| needed further Paxos rounds | | 41%; 12% |

Most of them wait at a survivor that its host has stalled, and then behind the backlog of that stall. The hedges wait for the same node. A hedged token is also a prepare message,
so it preempts the ballot of the first attempt, and the put then needs a backoff and three more rounds. After the first second, the attempts at the silent node are mostly phones' first requests.

## Changes

1. **A write is hedged 250 ms later** while its source is needed for a quorum because another is reported silent. That was 45 ms.
2. **The cell of a silent node sheds its requests** to the third copies, in healthy partitions too. Two thirds of the affected requests need one of its two cellmates, and a source that only confirms handles two messages instead of four.
   By that count the other nodes of a cluster of 6 would get 25% more than without shedding, and those of 18 get 6%. So it needs connections to 15 nodes, which also excludes phones.

The command above, alternating, on a 32-core VM. Read / write p99 and longest stall of the native clients' affected requests, in ms. No request failed.

| build | affected p99 | longest stall | p99 of the other buckets, all clients |
|---|---|---|---|
| `fbce5825` | 97 / 173; 97 / 152; 91 / 151 | 325; 328; 299 | 67 / 104; 65 / 104; 65 / 96 |
| **both changes** | 85 / 118; 90 / 143; 82 / 126 | 199; 285; 183 | 61 / 95; 63 / 99; 63 / 103 |
| `fbce5825`, in an earlier series | 101 / 173; 90 / 155; 92 / 145 | 379; 315; 233 | 71 / 119; 64 / 101; 63 / 94 |
| both changes, with late hedges after [any hint](#wrong-guesses) | 84 / 117; 81 / 116; 88 / 132 | 160; 178; 225 | 62 / 99; 62 / 98; 62 / 107 |

Each change by itself, in `TestReportBusyHostLatencies`. The first case was patched to the steal of the 450 servers and 1.6 times the load in the victim's cell, at `-busy-rate 350`.
The second is the committed one at 420, where all nodes are about 75% busy. Geometric means of the affected p99 over seeds 1 to 6. The prototypes waited 400 ms.

| variant | one busy cell | all nodes busy |
|---|---|---|
| before | 78 / 134 | 189 / 305 |
| late hedges of writes | 76 / 120 | |
| late hedges of reads too | | 189 / 290; the longest read rose from 428 to 630 |
| shedding of healthy partitions | | 192 / 304 |
| shedding of all partitions | | 193 / 333 |
| late hedges of writes, and shedding of healthy partitions | 73 / 108 | |
| and of all partitions | 73 / 106 | |
| before, seeds 1 to 12 | 73 / 123 | 180 / 305 |
| **the committed rules, seeds 1 to 12** | 71 / 101 | 174 / 264 |

So shedding needs idle nodes, and gains nothing without them. With even cells on the 18 emulated nodes, two runs each had 101 / 185 and 87 / 121 ms before, 90 / 127 and 88 / 126 with late hedges, and 83 / 120 and 83 / 129 with shedding too.

**Cost.** If a third node falls silent or a client loses its link while a report is current, a write waits about 200 ms longer for its hedge. Shedding adds about 1% of packets during the silence.

## Wrong guesses

| guess | finding |
|---|---|
| Any hint that a source is unreachable justifies the late hedge. | A node that loses packets accuses its peers, and writes then waited for it. `TestOneSlowSourceDoesNotSetTheLatencyOfItsBucket` failed 15 of 20 runs. Only a report of silence counts now. |
| Some hop still waits a hedge delay for the silent node. | After the first second, none but phones' first requests. |
| First contacts between the survivors are slow. | No trace showed one, but the emulated handshakes are fast, and 18 nodes are all connected. |

## What stands in the way

A request needs both survivors, so its tail is that of their stalls. With a steal of s in all, stalls of mean m, and a request that takes t without one, about s(1 + t/m) of the requests meet a stall,
and the p99 is t + m ln(100 s (1 + t/m)), even on idle machines. For 14%, 15 ms and the measured medians of 11 and 23 ms, that is 59 / 77 ms. Half of `fbce5825`'s figures is about 48 / 76.
One run each on five nodes agrees: after the first second, the affected read p99 was 90 ms at 440 operations a second and node, and still 80 ms at 40.

Only a third copy or a lease avoids such a stall. Fewer rounds for a write would at best approach the read's tail, and [the alternatives](one-fsync-writes.md) to the token round weaken a promise.
The real machines' stalls of 900 to 1,500 ms did not occur in the emulation, so their cause is still unknown.
