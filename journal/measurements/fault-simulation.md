# Fault simulation

## Problem

The protocol's dangerous cases need three or four faults in one order, within milliseconds. Tests with real processes
reach a few such orders a minute. We wanted at least 100,000 schedules against the production code, at under 0.3
core-seconds each.

## Design

| Question | Choice | Rejected, and why |
|---|---|---|
| What runs | `node.Start`, Pebble included, inside `testing/synctest` | A model of the protocol. Every bug below was in code that a model would leave out. |
| Determinism | Seeded draws, and a full trace of every run | A deterministic scheduler. It needs a patched Go runtime, or a product written as state machines. Not tried. |
| Crash | Close the endpoint, clone the mark, clone the filesystem, and let the old node shut down on the old one | Failing the old node's I/O, which would test error paths that a crash never runs. |
| Finding a lost write | Look into the stores: the voters that lack a confirmed version must not form a quorum | The history alone. It needs a read from the wrong quorum before an overwrite or anti-entropy hides the loss. Both are checked. |
| Chunked bodies | Two blobs of a few bytes, and rarely a real body above 256 KiB or 1 MiB | Always large bodies: each crash and snapshot copies the whole disk. |

Only the log's fsyncs take simulated time. Pebble syncs with a `sync.Mutex` held, and synctest does not advance the clock
while a goroutine waits for a mutex.

The trace stores each message undecoded and formats it only after a failure. Bugs 2 to 4 were diagnosed from
traces, without a rerun.

## Searches

One process per core with `GOMAXPROCS=1`, ten processes, on an AMD EPYC, under background load.

| Fault mix | Seeds | Failed | Seconds per seed |
|---|---|---|---|
| mixed only (5028575) | 1 to 1,500 | 5 (bug 1) | 0.10 to 0.15 |
| mixed only, bug 1 fixed | 1 to 20,000 | 3 (bugs 2 and 3) | 0.16 to 0.17 |
| with focused seeds (6fb90c3), all fixed | 1 to 8,000 | 0 | 0.21 to 0.23 |
| any number of wipes (861e327, `-exceed-bound`) | 1 to 4,000 | 0 | 0.15 to 0.17 |
| focused (861e327) | 100,001 to 110,000 | 0 | 0.17 to 0.19 |
| focused (e3e8ec8) | 9,657 of 110,001 to 120,000 | 1 (bug 5, which ended its shard) | 0.15 to 0.17 |
| focused (3d4ee7d), on 100 cores | 1 to 100,000 | 1 (bug 6) | 0.25 in one shard |
| focused (97a98d3), on 112 cores | 1 to 100,000 | 3, none a defect of the product (below) | 0.14 to 0.26 |
| focused (5aee338, bd78d68, b05f029) | 6,300 from 200,001 | 0 | not recorded |
| focused (75a3163, 5e3bf0e, 65f5936) | 7,200 from 210,001; 7,200 from 220,001; 7,600 from 230,001 | 0 | not recorded |
| a quarter each with `-drains` and with `-split-rate 1 -full-faults` (35fe34e) | 48,400 from 200,000 | 0 | not recorded |
| the same (f286b0d) | 56,400 from 400,000 | 1 (below) | not recorded |

**Seed 432301** failed the check of promise 3. A client named a config that was chosen, but that no quorum had installed. The source that leaves in it
asked a quorum, found nothing newer, and stored the write at a quorum of its own config, as `catchUp` allowed. That was
[a bug of the product](../bugs/outgoing-source-serves-newer-client.md), and the checker is unchanged.

The three failures at 97a98d3:

- **Seed 47506** reached a documented wait: a system bucket with three sources, one lost and two rebooted. The simulated operator
  did not confirm the disks, because it judged "lost" under a config that only the lost disk had installed. It now asks the node.
- **Seed 95189** exceeded the fault bound. A new bucket named an incarnation that a restored disk had forgotten, so it began with a
  lost source, and a second disk was restored 55 ms later. The bucket refused requests, as it must. The bound now sees such a source.
- **Seed 72425** timed out in porcupine, on a key with 29 writes of unknown outcome. A separate search of the trace, which treats
  unobserved writes with equal conditions as interchangeable, found a linearization of all 252 decided operations. The
  checker does not use that symmetry, so such a key can still end undecided.

