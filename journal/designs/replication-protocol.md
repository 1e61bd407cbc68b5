# Replication protocol

**Problem.** A bucket moves while thousands of clients hold an old config. No acknowledged write may be lost, and a dead
server may stall a bucket for 50 ms at most.

The family is fixed (a numbered config in every copy), and the rules R1 to R13 were modelled before any code was written.
This entry records what the implementation had to decide. Options without numbers were reasoned about, not measured.

## Rejected before building

| option | why not |
|---|---|
| switch on wall-clock windows alone | loses writes under clock skew |
| Raft per bucket | an election stalls the bucket just when the retry storm arrives |
| read leases | writes stall until a dead holder's lease ends, and safety would depend on clocks |
| purge tombstones | needs a fenced round among all sources, and interacts badly with R7 and restored disks |

## Decisions

**The fence lives in the log's append lock.** A read-write lock per bucket would make an install wait for the writes in
flight and make readers wait for the install's fsync. Instead each replica has a *pending* state, which changes under the
append lock in log order, and a *durable* state, which is published after the fsync. Writes check the first and reads the
second, so neither waits for the other. A refused write also waits for the fsync, because the config that it returns may
not be durable yet.

**Large bodies are chunks in the feed, and every RPC is unary.** Streaming a body to three sources under one fence would
restart a 5 GB upload at each config change. Staging chunks outside the feed would lose them in a move followed by one
crash. With chunks as feed rows, only the final small entry needs the token, and a move carries an unfinished upload along.

**An accepted R7 value is a hidden entry whose version is the ballot.** "Import keeps the higher ballot" is then the
ordinary entry rule, and verification, fingerprints and chunk pinning need no second path. It opened one hole that the
model does not have, because there the row carries its value: the source can drop the instance between the end page and
the fetch, and the puller would then hold neither the accepted value nor the entry that superseded it. The puller now
fetches that entry when an instance has gone.

**Evidence is kept in memory.** The model keeps R9 and R11 evidence across versions, with
`joint_version` and incarnation checks to void it. Here that of R11 is a local variable of one step, and a new version starts the
step again. Cursors make the repeat cheap. That of R9 [continues](../bugs/moves-starve-requested-split.md) across versions with the same sources, so verification is repeated in full
only if a source reboots during the joint phase.

**`lost` is derived, not stored per bucket.** The store remembers the incarnations since its disk was last lost. A source
is lost if its config says so or names an incarnation outside that list. A flag per replica would have marked a new,
empty node as lost for every bucket that it had not yet installed when the power failed. The list also catches a restored
and rebooted disk as soon as it sees a config that names an incarnation from after the backup.

**Anti-entropy is announced, with fingerprints.** Polling costs every pair of nodes a message even when idle. Plain
announcements make six feed reads and six cursor writes of every write, although all three copies nearly always have it
already. With a content fingerprint in the announcement, equal copies only advance a cursor in memory. The same shortcut in
the feed request makes recovery after a power cut constant-time per bucket.

**A late window is extended, but the planned time is kept.** If the extension replaced the planned time, a finished
backfill would have to wait for its own estimate. The move record keeps `ScheduledAt`, and the joint config may come at
any time after it.

**A forced recovery is a joint config.** A config with one source would acknowledge writes on one copy. With the survivor
as the old set and two joining sources, every quorum has two copies, and R9 finishes the rebuild with no new code.

**A losing conditional write can say that it stored nothing.** Once the base is two versions old the winner is unknown.
Reporting an unknown outcome each time would make counters and locks awkward to build. The coordinator knows whether it
ever offered its own value, and the client knows whether another attempt exists, so together they can usually report a
plain conflict (`CodeSuperseded`).

## The cost of a backfilled object

Three million thumbnails took 77 s to move. Keys arrive in feed order, which is random in the index, so both sides paid a Pebble
lookup per row, and the destination paid it again for each further source.

| option | result |
|---|---|
| copy in key order | not built: the source would read bodies at random |
| the whole row in the feed | not built: more index bytes for every write, and a format change |
| the source decodes the log around the first key, and checks each row against the feed (chosen) | 14 to 5 µs per entry, and 3 with row blocks |
| the destination keeps a 64-bit hash of what it has imported (chosen) | no lookup for a repeated row; not timed alone |
| pages overlap, and one core runs three batches of 512 in place of one of 256 (chosen) | not timed alone |

