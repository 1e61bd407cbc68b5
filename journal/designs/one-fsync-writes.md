# One fsync for an ordered write

Ordering every write by R7 fixed real losses, and made an upload take four peer rounds and three fsyncs in sequence: the promise, the
accepted value and the entry. It cost 4.8 times the CPU time of `2fac5f8`, and writes timed out from 650 ms per fsync.
[Writes](../../docs/internals/rules.md#one-fsync) states the rules that replace that path. This file has the coordinator's side.

## Options

A model of one key checked each option under crashes, wipes, imports and moves.

| option | result |
|---|---|
| The token's round is the prepare, and a quorum of accepts acknowledges | Chosen. It passes 1,000,000 schedules of the model. |
| Each source owns a first ballot, and needs no prepare | The second owner cannot know whether the silent first one has chosen a value. |
| No token | A put to a silent coordinator cannot be refused, which breaks promise 5. A hedged write can apply twice. |
| Refuse a write after a failed offer | A lost reply looks like no quorum, but the value may be chosen. |
| Accept in place, as CASPaxos does (not modelled) | One version gets two contents, which caches, R9 and fork detection exclude. |
| The ballot travels in the token (not built) | Any source could skip the prepare, but a group needs one value for one ballot, which only a coordinator's memory can tell. |

## Where the product differs from the model

- **No ceiling.** The model needs a durable upper bound on promises, because its sources restart under the same config. Ours take a new
  incarnation and so a new config version, which ranks first in a ballot. The ceiling was written, and deleted before its first use.
- **A version query never waits.** The model delays a promise until the slot's accepts are synced. Queries travel in batches with those of
  reads, which would wait too. So the source declines, and the coordinator asks the third one.
- **A read asks the third source before it writes.** With three answers, a quorum either lacks the value or has voted for it. So a read
  beside a write costs no fsync.
- **Hidden keys and the system bucket commit eagerly.** Sources scan their own upload records, and nodes read their own copy of the directory.
- **Obsolete instances are ignored.** A value that format 2 left accepted, below the upgrade base, would otherwise take effect beside a
  conditional first write on the same base.
- **The client decides that its group has overwritten it,** from the winner's ID in the conflict. A client of `3f307f1` would take an OK
  for proof that its own version was stored.

## Measurements

Native uploads of 6.7 KB per server core-second, on three nodes that share eight cores. The rows come from different hosts, and one binary
varies by 30% or more, so the last step's own gain is not established. [Performance](../measurements/earlier-single-machine-runs.md#cost-of-ordered-writes) has the other workloads.

| state | median (range) |
|---|---|
| three fsyncs | 745 |
| [accepted values in memory](accepted-values-in-memory.md) | 1,269 (1,071-1,382) |
| and W1 to W6 | 2,182 (1,776-2,232) |
| and tokens and puts on the event loop, commit notices every 5 ms instead of 2, and the source's later tuning | 2,482 (2,263-3,247) |
| `2fac5f8`, alternating with the row above | 3,004 (2,039-4,304) |
| the same two on a quiet host, without other systems | 3,485 (2,934-3,634) against 3,457 (2,756-4,193) |

In the last runs, one node spent 15 to 18% of its CPU time in socket writes, 19 to 22% in the log's writer (6 to 9 of them on the index, 4 to 6 in fsync),
10 to 13% in accepts, 3 to 7% in commits, 6 to 8% in allocation and 5 to 8% in the scheduler. The token's handler takes 2%, and the put's digest 1 to 2%.
No single step separates this from 4,000. Reads were 11% slower than in `2fac5f8`, for an unknown reason: looking up accepted values takes 1% at most.

## Wrong guesses

- **A quorum of fetched entries is a read.** It was, and `selectFetched` used that when the holder of the highest version fell silent. Two
  sources that had only accepted the write then returned the older entry. Five of the fixed seeds found it once they lost commit notices.
  The read now starts again without the holder.
- **A value at or above the chosen one's ballot is the chosen one.** That holds for the ballot of its quorum, but a notice marks the value by
  its writer, at whichever ballot the source holds it. Under a joint config a hedged fetch returned a loser. The fetch now compares writers.
- **A value that no source sends is lost.** A blind write took such a value as its base, without its attributes, also after a timeout. It then stored
  no receipt, and a repeated Complete overwrote the put. A quorum must now report the value as damaged.
- **A chosen value needs no write-back.** Every quorum finds it, but after a voter has lost its disk it has one copy until that source has recovered.
  Two of 10,000 seeds showed a read that returned such a value on the word of a notice. It is now written back like an entry.
- **Reads rarely run Paxos, so each may run its own.** After a fault, the votes predate the config version. Concurrent listings then preempted each
  other for their whole timeout. In `TestConcurrentListingsOfUndecidedValuesSucceed`, 20 values took about 1,100 prepare messages. A node's reads now share one proposer.
- **A damaged entry decides a read.** A value accepted above two damaged copies is readable, but the round waited for an intact entry.
- **A promise from a disk that is not nearly full is enough.** 96 puts of 200 KB got their promises from empty disks of 16 MiB, and some then had
  an unknown outcome. A version query does not know the size of the body, so it promises only with 1 GiB to spare.
- **One fsync in sequence is enough for slow disks.** At 900 ms a put is hedged to every source. Each hedge waited for the fsync, accepted
  the chosen value again, and retried into the key's next write, which it preempted. A hedge now counts the votes that its promises report, and a
  prepare neither waits for other keys' fsyncs nor touches the slot of a decided instance. A separate version query for those votes failed now and then:
  it skipped a source that its slow fsyncs made look unreachable.

## Removing each rule

Each removal is a one-line edit under `go test -overlay`. It ran the scripted tests of this change, the unit tests of `consensus`, and seeds 1 to 90.
A seed does not fix the goroutine schedule, so its number is one sample. The source's rules are in [their own journal](accepted-values-in-memory.md).

| rule | removal | a test that fails | first seed |
|---|---|---|---|
| W1 | A promise is not recorded | `TestImportedValueIsNoVote` | 3 |
| W1 | A promise ignores unsynced accepts | `TestTokenBesideUnsyncedAcceptPreparesNothing` | 3 |
| W3 | One promise prepares a ballot | the same | 81 |
| W3 | A ballot is prepared beside an accepted value | `TestPartIsRefusedAfterAcceptedEndOfUpload` | none |
| W3 | A prepared ballot is used twice | `TestPreparedBallotCarriesOneValue` | none |
| W3 | A prepared ballot does not expire | `TestLatePutWithoutQuorumIsRefused` | none |
| W4 | One vote acknowledges | `TestRetriedCompleteFollowsPutsAfterAcceptedDecision` | 2 |
| W4 | Hidden keys and the system bucket commit lazily | `TestPartIsRefusedAfterAcceptedEndOfUpload` | 9 |
| W5 | Reads ignore accepted values | `TestEveryKindOfReadFindsUncommittedWrite` | 2 |
| W5 | The non-blocking read ignores the local value | the same | 26 |
| W5 | A batch ignores the local value | the same | none |
| W5 | Listings ignore accepted keys | the same | 2 |
| W5 | A read returns an undecided value | `TestImportedValueIsNoVote` | 2 |
| W5 | An imported value is a vote | the same | none |
| W5 | Votes at different ballots add up | only the unit test `TestFindPending` | none |
| W5 | Votes of an earlier config version count | the same | none |
| W5 | Obsolete instances count | `TestForcedRecoveryDropsValueThatIsKnownToHaveLost` | none |
| W5 | A quorum of fetched entries decides a read | none | 25 |
| W6 | Any blind winner overwrites a loser | `TestLoserIsNotOverwrittenByEarlierGroup` | none |
| W6 | Token requests form no groups | `TestRacingWritesOfOneKeyShareInstances`: 128 writes take 304 to 342 tokens, against 146 to 192 | none |

## Reads that share a completion

At first all reads of an instance shared one proposer. A read that had found the chosen value then waited behind the completion of a losing one, whose chunks no source
could copy, and timed out in 36 of 200 runs of `TestAbandonedWriteBehindAcceptedValueDoesNotOverwriteLaterWrite`. Only the reads of one value share a proposer now; 480 runs passed.