The failing seeds are in `TestSeedsThatHaveFailed`. Those below 13,000 failed under the first fault mix and draw other schedules now, so
the scripted tests below are the real regression tests.

## Bugs found

1. **An immediate move waited for hours** (seeds 334, 387, 707, 716, 807). The proposer stamped the move with its own clock,
   and the destination waited until its clock got there. Now only a move that was scheduled waits.
   `TestImmediateMoveIgnoresClocks`.
2. **Bit rot in the only copy of an unacknowledged write stalled that source's feed for good** (seeds 4227, 9105). No peer
   could apply the row, so the copies never matched, and a peer that needed this source for its recovery never recovered. A
   damaged chunk of an abandoned upload did the same until it expired. `TestDamagedPartialWriteDoesNotBlockRecovery`.
   - Skipping the row is wrong: the write may have been acknowledged, with its other copy unreachable.
   - Rolling the entry back once the other sources lack it is wrong too: this source's vote may be in flight, and would
     complete a quorum with a late copy. The repair first has an unchanged config chosen, which fences that vote, and asks
     again. `TestRollbackFencesVoteForDamagedWrite`.
   - Requiring a quorum of the other *voters* deadlocks if one of them has rebooted and waits for this feed. The repair
     accepts a recovery quorum in which it counts itself as lost, as R11 does.
   - The first fix also rolled back conditional writes. But such a value has been chosen, and nodes may have copied it into
     their directories, so a second value could get its version. It is rebuilt from the acceptors instead.
     `TestDamagedConditionalWriteIsRebuiltFromAcceptors`.
   - An entry on one copy only, whose damaged chunk had expired everywhere else, was not rolled back. No seed reached this, and it was
     [fixed later](../bugs/damaged-object-stalls-sync.md).
3. **A leaving source coordinated a write** (seed 12563). The node was behind the client. Its catch-up joined one that was
   running for an older version, and it then served under the config that it had. The write reached a proper quorum, but
   promise 3 forbids the acceptance. Catch-ups are now keyed by version, and a node that is still behind refuses unless a
   quorum has nothing newer. `TestSourceBehindClientDoesNotServe`.
4. **A conditional write spun** against a source that held a higher version damaged: 73,000 Paxos requests in the 60 s of
   seed 9105. No check failed on it; it showed in the trace's message counts. It now backs off.
5. **Pebble retried a failing compaction without backoff** (seed 116566) while the store was still opening. On a real machine
   that occupies a core until the index is closed. In the simulation it stops the clock, and the watchdog ends the process.
   The store now starts no compaction once it has failed. `TestCompactionOfCorruptTableIsNotRetried` in `internal/storage`.
   Pebble also retries a failed flush at once. That loop remains, and ends when the store is closed.
6. **A chosen config stayed unknown to every source** (seed 18416). Its proposer, which was no source, lost its disk before it
   told anyone. The move waited for the next proposal. An acceptor now finishes a proposal after 5 s.
   `TestAcceptorsFinishProposalOfLostProposer`.

## The first fault mix was too weak

It passed 19,997 of 20,000 seeds, which looked good until [rules were removed](rule-removal.md). With many faults at once
few moves complete, and overwrites of four keys erase the evidence of a loss. Five seeds in eight now focus on moves,
recovery or conditional writes. Those lose writes and feed requests with a reset instead of a timeout, block anti-entropy,
cut single links, and (except for the last) write keys that are never overwritten. The durability check also looks at
chunks now. These changes were made together, so their gains are not separated.

| Removal | First failing seed before (of 200) | After (of 300) |
|---|---|---|
| R1: a joint quorum needs only the old set | none | 105 |
| R1: an acceptor under any incarnation | none | 121 |
| R6: an entry without its chunks | none | 3 |
| R9: one old source suffices | none | 72 |
| R9: no sync under the joint config | 128 | 7 |
| R9: evidence survives an abort | none | 15 |

## Splits

Half of the seeds split their buckets. A separate stream decides that, so the other half draws the same profiles as before. With the
existing fault mixes a run committed one split on average, because a split needs all three sources of its child. Half of the
runs with splits therefore have short faults that follow the steps, and the average is two.

Seeds 1 to 100,000 ran once, on 14 cores of a loaded machine at 0.34 s a seed, while the code still changed:

