# Promise check

The tests that came with the code share one recorder and one checker (`internal/tools/history`), and were written with the
design in view. This check was made by a model that had written none of the code: it listed the promises, read the core
against R1 to R13, and recorded real clients with a recorder and a checker of its own (`test/promises`).

```sh
go test ./test/promises -timeout 30m     # about 5 minutes
go test ./test/promises -v -rounds 12 -timeout 2h   # each fault 12 times
```

## Promises

| Promise | Stated in | Checked by |
|---|---|---|
| An acknowledged write survives crashes, moves, backfill and one lost disk | guarantees 1 | Read-back of every key after the faults |
| Each key is linearizable, through both protocols, for stale clients too | guarantees 2 | Porcupine on each key |
| Of conditional writes on one state, at most one succeeds; a failed condition did not hold | client.md, s3.md | CAS counters; Porcupine |
| A listing reflects every operation acknowledged before it | guarantees 2 | Each listing, paged, with and without a delimiter |
| A download never mixes versions; the ETag is the MD5 | client.md, s3.md | Every byte of every read |
| A cached read sees an acknowledged overwrite | client.md | A hot counter, read through cache nodes, forwarders and gateways |
| A stale client reaches the right store | guarantees 3 | Clients that idle for many versions; removed copies are discarded after 100 ms |
| A config version never falls, and never has two configs | guarantees 4 | Each copy's config, polled every 20 ms |
| Copies match within 60 s; one copy accepts no write | guarantees 5 | `bucket verify`; `TestOneCopyAcceptsNoWrite` |
| A refused write never takes effect, and an unknown one at most once | guarantees, client.md, s3.md | The same histories; `TestRepeatedBucketChangeTakesEffectOnce` |
| Only an empty bucket is deleted; a re-created one is empty | R13 | Create, racing put and delete, and re-create, through random clients |
| Crashes, reboots, a power cut and a wiped or restored disk need no command | recovery.md | Every bucket must be healthy within 60 s, without one |
| The feed leaves no gap in a backfill | R8, R9 | The gap count of each move |
| A key reaches only its buckets; bad input gets an error | operations.md, s3.md | `TestBoundaryRequestsAreContained`; anonymous requests |

Not checked here: bit rot, full disks, partitions, clock skew, the loss of unsynced writes, forced recovery, drains, bounded
memory and every speed target. A reboot here only removes the mark. The simulation and the other suites cover some of these.

## Method

Six one-core server processes share six cores with the clients: six Go clients (half of them with a pool so small that nodes
forward), six AWS SDK clients without retries, and twelve Go clients that mostly idle. Bodies have 16 bytes to 2.2 MiB, and a
quarter of the S3 uploads are multipart. Two operators race to start, schedule and abort moves through the CLI, of the
system bucket too. A round injects ten faults in random order: kill, pause or reboot of one or two nodes, a reboot of all, a
wipe, and a restore with and without the mark. Only a disk loss waits for the recovery from earlier faults.

## Defects found

No run lost an acknowledged write, forked a config or returned a stale object. All defects were outside the register and
move protocols. Each was reproduced by a test before its fix, except where noted.

| | Defect | Fix | Test |
|---|---|---|---|
| 1 | A forwarded Put with a negative size made a hedge delay negative, and the node panicked. Any key with a write right could stop every node that is not a source of its bucket. The decoders had been fuzzed, but the request is well encoded. | Validate the content before forwarding. | `TestForwardedPutWithNegativeSizeIsInvalid` |
| 2 | After a public bucket was deleted and a private one created under its name, an S3 gateway authorized anonymous reads by its old config and then followed the name to the new bucket. | Check a public right again after the read. | `TestPrivateBucketInheritsNoAnonymousAccess` |
| 3 | A delayed first attempt of `DeleteBucket` deleted the next bucket of that name, if empty. One of `CreateBucket` undid a deletion. | A deletion names the bucket ID. A creation derives the ID from a request ID. | `TestRepeatedBucketChangeTakesEffectOnce` |
| 4 | A repeated `CreateBucket` reported success on another client's bucket. A repeated `DeleteBucket` reported "not empty" while its first attempt could still run. | The same, and an unknown outcome for a failure after such an attempt. | The same |
| 5 | An interrupted deletion returned "unavailable" (S3: 503), and the sources then finished it. | An unknown outcome once a seal has been proposed. | `TestInterruptedDeletionHasUnknownOutcome` |
| 6 | In a joint config with one staying source down, a rebooted destination could not recover, but answered probes, so the move was never aborted. The bucket refused requests although its old set had a quorum. | Such a destination counts as unreachable while there is no quorum. | `TestMoveAbortsIfRebootedDestinationBlocksQuorum` |
| 7 | A node cut off from the system bucket answered a lookup with a config older than the deletion that the client had seen, and the client reported "no such bucket" for the re-created one. | Such a lookup fails as unavailable. | `TestStaleDirectoryDoesNotDenyRecreatedBucket` |
| 8 | Two variants of 7: the client knows of the deletion but not its version, or it joins a lookup that began before the creation. | Ask for a later version; repeat the lookup. | None: found and fixed by reading |

Reading found 2 to 8, and requests with extreme fields found 1. The fault runs found nothing.

## Read and found sound

- `AdmitClient` answers `CodeUnknownBucket` from a disk that is not proven current. The client treats that like a redirect
  without a config: nothing was stored, and the next source is tried at no cost. The answer shows no config and no bucket
  name, so it needs no authorization, and it never becomes "no such bucket".
