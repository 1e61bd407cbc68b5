# Accepted values in memory

## Problem

Every write runs R7, and its acceptor was built from general parts: a promise was a record, and an accepted value a hidden entry.
Each copy of an upload therefore wrote and removed a record, a hidden entry and its feed row, and then logged the body again for the entry.
That was 36 changes of index rows per upload, against 6 before writes were ordered. A node logged 1,364 MB for 589 MB of live data, so a
fresh log was due for compaction. The deleted hidden entries also formed runs of deleted keys, whose table was copied on each upload.

## Decisions

| question | chosen | rejected, by reasoning only |
|---|---|---|
| What is an accepted value to the rest of the system? | Still a hidden entry, with a feed row and a share of the fingerprint. Only its storage changed, so moves, splits, refills and recoveries carry it by the rules that they had. | A separate transfer of open instances at the end of each sync: a second mechanism in four places, each with its own race against commits. |
| How does a start find the values? | Each index batch carries its changes in the bundle row that it has anyway. A value that outlasts the bundles gets a row. | Replaying the log from the oldest open value: one stuck value pins the replay, and damaged metadata before the checkpoint would become a loss. A snapshot before each flush: Pebble also flushes by itself, after any batch. |
| How does the entry get its body? | It refers to the accepted one within a segment, and copies it across segments. | References across segments: compaction would have to find the entries that point into a segment from outside it. |
| How is the value removed? | By a flag of the entry, if all its operations are in that segment. | A removal operation: it needs an index row until its holders are gone. Removal implied by any higher entry: a rebuild restores the value once a split has removed that entry. |
| Promises after a restart | Nothing. A restarted source votes only under a later config version, whose ballots outrank the lost promises. | A durable ceiling on rounds, as the first model had. That model restarted a source without a new config version. Here no test could fail without it. |
| Which value does a notice commit? | That of the notice's writer, at any ballot. A notice may then also overtake its accept. | Comparing ballots: it misses the same value at a lower ballot. |
| A full table | Refuse tokens at half, and accepts at the limit, but spare sources with few values. | Refusing prepare phases: tried. The client has sent its put by then, and reports an unknown outcome. |
| Version of a value that a forced recovery adopts | Its own with the feeds of a majority or with its notice, else one of the new epoch. | Always its own: the value may have lost, and caches compare versions. Always a new one: tried. The simulation found one write under two versions where no write was lost. |

## Measurements

Three nodes with three threads each on eight cores of an AMD EPYC, new keys of 6.7 KB, three alternating runs of 4 s.

| state | uploads per server core-second | uploads/s |
|---|---|---|
| before (an earlier run) | 745 | |
| values and promises in memory, one body, with the write-back | 1,071, 1,269, 1,382 | 6,186, 6,961, 7,768 |
| and one fsync, with lazy commits | 1,776, 2,182, 2,232 | 10,178, 12,740, 12,850 |

One copy of one upload, from 37,000 uploads in groups of about 11:

| count | value |
|---|---|
| bytes logged for a body of 6,700 | 7,005; no segment was compacted |
| rows written to Pebble, with each batch's checkpoint, bundle and usage row | 2.08, so 6.2 per upload |
| changes within transactions, of which two are to the source's totals | 4 |
| bytes of index batches; of those, the accepted value in the bundle | 505; 177 |

Flushes of the index take 1% to 2% of a node's CPU time, so the bundles cost well under 1%.

`BenchmarkUpload` of `replica` runs a source's part alone: 34 µs of CPU time per copy, of which 9 µs write and sync the log, 8 µs publish to the
index, and 8 µs run the two transactions. A node spends about 140 µs per upload, so most of what remains is in the network and the coordinator.

## Rules, and what fails without each

Each rule was removed in turn. The first six tests are in `storage`, and the others in `uncommitted_value_test.go` of the simulation.

| rule | fails without it |
|---|---|
| the bundle carries accepted values | `TestAcceptedValueSurvivesCheckpointsInBundleAndInRow` |
| an entry refers only to a body in its own segment | `TestCommitInLaterSegmentRequiresBody`, the model test |
| the flag removes only a value without earlier segments | `TestRebuildRestoresNoValueOfEarlierBallotAfterCommit` |
| a shared body does not decide whether the last frame is torn | `TestRottenSharedBodyDoesNotDiscardLastFrame` |
| a value disappears only after its entry is visible | `TestReadersFindAcceptedValueOrItsEntry` |
| an earlier index is migrated | `TestOpenMigratesIndexOfEarlierLayout` |
| the feed carries accepted values | `TestRefillKeepsUncommittedValue`, `TestRecoveryFromEarlierDiskKeepsUncommittedValue` and two more |
| a forced config stores the survivor's values | `TestForcedRecoveryKeepsUncommittedValue`, `TestForcedRecoveryAdoptsUncommittedValueOfOtherSource` |
| without a majority, under a new version; with one, under their own | the first of those; the second |
| a known loser is not stored | `TestForcedRecoveryDropsValueThatIsKnownToHaveLost` |
| a notice commits only its writer's value; also one that arrives later | `TestNoticeCommitsOnlyValueOfItsWriter`, for both |
| a ballot has the config version of its fence | `TestRestartedSourceRefusesBallotsBelowItsLostPromise` |
| a closed instance keeps the slot's promise | `TestClosedInstancesKeepTheirValuesAndPromises` |
| overdue values are resolved | `TestSourcesCommitValueWhoseNoticesAreLost` |
| a full table refuses; it spares other buckets | `TestFullTableRefusesWritesUntilItIsResolved`, for both |
| an unreadable value is not rolled back without a quorum of voters | `TestUnreadableUncommittedValueIsNotRolledBackOnWordOfRestoredSource` |
| a blind write may replace an unreadable value | `TestBlindWriteReplacesUncommittedValueThatEverySourceHoldsDamaged` |

The seeds rarely fill the table or share a promise slot. So 500 of them also ran with 8 slots and a table of 8 KiB, and passed.

## Wrong guesses

- The randomized test of the store would find every mistake in rebuilds. It found the flag that ignores earlier segments in one of two runs, and the
  missing bundle in none, so both got scripted tests.
- Verification would not notice a feed that omits accepted values. It does, and fills the gap, so only refills and recoveries fail without them.
- A damaged accepted value could be treated as before. But it may now be acknowledged: a blind write could never replace it, and a repair could roll
  it back on the word of a restored disk.

## Limits

If the body of an acknowledged, uncommitted value is wrong on one source, and the other source that had it is restored from a backup without a witness,
the value is rolled back. Keeping it would make one rotten unacknowledged value, plus any restart, block its key.