| Commit | Seeds | With splits | With a committed split | Failed |
|---|---|---|---|---|
| f1e910f | 1 to 22,450 | 11,296 | 9,130 | 0 |
| d95ed63 | 22,451 to 27,300 | 2,433 | 1,966 | 0 |
| 90cfe80 | 27,301 to 60,350 | 16,505 | 13,391 | 1 (bug 8) |
| d3f44c7 | 60,351 to 100,000 | 19,822 | 15,995 | 1 (seed 78990, below) |

At 75f5315, seeds 1 to 100,000 ran again on 160 cores, in 212 s, and none failed: 50,057 had splits, and 102,039 splits
committed. At 90cfe80, 800 seeds with `-exceed-bound -split-rate 1` passed too. The first search reached:

| Event | Count |
|---|---|
| Splits started, joint, committed, settled | 165,025; 114,511; 101,526; 99,052 |
| Aborted while pending, while joint | 50,511; 12,985 |
| Committed by a child, in a hashed bucket | 23,516; 29,963 |
| Configs with a recovering source while pending, joint, committed | 19,516; 3,938; 3,324 |
| Changes of settings in those steps | 13,250; 4,089; 5,277 |
| Changes of status in those steps | 18,059; 3,966; 5,746 |
| Split buckets deleted, reopened | 11,084; 851 |
| Moves of a child committed | 19,601 |
| Open uploads that passed to a child | 10,609 |
| Losses of a disk while one of another partition was damaged | 8,917 |

### Bugs found

7. **A private object was served to a key without rights** (seed 785 with `-split-rate 1`). A forwarder knew only the parent's public
   config, and had the read served under the child's private one. Both had the same number, so it did not check the right again. It
   now compares the partition too. `TestForwarderRechecksPublicReadUnderChildWithEqualVersion`.
8. **A parent kept a child's keys for good** (seed 35752). Bit rot destroyed the log frame that had removed them, the replay restored
   them, and a later state record said that they were gone. The copies never matched. The record now holds the disk's
   damage count, and the removal runs again when that has risen. `TestParentRemovesChildKeysAgainAfterUntracedDamage`.

Three failures were defects of the simulation:

- **Seed 78990**, without splits, reached the documented wait of seed 47506. The simulated operator still judged the acceptors under a
  config that only the lost disk had installed. It now uses each node's own. 60 repetitions did not reach the wait again, before or after
  the change, so only the trace supports the change.
- The first check of R17 took the config in the reply to a write for the one that stored it. It is the one that admitted it.
- A search process grew by about 15 MB a seed, and 14 of them exhausted the machine's memory. About a third of the heap survived each
  collection, so at `GOGC=400` it grew exponentially. The search now has a memory limit.

### What the seeds catch

Each removal ran on seeds 1 to 200 with `-split-rate 1`, before delayed puts and blocked configs were added. [Rule
removal](rule-removal.md) has the scripted tests.

| Removal | First failing seed |
|---|---|
| R14: a joint key needs only the parent's majority; only the child's; any four sources | 6; 9; 55 |
| R14: the non-blocking paths ignore the joint step | 32 |
| R14: the commit needs no evidence | 23 |
| R14: a child source votes under any incarnation | 66 |
| R14: the parent never removes the child's keys | 5 |
| R15: uploads are not routed | 3 |
| R15: scans, feeds return rows outside the interval | 1; 5 |
| R16: a listing continues after the boundary; forgets its last item there; ends there | 5; 53; 5 |
| R17: a child does not inherit the state | 42 |
| R17: a change is acknowledged once chosen; visits only the known partitions | 122; 8 |
| R17: a deletion lists only the root under the seal | 141 |
| R17: a deletion does not seal the child | none; 2 after the monitor began to check the seals |
| R14: a child source discards without reading the directory; a successor does not carry the child; a child ID is reused; a child source goes on voting under the view | none |
| R15: accepted R7 values are not routed; unpinned chunks are not copied | none |
| R16: a page does not stop at a joint split point | none |
| R17: a public read is not authorized again in the child | none |

## Searches with full voters

A quarter of each search used `-full-voters`, and a quarter each `-drains` and `-full-faults`. None of these seeds failed: 610,000 to 629,999 at d08967c,
630,000 to 649,999 at d1210f8, 650,000 to 669,999 at 0604aa3, 670,000 to 685,999 at f0fc9f3, and 686,000 to 709,999 at eedc588.