- `replaceJoiningSource`: the old set is the survivor alone, so the survivor is in every quorum and is the only acceptor.
  R9 evidence is collected per version, so none carries over to the new joint phase.
- The rollback of a damaged entry drops an R7 instance's history on one source, but the new config version that it
  forces restarts every proposer.
- The read that runs on the connection's reader, and the ring cache of index rows.

## Can the checkers fail?

Each rule was removed from the server, and the run repeated once.

| Removed | `test/promises` | `bench workloads/faults.toml` |
|---|---|---|
| A read's confirmation by a peer | 7 violations | 2 violations, exit status 1 |
| The second copy before an acknowledgement | 3 violations | not run |
| Paxos for conditional writes | fails: a move stalls on two contents of one version | **passes** |
| The cache's confirmation | 1 violation | not run |

`internal/tools/history` does fail on a wrong server. But that workload has 0.1% conditional writes, which evidently do not
race, so it is no evidence for R7. A promise without any record shows as "not tested" and does not fail a run.

The first version of the hot-key test had 64 readers, and no source named a cache node. With 768, cache nodes served 72,327
of 129,540 reads. The first recorder counted a refused TCP connection as an unknown outcome, and an unknown delete excuses a
missing object; it now counts as a refusal.

## Runs

On six cores of a shared 32-core AMD EPYC machine; the last run on four. No run had a violation. Operations include failed ones.

| Server | Faults | Operations | Listings | Moves committed, aborted | Bucket cycles | Copies matched after |
|---|---|---|---|---|---|---|
| Before the fixes | 100 | 148,430 | 4,707 | 261, 109 | 582 | 1.6 s |
| `d4dd6a8`, after the fixes | 120 | 233,355 | 8,312 | 321, 129 | 897 | 1.0 s |
| `98f1405`, built with `-race`; no data race | 30 | 44,084 | 893 | 52, 11 | 102 | 4.3 s |

The hot-key run on `d4dd6a8` made 1,564,712 reads, 916,161 of them answered by cache nodes, beside 805 increments, moves and
24 pauses. Repeat the check after any change to the data path.

## Found by this check, and fixed later