Only a pending source uses the hashes, so verification (R9) follows any collision. Together with the
[cheaper import](storage-engine.md#cpu-per-write-and-per-imported-entry), 600,000 objects moved in 5.1 to 6.3 s instead of 15.2 to
17.3 s (three alternating runs). With each node pinned to one core, 800,000 took 12 s.

Six batches at a time moved 3 million in 26 s, with a p99 of 14 ms (reads) and 25 ms (writes) on 12 cores, with cgo. Three batches and smaller
verification pages took 41 s, with 11 and 24 ms on 16 cores, and 35 s, with 6 and 14 ms, on 24. The slower setting is kept, since latency is the tighter target. An
alternating comparison of the two was inconclusive, because its host was contended.

On real one-core machines under the main job, 600,000 objects took 106 s: both surviving sources were at 98% CPU.

## The large move on real one-core machines

Five servers carried the main job's mix, half of it on the 3 million thumbnails, and the backfill source was killed halfway. **Each row is one run; the destination
varied, and other changes lay between the builds.** The machines' speeds differ, so only the profiles say what each change gained.

| build | operations/s | move | affected read / write p99 | unaffected | stall of the thumbnails, of any bucket | small move |
|---|---|---|---|---|---|---|
| before | 3,000, an overload, for 138 s of the move | 230 s | 610 / 635 ms | 176 / 303 ms | 215 ms, 1.04 s | 2.2 s |
| yield in proportion to the work; batch sizes varied | 1,500, for 138 s | 207 s | 149 / 293 ms | 79 / 146 ms | 223, 648 ms | 1.7 s |
| cheaper import, but by a bug no index compaction at all | 1,500, throughout | 164 s | 50 / 80 ms | 39 / 66 ms | 130, 186 ms | 1.6 s |
| the same with compactions at 20 sublevels (chosen) | 1,500, for 168 s | 206 s | 76 / 158 ms | 25 / 40 ms, before the kill | 199, 440 ms | 1.7 s |
| eight batches in flight, three of them fetching; one machine was lost | 1,500, for 168 s | 210 s | 114 / 188 ms | 98 / 192 ms | 416 ms, no quorum | 2.2 s |
| a second feed followed during the copy; four servers | 1,200, for 168 s | 218 s | 70 / 121 ms | 63 / 97 ms | 166, 340 ms | 4.6 s |

The small bucket grew from 3,000 to 16,000 entries over the runs. A further run was aborted, because one source had failed to start. **The target of 180 s is missed.**
The destination's core is the limit: it was about 90% busy, half of that outside the process, and about 35% busy before the move. Scanning the other two feeds takes about 25 s more, and so does verification.

- **Pacing.** A busy destination slept up to 100 ms per batch, even one that only compared rows. Its own import kept it busy, and it copied 11,500 objects a second.
- **Page cache and compaction.** Writes to the page cache were 20% of the destination's process, and index compactions, their writes included, 24%. With direct writes and deferred compactions,
  `BenchmarkImport` on one core fell from 8.6-10.1 to 6.2-7.5 µs per entry (three alternating runs). That build had the bug, so this overstates the gain.
- **The bug.** Pebble never asks again for a compaction that its scheduler has refused. A test found that before the change was merged.
- **The source** spent 15% of its time seeking feed rows, and under 4% once it stepped to the next one.
- **Batches** of 128, 256 and 512 rows, alternated every 15 s, copied equally fast. The p99 was a little lower with the smallest; 256 is kept.
- **Cache nodes** started after the kill in the chosen build's run, because the backfill made a source look saturated. Every live node became one, and the copy slowed from 24,000 to
  14,000 objects a second. Not changed.
- **Following a second feed** (commit 9fef676) removed both pauses for scans. On one machine, with one processor per node, 600,000 objects moved in 10.9 and 11.5 s against 13.8 s. That is too
  few runs, and the real run showed no gain, so it was removed. It is the first thing to measure again.

The 3.0 s stall of the 200-machine run did not recur on a bucket with a quorum. It equals the clients' timeout, and each shard there sent that bucket about one write a second, so it was
probably a single write that timed out at saturated sources. That is an inference.

## Recovery of 20,000 buckets after a reboot

Six nodes on two cores took 46 to 65 s. The profile was flat, so requests were counted: about 60 per bucket, of which 18 were Paxos
messages where 12 suffice. Three sources proposed against each other, every round failed until the directory had recovered, and both
configs were recorded. One run each, unless two figures are given:

| changes, cumulative | time |
|---|---|
| staggered proposers, a wait for the directory, both steps in a row, the first config recorded only after 5 s | 39 s |
| cached records, a Bloom filter that is refilled after the restart, 128 steps at once in place of 256 | 37 s |
| `idmap`, and the hot path's changes of that time | 31.5 and 31.6 s |

The target is 30 s. About 40 requests per bucket remain. One config in place of two would remove a third, but changes R11.
