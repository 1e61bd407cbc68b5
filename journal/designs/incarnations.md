# A new incarnation at every start, and its cost

## Problem

A node kept its incarnation if its disk had reached the high-water mark. A snapshot of a machine restores the mark too, and a node may
have run on another disk meanwhile, so an outdated disk could vote. Suspension and its special cases narrowed that, but never closed it.
Every start now takes a new incarnation (R11). Only the simulation can still keep one, by `SimulatesResume`, to imitate a machine that resumes with its memory.

The price is two config versions and a sync for each partition at each start, and a bucket that waits if a source restarts while another is down.

## Time from a start to the last vote

`go run ./benchmarks/restart --binary ./reelstore --buckets N`: three nodes share three cores of an AMD EPYC, and each holds every partition.
Other work kept the machine at load averages of 11 to 90. Each cell is the range of all runs, in seconds.

| | 70, one node | 70, all nodes | 4,000, one node | 4,000, all nodes |
|---|---|---|---|---|
| `3f307f1`, which keeps the incarnation (3 runs) | 0.05 | 0.35-0.41 | 0.49-0.64 | 0.86-1.08 |
| A new incarnation (6 and 9 runs) | 0.39-0.43 | 0.43-0.60 | 3.2-6.1 | 5.5-11.9 |
| Stagger only among recovering sources (3 and 6 runs) | 0.13 | 0.41-0.43 | 3.2-6.1 | 6.0-12.4 |
| The same, and each node queues its own share first (3 runs; **kept**) | 0.14-0.21 | 0.57-0.70 | 5.4-6.2 | 10.4-12.5 |

- With 70 partitions, most of the time was the stagger of 0, 150 or 300 ms, which a node that restarts alone does not need.
- Wrong guess: that the stagger only avoids competing proposals. It also ordered the queue. Without that order, the restart of all nodes was slower in each of three
  alternating pairs: 11.5, 12.4 and 12.3 s against 9.2, 7.0 and 10.8 s. With it, 12.5, 10.4 and 11.9 s against 11.9, 10.9 and 10.8 s.
- The restart of all nodes may still have lost a little. With 8,000 buckets on six nodes, run side by side, it took 12.9 and 16.7 s against 10.4 and 15.7 s. In a second pair, at a load
  average of 160, it took 47 and 17 s, and the earlier build failed.
- With 4,000 partitions nothing was gained. The time is CPU time, and the profile is flat: the benchmark's readiness polls take 21% of the restarted node, the recovery steps 21%,
  and the log's writer 10%. One message for the Paxos phases of many partitions was not tried.

## Clean-stop record: tried, and not kept

A stopping node fences its sources, appends a nonce to its log, and stores that nonce in its node record. The conditional write that registers the next
incarnation removes it. If the disk holds the same nonce, the node acts as after `node confirm-disk`. That is simpler than keeping the incarnation, which the store
chooses before the network is up. The prototype had 149 lines besides its tests, and was not committed.

It worked: a source that had stopped cleanly recovered beside a stopped one. 1,200 seeds passed, with 2,432 clean stops, 924 of them recorded, and 567 restored disks.
It needed six rules:

| Rule | Without it, in a scripted test |
|---|---|
| The disk holds the nonce. | An earlier image loses an acknowledged write. |
| Only a source that voted until the stop is confirmed. | A restore, a start and a clean stop lose an acknowledged write. |
| A start joins no recovery quorum until it has registered. | Two images of a clean stop, restored after a start that could not register, fork the configs. |
| The nonce is consumed. | No test failed. |
| The node refreshes the directory first, and confirms no source with a newer config. | No test failed without the refresh. |
| The nonce is void after a forced recovery of the system bucket. | Not tested. |

The third rule decided against it. Every recovery after a power cut would need a write to the system bucket, where R12 needs only a read. It also refused the promise of a restarted
survivor in `TestForcedRecoveryLeavesCommittedChildItsKeys`. And the gain is narrow: the record needs a quorum of the system bucket without the restarted node, so it does nothing
for a cluster of three, and the bucket is unavailable during the stop in any case. It saves one `node confirm-disk`.

## The length of the lineage

A disk remembered 1,024 incarnations. With one source stopped, 1,024 restarts of another that each wrote to any bucket displaced the incarnation that the config named. That source
then counted as lost, so `confirm-disk` had no effect, and a forced recovery would not have synced from it (`TestWaitingSourceOutlastsMoreRestartsThanLineageLength`).
Keeping only the named incarnation does not suffice: a cursor of any later one may prove a restore. So the lineage keeps all from there on that have written, and shrinks after the recovery.

## Found on the way

A proposal takes each source's standing from a probe. If `node confirm-disk` arrived between that probe and the prepare phase, the confirmed node completed a majority for a
config that named it as lost. With two copied directories, only a forced recovery then helped. `TestConfirmDiskDuringProposalEndsTheWait` failed in 7 of 8 runs.
A source now makes no such proposal unless the acceptors that it has probed can choose it.