- A client with a write right could store [two bodies under one chunk ID or token](../bugs/two-contents-under-one-version.md).
- An entry's chunks were [looked up under the append lock](../bugs/large-commit.md).
- A delayed attempt of `bucket move` or `abort-move` could [start or abort a later move](../designs/commands-and-rights.md#abandoned-commands).
- A put whose bucket was re-created after its token was [refused as invalid](../bugs/put-into-recreated-bucket.md).
- An S3 gateway followed an [ACL change from public to private](../../docs/reference/guarantees.md#commands-and-rights) only when its directory did.

## Repeat on `97a98d3`, after the last fixes

Another model that had written none of the code ran each command once from a fresh clone, on eight cores each of the same
shared machine. Neither run had a violation.

| Run | Counts | Copies matched after |
|---|---|---|
| `test/promises -rounds 10`, fault test | 100 faults; 377,118 gets, puts and deletes, failed ones included; 14,537 listings; 356 moves committed, 175 aborted; 1,888 bucket cycles | 5.4 s |
| The same, hot key | 2,205,257 reads, 961,317 of them from cache nodes; 1,022 increments | 60 ms |
| `bench workloads/faults.toml` | All five promises held: 279,495 operations checked, 52,053 written keys read back, 9,143 write requests checked for stale clients, 1,284 config reports, 201 buckets compared | 142 ms |

Reading the data-path changes since `98f1405`, and the non-blocking read of `e236f06`, found no breach of R1 to R13.

- `finishProposal` runs both Paxos phases, with R12's directory check, so it is one more proposer under R2. Its accepted
  value cannot be nil at the watched version: only `Discard` clears it without a new version, on a node that the fence
  bars from voting. A config change that returned an error after one acceptance, such as an ACL change, can now take
  effect by itself about 5 s later. Before, it waited for the bucket's next proposal.
- `seglog.syncData` retries only on `EINTR`. Any other errno fails the store before the mark advances. This was read, not
  run: an injected file system does not reach the raw system call.
- The non-blocking read checks the fence before and after the index, needs the same undamaged version from a voter that
  completes a quorum, and never joins a batch that has been sent. Every other case starts again as an ordinary read.

Two edits of checks were reviewed.

- `b116e88` is as strict as before. Its expected codes are unchanged, and `TestFrontend` fails when the token's MAC check
  is removed, and when a Put needs only the read right.
- `98f1405` is as strict on answers: each attempt is recorded, a wrong or missing object is not retried, and a read-back
  that gives up is still reported. It is looser on time: a step outside the measured load may be refused as overloaded
  for an hour, not a minute, so a server that stays overloaded after the load is reported that much later.

## Repeat on `3d76225`, after the data path was rewritten for speed

A model that had written none of the product's code read the data-path changes since `43d52c3`, added the tests below, and
ran them. **No run had a violation.** `test/promises` and `bench` had none on `7f7f5e1` either, which differs by renames.

| New test | Promise | How |
|---|---|---|
| `TestPromisesHoldThroughCacheNodesAndRelays` | All of the above, when reads are batched and writes forwarded | Eight nodes under the ten faults. The test announces the roles itself, to half of the nodes at a time, so they neither depend on the machine's speed nor agree. "Phones" open a new client for each call, which sends the bucket's name with the handshake. |
| `TestPromisesHoldUnderOverload` | A write that is refused as overloaded is never stored | 2,000 callers that ignore throttles list one bucket and upload new keys, during kills, pauses and moves. Every key is read back. |
| The predecessor of `TestClusterOfEarlierReleaseOpens` | An upgrade loses nothing and needs no recovery | `43d52c3` writes small, large and multipart objects and deletes. All nodes are killed with a move pending, and must keep their incarnations. |
| `TestPromisesHoldDuringRollingUpgradeAndRollback` | Two versions can share a cluster | One node at a time, in both directions, under the mixed load and moves. |

Each run had four or five cores of the shared machine. Operations are gets, puts and deletes, failed ones included.

| Run | Counts | Copies matched after |
|---|---|---|
| Faults, `-rounds 7` | 70 faults; 150,471 operations; 4,958 listings; 192 moves committed, 91 aborted; 450 bucket cycles | 3.0 s |
| Cache nodes and relays, `-rounds 7` | 70 faults; 228,731 operations, at least 71,487 of them reads from cache nodes; 5,008 listings; 185 moves committed | 1.0 s |
| Overload, `-rounds 4` | 16 faults; 45,690 operations; 21,026 attempts refused as overloaded; 6,307 puts refused, 1,202 unknown | 95 ms |
| Hot key, `-rounds 4` | 393,672 reads, 155,427 of them from cache nodes; 178 increments | 76 ms |
| Crash and upgrade, `-rounds 4` | 31,411 operations; 84 moves committed | 0.6 s |
| Rolling upgrade and rollback, `-rounds 4` | 55,361 operations; 120 moves committed | 0.9 s |
| The fault test of `43d52c3`, with its Go client, on the new server | 10 faults; 25,304 operations; its hot-key test also passes | 0.3 s |
| Relays, overload and hot key, on servers with `-race` and `GOMAXPROCS=4` | No data race; nor in the unit tests of the data path | 3.3 s |
| `bench workloads/faults.toml` | All five promises held: 279,616 operations checked, 52,038 keys read back, 8,700 write requests checked for stale clients, 1,178 config reports, 201 buckets compared | 65 ms |
| `test/acceptance`; simulation seeds 720001 to 721000 | No failure | |

Not exercised: whatever turns on only with a real network's round trip, which is poll moderation and most of the pacing of
rounds and the coalescing of writes. The machine's kernel has no `netem`. That code was read; it only delays messages.

### Defects found

All three were found by reading, and none was reproduced.

| Defect | Fix |
|---|---|
| A throttle for an admitted call travels in a frame with ID 0, and call IDs wrapped to 0 after 2^32 calls on a connection. That call could take the throttle as its answer, and report a stored put as refused. | `71222d1` skips the ID. |
| `TryUpdateAsync` waited for the append lock on the event loop. An entry with many chunks holds that lock for one lookup per MiB, and so stalled every connection, reads included. | `6637976` waits 100 µs and then uses a worker. |
| `ReadBatch` read the body of every changed key, up to 512 of them, although a reply holds 1 MiB. | `8ca7efd` stops at that size. |

[Removing each rule from the fast paths](rule-removal.md#the-fast-paths) found 16 gaps in the tests, which are closed.

### Edits of checks

| Edit | Verdict |
|---|---|
| `internal/tools/history/model.go` prunes the search | As strict. It only forbids transitions, and merges values that no event names. Its final state accepts anything, but only writes of unknown outcome can follow it. A mistake would report a false violation, not hide one. |
| `Result.KeepFailures` | As strict. A violated or undecided count of either check survives. |
| Shards own whole buckets; the read-back is pipelined | As strict. Each key still has one writing shard. With a server that dropped 7 acknowledged puts, `--processes 3` named all 7. |
| A run on several machines polls a moving copy every 100 ms, not 25, and less often after its move | **The same check on fewer samples** of promise 4. A run in one process keeps 25 ms during a move, and `test/promises` polls every 20 ms. |
| A run without the verify phase no longer demands a read-back because an earlier run had one | `reelstore check` on the histories still demands it. |
| `faults.toml` races conditional puts; the read-back waits for all shards' comparisons | Stricter. |
| The simulation, `test/acceptance`, `test/operations`, `test/s3` | Renames and a shared `clock.WaitUntil`, with the same timeouts. |

`bench` remains weak evidence for R4. A server that confirms no read had 1 violation in `faults.toml` (2 before), and one whose
non-blocking read ignores the peer's version passed a run of 25 s in three processes. The simulation finds the latter in 2 s.

## A deletion confirmed by the wrong bucket

After that repeat, one run of `TestPromisesHoldUnderFaults` on the same code did fail: a put and a deletion of its bucket both
succeeded, just after two nodes had rebooted and while one was paused. The run did not record whether the object survived.

Reading the seal, the fence and the listing found no way to lose it. It found another way to that result. A node whose copy of the
directory still had the previous bucket of the name, and whose probe of that bucket's sources failed, deleted the previous bucket.
That one was deleted already, so the node reported success, and the current bucket kept its object.
`TestStaleDirectoryDoesNotConfirmDeletionOfRecreatedBucket` reproduces this on the old code. **That it caused the observed failure is inferred, not shown.**

A deletion now reads the name from the system bucket. A client whose retried deletion finds another bucket under the name reports an
unknown outcome. The fault test's message now includes a read of the object, which will tell loss from a false success; its condition is unchanged.
`TestPutAndDeletionOfItsBucketNeverBothSucceed` runs a whole deletion at each step of a put, and has found no other cause.

On `e6cfdfe`, which has the server's fix, its author repeated the fault test and the cache-node test with `-rounds 5`: 100 faults,
780 bucket cycles, no violation. A throwaway variant with 16 concurrent bucket cycles was inconclusive on both the old and the new code:
it timed out in its wait for a healthy cluster, on the new code with a bucket still sealed, before it checked anything.

### Review of that fix, and a search for other paths

A model that had written none of the code reviewed `e6cfdfe` and `b7d0427`, and read the seal, the listing, the creation and
every use of a bucket's name. **It found no path that loses the object.** The test's change only adds a read to the message, and is as strict.

The stress had timed out because of its own wait: with 16 cycles, some bucket is nearly always sealed for a few milliseconds.
`TestConcurrentBucketCyclesUnderFaults` pauses its cycles during that wait, so a bucket that stays sealed still fails it.

| Server | Faults | Cycles | Violations |
|---|---|---|---|
| `6a07d36`, before the fix | 40 | 2,898 | 0 |
| With the fix | 40 | 3,159 | 0 |
| `6a07d36`, with only two reboots followed by a pause, as in the failed run | 48 | 2,489 | 0 |
| `0f34b9b`, the same | 49 | 2,374 | 0 |
| A mutant that ignores the sealed listing | 10 | not recorded | 323, the first after 0.2 s |

So the original failure was not reproduced on real processes, and its cause remains inferred. It fits: the path needs all three
sources of the previous bucket to miss a probe, and that run had two nodes rebooted and one paused.

Reading found six more defects, fixed in `3361707`. Each has a test; those in the simulation failed before the fix.

| Defect | Fix | Test |
|---|---|---|
| A retried deletion asked a second time who has the name. A stale node named the previous bucket again, and the client reported success: **the same symptom**. | The server tells a free name from one that a later bucket has. | `TestRetriedDeletionIsUnknownIfAnotherBucketHasTheName` |
| `bucket show` reported the previous bucket if its sources did not answer. A deletion that used that ID failed with "no such bucket". | Without an open quorum, ask the directory. The client repeats with the current ID. | `TestStaleDirectoryShowsRecreatedBucket`, `TestDeletionOfEarlierBucketIsRepeatedWithCurrentID` |
| A move, an abort or a change of settings failed with "no such bucket", or was judged by an unconfirmed config. | Follow the name. An answer that runs no Paxos round needs a quorum. | `TestStaleDirectoryAbortsMoveOfRecreatedBucket` |
| A change of settings that equalled a stale config's succeeded without effect, so a bucket could stay public. | Always propose. | `TestStaleDirectoryChangesSettingsOfRecreatedBucket` |
| Between a deletion and its record in the directory, a creation answered "exists", which is 200 in S3. | Ask the sources. Without an open quorum the creation is unavailable. | `TestCreationFollowsUnrecordedDeletion` |
| A bucket that was sealed in a joint config **stayed sealed** while the destination and one staying source were down. | The deletion step also aborts the move. | `TestSealedBucketAbortsMoveThatBlocksQuorum` |

## Stale reads on real processes

`bench` rarely reads a key from a node that has just missed its overwrite. `TestResumedNodeServesNoStaleRead` does nothing else: it
pauses each node in turn, overwrites four keys, queues reads at that node through both protocols, and resumes it. It takes 4 s.
Each mutant ran it three times, and the two older tests once.

| Mutant | Resumed node | Hot key | Cache nodes and relays |
|---|---|---|---|
| The non-blocking read ignores the peer's version | fails 3 of 3 | fails | fails |
| The blocking read ignores it | fails 3 of 3 | fails | fails |
| A source answers a batch unconfirmed | fails 3 of 3 | fails | fails |
| A cache answers by itself for 2 ms after a batch | fails 3 of 3 | fails | fails |
| A read joins a batch that has been sent | fails 3 of 3 | fails | **passes** |

## Repeat on `21770b3`, after changes to storage, admission and buffer reuse

A model that had written none of these changes read those since `3932ad4` against R1 to R13 as they landed. It did write
`3361707`, which another model reviewed. The documents make no new safety promise, so [the list](#promises) stands.
**No run had a violation.** Each had three or four cores of the shared machine.

| Run | Counts | Copies matched after |
|---|---|---|
| Faults, `-rounds 7` | 70 faults; 153,747 operations; 5,148 listings; 177 moves committed, 105 aborted; 404 bucket cycles | 0.1 s |
| Cache nodes and relays, `-rounds 5` | 50 faults; 156,044 operations, at least 52,696 of them reads from cache nodes; 3,284 listings; 138 moves committed | 0.3 s |
| Concurrent bucket cycles, `-rounds 6` | 60 faults; 3,546 cycles; 631 deletions won the race with a put | 83 ms |
| Overload, `-rounds 4` | 16 faults; 38,486 operations; 10,687 attempts refused as overloaded; 7,092 puts refused, 1,698 unknown | 66 ms |
| Hot key, `-rounds 4` | 710,316 reads, 254,916 of them from cache nodes; 298 increments | 42 ms |
| Resumed node, `-rounds 4` | 240 pauses; 960 overwrites; 106,348 reads | 65 ms |
| Crash and upgrade from `43d52c3`, `-rounds 3` | 23,058 operations; 76 moves committed | 0.7 s |
| Rolling upgrade and rollback, `-rounds 3` | 38,908 operations; 88 moves committed | 0.4 s |
| Relays, cycles, overload, hot key and resumed node, on servers with `-race` and `GOMAXPROCS=4` | No data race | |
| `bench workloads/faults.toml` | All five promises held: 280,139 operations checked, 52,060 keys read back, 8,780 write requests checked for stale clients, 1,304 config reports, 201 buckets compared | 0.3 s |
| The other tests of `test/promises`; `test/acceptance` on six cores; simulation seeds 904001 to 905200 | No failure | |

`d6e84a2` then changed one condition of the accept pacer, and every row was repeated on it, with seeds 905201 to 906400.
**None had a violation.** The runs of `test/promises` without `-race` total 196 faults, 853,451 operations, 10,069 listings,
554 committed moves and 4,576 bucket cycles. The copies matched within 0.9 s.

Not exercised on real processes by these runs: the dial filter, which needs 1,500 connections; the growth of the key filter and the deferred
compactions of an import, which need far larger buckets; and the loss of unsynced writes on the `pwritev` and direct paths,
which the simulated disk bypasses. That code was read.

### Defects found

Both were found by reading.

| Defect | Fix |
|---|---|
| R3. A node that had missed its removal and a later move back dropped the old source's rows from the index just before the new config became visible. A read in between passed both checks of the fence and voted "absent". The defect is older than these changes. | `c7c8175` refuses that read. |
| A pool of two connections kept an idle one beside a dial to a silent node, and had no room for the hedge. | `21770b3` |

### Edits of checks

| Edit | Verdict |
|---|---|
| `1bccb0d` counts a stall from the earliest request that waits through it | Stricter. Earlier runs may have reported stalls too short. |
| `43cef15` raises the dead timeout of the new `TestMoveAndRepairFinishUnderOverload` from 3 s to 10 s, after it had failed on shared CPUs with three live nodes replaced | **Looser** on how long an overloaded node may miss its reports; the checks of data are unchanged. With 3 s it passed 3 of 3 runs on four exclusive cores. **The 3 s were restored afterwards.** |
| With fewer than four processors, the same test's 1,600 load clients keep silent connections | **Looser there:** an independent review found that it also suppresses redials to silent servers, so larger machines run the test unchanged. Neither form catches unmarked priority dials. On two cores shared with `test/acceptance`, 1 of 8 runs had failed because the refusals stopped: the test process was saturated by its own handshakes and retries. Beside one or two busy loops, 5 of 13 runs failed so before the change, and 0 of 8 after. Beside three or four, 2 of 7 still fail, when an operator's request times out. Also pacing the dials passed 16 of 16, but lightens the workload and was rejected. The exception has since been [removed](../designs/move-under-load.md#the-overload-test-on-two-cores). |

## Repeat on `9236ed1`, with partitions

A model that had written none of the code extended the recorder. **No run had a violation.** One [slow split](#later-runs) is unexplained.
This command runs every test, four at a time:

```sh
go test -list Test ./test/promises | grep ^Test | xargs -P 4 -I{} go test ./test/promises -v -count 1 -timeout 30m -run '^{}$' -rounds 3
```

### New promises

| Promise | Stated in | Checked by |
|---|---|---|
| All five promises hold through a split, by range or by hash | partitions.md | The same histories, with split points among the keys in use; a kill, pause, reboot and wipe of a parent and of a child source, and an abort, at each step |
| The same for automatic splits, and for moves of partitions | operations.md | The ten random faults, with limits of 100 objects and 4 MiB |
| A key has one owner, and the versions that cover it only rise | R14 | All configs that copies report |
| A listing crosses boundaries in order, without gaps or repeats | R16 | Each listing; pages of three; prefixes and delimiters that span split points |
| Uploads, downloads and copies survive a split | R15, s3.md | A multipart upload, a streamed put and a download that are open during each split; ListParts and ListMultipartUploads; CopyObject and UploadPartCopy, whose source is then deleted |
| A parent removes the child's keys, and an aborted child is discarded | R14 | The object count equals the listing; no unlisted node keeps a child's data |
| Only an empty split bucket is deleted, and its successor is empty | R17 | Bucket cycles that race with a split |
| An acknowledged ACL holds on every node; an abandoned request does not undo it | guarantees | Anonymous reads between changes; `TestResumedGatewayKeepsSplitBucketPrivate` |
| A revocation names the nodes that have not confirmed, and then holds on all | guarantees | `TestRevocationWaitsForPausedGateway` |
| All nodes may restart at new addresses | deployment.md | New ports for all after a kill and after a reboot, then for three; every client must write again |

Not checked here: forced recovery, drains, `--parts`, CORS, DeleteObjects, full disks, clock skew, network partitions, the expiry
of chunks, and rights that end with their bucket. A fault follows the poll that saw its step, so the step may have just ended.

### Runs

All with `-rounds 3`, several at a time on six cores of a machine with a load average near 100. The last row ran on `8db9d35`.

| Run | Faults | Operations; listings | Splits committed, aborted | Moves committed | Other |
|---|---|---|---|---|---|
| Each step of a split | 24, and 3 aborts | 63,982; 3,458 | 25, 6 | 88 | 27 of each open transfer; 620 copies; 223 ACL changes; 497 bucket cycles |
| Automatic and requested splits | 30 | 128,707; 5,307 | 69, 8 | 89 | 676 copies; 150 ACL changes; 590 bucket cycles |
| New addresses | 51 changes | 31,987; 1,361 | 20, 2 | 37 | 166 copies; 71 ACL changes |
| Faults; cache nodes; overload; rolling restart | 72 | 133,624; 3,318 | | 187 | |
| Bucket cycles; hot key; resumed node | 30, and pauses | 122,834 | | | 1,089 bucket cycles |
| Paused gateway: ACL, revocation | 7 pauses, 1 reboot | 908 | | | |

The copies matched within 1.6 s. Without faults, 22 of about 10,900 operations in a run with splits had an unknown outcome: conditional
writes whose base was overwritten. No other object operation on the split buckets failed.

| Mutant | Result |
|---|---|
| A listing ends with its first partition | 8 violations. It **passed** an earlier form of the test, which did not require every bucket to split. |
| A deletion lists only the root under its seal | 4 violations |
| A change of settings is acknowledged before the children have it | The paused gateway fails. The random anonymous reads of one run **passed**. |
| A joint split uses the parent's quorums alone | No result: the run was ended before its check. |

### Edits of the new tests

| Edit | Reason |
|---|---|
| A put with a revoked key may have an unknown outcome, and its key must stay absent | The test reboots a gateway, which resets such a request. |
| The wait for a split is 60 s, and fails the test; it was 10 s, and repeated the request | Abandoned requests stay in the directory, and piled up. |
| The test of the steps has a fifth of the load, and smaller transfers | On saturated nodes a split took up to 40 s. With the full load, three rounds on `097ccc8` had passed. |
| The faults follow the first automatic split, which may take 2 minutes; that wait was 60 s and came after them | Two runs **failed** in that wait. A reboot had aborted the split, and the placer then waits a minute. Why it had not split 9 and 15 s after that minute was not established. |

### Later runs

On `db7fd7e`, the five new tests passed one round each. Beside them, on the same eight cores, the test of the steps **failed** with
`-race -server-cores 4`: one split took 53 s to become joint, and had not ended after 60 s. There was no data race. A lack of CPU is the
likely cause, and is not proven. The limit is unchanged. A second run without those neighbours reached its own limit of 125 s,
57 s after the eighth of nine faults.

Two further runs with `-race -server-cores 4` on `5cb6f65`, side by side on an otherwise idle machine, passed. Their servers used about two
cores each, and the time from one fault to the next grew from 2 s to 25 s with the data, without a gap that would suggest a stall. The test had
also failed once beside the other `-race` tests, so CI now runs it after them. The wait for the first automatic split is 60 s again.

## Standbys, handovers and imports

The promises are those of [standby.md](../../docs/guide/standby.md) and [import.md](../../docs/guide/import.md): a handover keeps every acknowledged write and version, the two sites never both accept writes,
a copy never replaces a local write or delete, nothing deleted comes back, a cursor skips no change, and no client or log gets the other side's credential.

`go test ./test/watch -run TestHandoverHistory -handover-rounds 10` records puts, conditional puts, deletes and reads on two clusters of real processes, and checks them as the history of one bucket.
One node of each cluster is killed or paused at a time, and every second round has versioning. In 16 rounds, with 179,493 operations and 223 faults, it found no violation. The handover refused
requests for 23 to 47 ms, and once for 1.4 s. Without the round under the fence, 3 of 3 rounds failed. The test runs only on request, and reads only current versions.

Seeds 1 to 250 and 300 to 999 of `TestHandoverSeeds` and 300 to 599 of `TestImportSeeds` passed before the fixes below, so the seeds find none of these defects. The paths of the credentials were read, and have no new test.

| defect | fix | test |
|---|---|---|
| A deleted standby's worker saved its cursor in a new standby of that name, which then skipped all earlier writes and reported no lag | The cursor's key has the bucket's ID | `TestNewStandbyIgnoresCursorOfDeletedOne`, which failed in 2 of 4 runs without the fix |
| A copied head dropped the pending change of its predecessor, so a forced promotion could undo an old delete of a version, or its tags | The standby applies that change first | `TestForcedPromotionKeepsPendingChangeOfReplacedHead` |
| A fetch stored its object after `--stop`, also in place of the next import's | Its token names the import | `TestFetchOfStoppedImport*` |
| A forced promotion ended the origin's import, so after a detach its keys were absent | A change of the role keeps the import | `TestForcedPromotionKeepsImportOfOrigin` |
| An object with `Expires: 0` could not be imported, and encoded words in metadata were decoded | The headers bypass the S3 library | `TestSourceKeepsHeadersVerbatim` |
| A key that is only whitespace could not be imported | The S3 library gets a placeholder, and its transport restores the key | `TestSourceReadsKeyOfWhitespace` |

## Versioning, restore, lifecycle and erasure

A model that had written none of them read that code against the promises of [versioning](../../docs/reference/versioning.md) and
[lifecycle rules](../../docs/reference/lifecycle.md). No finding lost an acknowledged version. Each test failed before its fix.

| Defect | Found by | Test |
|---|---|---|
| A page that starts within a key scanned archive rows before it read its heads, and omitted a version that was archived in between. | Reading | `TestContinuedListingHasVersionArchivedDuringItsPage` |
| That, or a hash split between two pages, made a delete marker look lone. Its expiry **brought the deleted object back**. | Reading | `TestMarkerWithUnlistedVersionDoesNotExpire` |
| The start of a restore starts a sweep, whose deletes counted as newer writes. The restore skipped those keys. | Reading | `TestExpiryDoesNotDecideWhatRestoreSkips` |
| An abandoned token's archive row of a null version outlived that version, and was never erased. | Reading | `TestReplacedNullVersionLosesRowOfAbandonedToken` |
| If versioning was enabled during a Complete, that could take its own object for another's, and **store it twice**. | 3 of 2,600 seeds | `TestCompleteFromBeforeEnablingIsStoredOnce` |

After the last fix, about 2,100 seeds with `-version-rate 1` passed, 200 of them with `-legacy-bucket` and about half with `-full-voters`.

`TestVersionsSurviveFaults` records S3 clients on real processes, with a checker of its own, under the ten faults. It requests moves and splits, and does not count them.
With `-rounds 10`, before the last fix, it had no violation in 100 faults, 9,938 puts, 2,538 markers, 9,392 deletes by ID, 17,016 reads and
2,432 listings that succeeded. Ten single rounds after that fix had none either. A server that omits one archive row in 50 has 203 violations, and one that
omits their tombstones 9,735.

Restore, lifecycle rules, tags and erasure did not run under those faults. Rights, the hot cache and forced recovery were only read.

## Repeat on `088b3bcc`, after changes to hedges, admission, background work and mass restarts

A model that had written none of the changes since `2ea5ae8` read those of the peer calls, transfers, recoveries, directory, admission and storage
against [the promises](#promises). It found no path that loses a write, gives a stale read or forks a config. **No checked history had a violation.**
Up to four clusters shared four cores, with their data in memory, so no run lost unsynced writes.

| Run | Faults | Operations; listings | Copies matched after |
|---|---|---|---|
| Faults, and cache nodes and relays, `-rounds 3` | 60 | 154,024; 3,893 | 1.3 s |
| Each step of a split; automatic splits (one of three rounds); new addresses; overload; bucket cycles | each test's own | 179,978; 8,078 | 0.2 s |
| Hot key; resumed node | pauses | 190,584 | 0.1 s |
| The same mixed load on 26 nodes, in an uncommitted variant. The committed tests have too few nodes for the quiet start. | 12, with 4 reboots of all nodes | 54,514; 1,124 | 1.0 s |
| `demo`, and three runs of `bench workloads/faults.toml` | their timelines | 193,890, and about 279,000 each | under 60 s |

Two findings concern availability. **Both are open.**

**A bucket without a quorum causes refusals for overload.** `faults.toml` has two nodes down for 4 s. The table counts failed operations.
One run of `088b3bcc` had quiet cores, the one with 17; in the others the generator fell behind. Every run missed `min_success_rate`.

| Build | Refused as overloaded | Failed although the bucket had a quorum |
|---|---|---|
| `2ea5ae8` | 0, 1 | 1, 2 |
| `088b3bcc` | 192, 483, 744 | 6, 17, 12 |

The cause is not established. By the code, requests that wait for a quorum hold their slots, the queue behind them counts as an overload, and the node then refuses the retries of all buckets.

**Consecutive moves can starve an automatic split.** Two of three rounds of `TestPromisesHoldWhileBucketsSplitUnderFaults` **failed** in their
wait of two minutes for the split of `bucket-a`, so their histories were not checked. The ends of their logs show operators' moves of that bucket. Only a requested split makes a new move wait,
and the bucket grows during the minute that follows an aborted split. Side by side, each build then passed two of two rounds; one of `2ea5ae8` waited
44 s for that split. So this is not shown to be new.

## After the last fixes, at `b4a28aa5`

A model that had written none of them ran 23 tests of `test/promises`, four rounds of `TestHandoverHistory` (43,751 operations, 57 faults), the demo (409,584 operations), 3,278 seeds with versions and 100 handover seeds.
None showed a violation. A scripted interleaving did: [overlapping copies lose a version](../bugs/overlapping-copies-lose-version.md). The two tests of splits under faults were not completed, and lifecycle rules were only read.

## Repeat on `5da1e64f` and `8014ca37`, with the later features and upgrades

A model that had written none of the code made these runs, several clusters at a time on four cores of a shared machine. **None had a violation.**
Only `test/promises` and the demo are in this repository. Every fault kept unsynced writes, and all nodes shared one clock.

| Run | Faults | Counts | Copies matched after |
|---|---|---|---|
| All 25 tests of `test/promises`, `-rounds 2` | 108 random ones, and those at the steps of splits | 547,306 operations; 447 moves and 89 splits committed | 1.7 s |
| A second recorder, with native and S3 clients and network partitions: single faults, a zone, mixed faults, and the system bucket down | 97 | 243,321 operations; 10,835 listings; 337 moves and 81 splits committed | 6.7 s |
| That recorder, built with the Go client of `3f307f1`, under mixed faults | 26 | 42,944 operations; 1,983 listings | 3.8 s |
| `demo` | its timeline | 193,859 operations; 66,127 keys read back | 0.2 s |

One round of `TestPromisesHoldWhileBucketsSplitUnderFaults` took 118 s instead of 29 s, most of it in the wait for an automatic split. `8eb990bd` shortens the delay after a fault has aborted one.

### The later features

Two clusters of six nodes ran under kills, stops, pauses, full and one-way partitions, wipes and reboots of all nodes, with moves and splits. Days lasted 3 s, and each key had one S3 writer.
Four runs, the first on `ffbbc8b0`, had 157 faults, 16,316 writes and 20,757 reads.

| Promise | Check | Count |
|---|---|---|
| Every acknowledged version stays, in order; a deleted one never returns | Listings of versions, and final reads by ID | 1,354 listings; 655 deletes by ID; 1,786 reads |
| A restore makes the earlier state current | Every key after each restore | 56 restores, 2 of them resumed |
| An expiry is not early, spares newer writes and changed tags, and keeps the newest noncurrent versions | Every read and listing; due objects must go | 262 changes of tags; 41 expiries awaited |
| A watch reports every last change, only writes that took effect, and no falling version | A consumer that is killed and resumes from its cursor | 2,355 events; 53 catch-ups |
| A webhook delivers the same, signed | A receiver that fails a fifth of the requests | 3,806 events |
| A standby's versions never fall, and a handover keeps every version | One history for both clusters; a tenth of the writes go to the wrong one | 4 handovers; 2,313 reads of the standby |
| An import never replaces a local write or delete | Reads and writes of 600 keys, beside a slow source that truncates downloads | 2,444 writes; 5,672 reads |

A server that ignores a rule's tags, omits one key from restores and omits deletes from watches had 48 violations in 30 s, for each of the three and the webhook.
The checks of versions, standbys and imports had no such mutant. Erasure, forced promotions and racing writers of these buckets were not run.

### Upgrades

The builds of `c646be4`, `2fac5f8` and `3f307f1` each filled seven nodes with 781 keys, open uploads, ACLs, access keys, a move and, where possible, splits. All three upgrades followed the changelog.
Every byte, ETag, date, listing and right matched after each step: the upgrade; a rebalance and new writes; the replacement of all three disks of a bucket in turn; a drain; and a kill of all nodes.
The command line of `3f307f1` works on the upgraded cluster. Each earlier build refuses a directory of format 4, and leaves it unchanged.

### Earlier bugs

All 119 reproductions of earlier bugs on real processes pass, 102 of them unchanged.

| Adaptation | Scripts |
|---|---|
| `force-recover` needs `--destroyed`. Without it, one of them passed and tested nothing. | 9 |
| A node that restarts while another is down needs `confirm-disk` | 2 |
| Internal packages have moved | 3 |
| The behaviour is intended: a forced recovery needs the system bucket; a version 2 URL for a legal hold equals one for a put | 2 |
| The state that the script waited for, an upload that is neither listed nor stored, no longer occurs. It now checks every interrupted Complete. | 1 |

New scripts found nothing either: restores with the earlier mark, wipes of all three disks in turn just after acknowledgements, concurrent forced recoveries, destroyed nodes that return,
and requests that were abandoned or redirected. Three [removals of rules](rule-removal-known-losses.md) were repeated, and each failed its test.

At `17b4d795`, the mixed faults, the later features, the upgrade from `3f307f1`, its client and these new scripts passed again.

`node remove` is refused in the first 5 s after a drained node has stopped, with a message that names no cause.

## Repeat on `d52c4ab8`, after the last fixes

A model that had written none of the code ran all 132 scripts of the previous section once, on four cores that the whole CI also used. **129 passed, and none showed a lost write or a wrong answer.**
They include the recorder under its four kinds of fault (262,590 operations), the later features and the upgrades. Each of the other three then ran once more, to find its cause.

| Script that **failed** | Result | Cause | Second run |
|---|---|---|---|
| Recovery near the connection limit | 95.0% of the requests succeeded in seconds 60 to 90, expected 98% | Probably a lack of CPU: its six nodes got about 40% of their one core for the first 50 s. | Unchanged, with 60 to 80% of the core: 100% from second 30. |
| Repetition of an aborted split | No verdict | It expected the delay of 60 s that `8eb990bd` made 4 s. | Passed with that delay. |
| Upgrade from `2fac5f8` | All data matched, but `node remove` was refused 7 s after the drained node had stopped | That needs 5 s of failed polls and an answer of the system bucket. The message did not say which was missing; `129b97c2` changes it. | Passed, with a second `node drain` in place of the fixed wait. |

Reading the fixes since `17b4d795` against [the guarantees](../../docs/reference/guarantees.md) found no breach. Neither did 568 checks of the new guards on five nodes without faults: changes of the ACL, the policy
and the ownership during an import, quotas, copies of promoted versions, and metrics. Nothing in this check found the [repeated versions in a listing](../bugs/hashed-version-listing-repeats.md); a seed did.
That later fix was only read. `test/promises` was not part of this check, and two seed searches reached their timeouts without a result.

| Changed test | As strict as before? |
|---|---|
| `TestTokenFromBeforeEnablingWinsAfterItsBaseWasArchived` | Stricter on erasure, but **it no longer listed beside an obsolete null row.** Two mutants, which list that row or never delete it, passed it and 50 related tests. Both fail the new `TestListingOmitsAndDeletesNullRowThatNoHeadNames`. |
| `TestHandoverThroughFaultsInBothClusters` | Yes. It requires the same series, at the path that needs an admin key. |
| `TestSourceReadsKeyOfWhitespace` | Stricter. It fails without the placeholder, without the restored key, and without the new signature. |

## Seeds of the last fixes

| Build | Seeds of `TestSeedRange`, with its default rates | Failed |
|---|---|---|
| `3efeb8a2` | 30,000 from 200,001 on | none |
| `3047a6bb` | 42,000 from 300,001 on | none |
| `d52c4ab8` | the next 58,000 | [one](../bugs/hashed-version-listing-repeats.md), fixed afterwards |

No single build has run 100,000 seeds since, and the build with that fix has run only the fixed seeds.
