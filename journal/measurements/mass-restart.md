# All nodes restart at once

## Problem

270 processes on four cores served no bucket after 70 s (`benchmarks/massrestart`, 5,940 buckets). TLS took 25% of the CPU time, and the most frequent
logged failures were handshakes whose proof of continuity or TLS exchange had timed out. Ten nodes restarted for lack of a proof.

The budget for 60 s is 0.89 CPU seconds per node. An idle node of a cluster of 30 used 0.76% of a core, which is 0.46 s of that, and the start takes 0.1 to 0.3 s.
The scheduler gives a source of the system bucket a 67th of a core like any other process, so it gets the 3 s that it needs only while the others wait.

## Steps

One run each on four cores of a shared Xeon, cumulative. The runs reused one cluster, whose logs, unfinished proposals and unrecorded configs grew with
each. That exposed two retry storms, but makes the rows only roughly comparable. No change was measured alone.

| change | result |
|---|---|
| Handshake timeouts follow progress; the first feed page uses the ordinary connection; samples prefer connected nodes; no proposal before the directory has a voter; the stagger follows the pace | 0 buckets after 50 s; TLS fell to 4%. With 30 nodes: 2.8 s instead of 4.9, 178 Paxos calls per node instead of 701, 37 handshakes instead of 58. |
| Calls' timeouts follow the handshakes; the quiet start | 0 after 70 s. Followers fetched the whole directory again from their restarted relays. |
| The relay's cursor is durable; R12's read fetches no body | 5 after 90 s. Failed steps were repeated 1,900 times a second, and a source of the system bucket restarted. |
| No takeover of proposals and no read of the directory in the quiet start; one proposer surveys | 3 after 70 s, with 8,000 failed steps in the 10 s after the system bucket had recovered. |
| A window of 2 or more steps; registration and anti-entropy wait | All after 122 s. |
| One batch of directory reads per node **instead of** the window | 18% after 110 s, with twice the Paxos calls. |
| Both, a window of 6, extended timeouts | 0 after 110 s: the previous run's configs were published during the quiet start, and compaction took 26%. |
| Publications wait too (**kept**) | All after 97 s, on a new cluster on an idle EPYC. |

On 22 cores of that EPYC, alternately, with a limit of 25 s:

| | buckets served | messages, median node | handshakes | Paxos calls |
|---|---|---|---|---|
| before | all after 25.0 s; 0 and 34 after 25 s | 12,015 and 12,196 | 250 and 190 | 1,427 and 2,615 |
| after, including 8 s more | all after 8.8, 11.2 and 16.7 s | 3,258 and 3,317 | 94 and 93 | 178 and 179 |

176 Paxos calls are the minimum: two proposals for each of 22 buckets. The later runs were slower at the same counts; a longer replay of the log is the unverified guess.

## Wrong guesses

- That handshakes were the cause. They were the first symptom; the cause was every loop by which all nodes wait for five.
- That batching alone would relieve the directory. Without a window, all nodes dialed all peers at once, and the rounds timed out.
- That a poll of the feed tells whether the directory is available. `TestRecoveryQuorumConsultsDirectory` blocks only the feed, so a node also tries a read every 5 s.

## A zone's return on 32 cores

`zone-outage.toml --processes 4` on an EPYC VM whose CPUs waited 79 to 241 s per run for the host. No request failed on either build. p99 of reads / writes, in ms:

| Build | Buckets of node-3, during its event | 1 to 2 s after the return | 3 to 4 s after it |
|---|---|---|---|
| `2ea5ae83`, one run | 115 / 221 | 218 / 397 | 106 / 161 |
| `feaa2973`, three runs | 55 / 102, 63 / 122, 61 / 124 | 129 / 221, 130 / 222, 146 / 235 | 6 / 12, 12 / 22, 6 / 10 |

## Cost to a reconnect storm

None was found. `reconnect-storm.toml --scale 0.1 --nodes 9 --rate 12000 --duration 8s --warmup 4s --processes 4`, unpinned on 32 idle cores, three alternating runs. No request failed.

| Build | Affected read p99, ms | Write p99, ms | Requests per operation |
|---|---|---|---|
| `2ea5ae83` | 7.0, 6.4, 6.0 | 13.3, 13.1, 11.8 | 1.15 to 1.16 |
| `42396714` | 5.7, 6.2, 6.1 | 11.6, 11.9, 12.6 | 1.11 to 1.13 |

## Not done

- The dial and accept limiters moved into `flow/handshake` with their rates unchanged. Merging them further needs the storm workloads at full size, which were not run.
- Idle cost bounds the run on four cores. Heartbeats are a third of its calls; aligning the timers of a process would save an estimated quarter of its wake-ups.
- Each node's copy of the directory took 0.06 s to load at 5,940 buckets, and grows with them.
- A zone that returns to starved cores still causes a collapse. `zone-outage.toml` with `--processes 2 --rate 1500` on four cores failed 29% of its requests, and 27% at `2ea5ae83`,
  in one run each. The failures began with the return, when the cores were full and the generator fell behind. That was not profiled.
- A node with 4,000 partitions is no faster: 1.8 s before and after, and 3.1 and 3.0 s for all three nodes (one run each, four idle Xeon cores).
