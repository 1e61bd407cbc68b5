# Removing each rule

A test suite that passes proves little until it has been seen to fail. So each rule was removed or weakened in turn, and
`internal/testing/simulation` was run against the result.

## Method

Each removal is a textual edit of one to four lines, applied to a copy of commit 861e327 with `go test -overlay`. The
product has no switch for any of them. Each build ran the scripted tests (without the crash matrix of a move), and then
seeds 1 to 300 until the first failure.

All 57 removals fail a scripted test. The 300 seeds alone find 36. "First seed" is one sample: a seed does not fix the
goroutine schedule, so the number varies between runs. Seeds fail on safety unless the table says otherwise.

| rule | removal | a scripted test that fails | scripted tests that fail | first seed |
|---|---|---|---|---|
| R1 | A recovering source votes | `TestWipedSourceDoesNotVote` | 7 | 3 |
| R1 | A source votes under any incarnation | `TestWipedSourceDoesNotVote` | 6 | 22 |
| R1 | A source is an acceptor under any incarnation | `TestRestoredAcceptorCannotChooseAgain` | 4 | 121 |
| R1 | A joint quorum needs only the old set | `TestJointReadNeedsNewSet` | 1 | 105 |
| R1 | A joint quorum needs only the new set | `TestCommitNeedsSyncUnderJointConfig` | 3 | 15 |
| R2 | A proposal is installed without Paxos | `TestDelayedAcceptCannotReplaceChosenConfig` | 13 | 7 |
| R2 | Ballots have no nonce | `TestDelayedAcceptCannotReplaceChosenConfig` | 5 | 6 |
| R2 | The proposer ignores accepted values | `TestDelayedAcceptCannotReplaceChosenConfig` | 1 | 22 |
| R2 | A config is installed over a higher version | `TestSystemRecoveryQuorumConsultsOtherNodes` | 1 | 2 |
| R3 | Writes are not fenced | `TestWriteCannotLandOnOutgoingCopyAfterFinalSync` | 2 | panic |
| R3 | Writes are fenced at admission, not at the append | `TestWriteCannotLandOnOutgoingCopyAfterFinalSync` | 1 | 41 (progress) |
| R3 | Version queries are not fenced | `TestRemovedSourceDoesNotConfirmRead` | 1 | none |
| R4 | A source answers a read alone | `TestReadWritesBackWhatItReturns` | 12 | 1 |
| R4 | A read does not write back | `TestReadWritesBackWhatItReturns` | 1 | 3 |
| R4 | A listing trusts any live key | `TestListingOmitsPrefixOfDeletedKeys` | 1 | 40 |
| R5 | Each attempt takes a new token | `TestLateAttemptCannotOverwriteNewerWrite` | 3 | 1 |
| R5 | The timestamp ignores the quorum's versions | `TestWriteThroughSlowClockIsOrderedLast` | 1 | 9 |
| R5 | One copy acknowledges | `TestRollbackFencesVoteForDamagedWrite` | 24 | 1 |
| R5 | The log is not fsynced | `TestClusterRecoversFromPowerCut` | 7 | 1 |
| R6 | A source accepts an entry without its chunks | `TestSourceHoldsEntryOnlyWithItsChunks` | 2 | 3 |
| R6 | Complete and Abort write the record unconditionally | `TestCompleteLosesToEarlierAbort` | 1 | 1 |
| R6 | A retried Complete takes a new token | `TestRetriedCompleteDoesNotResurrectObject` | 1 | 6 |
| R7 | A conditional write skips Paxos | `TestConcurrentCreatesHaveOneWinner` | 5 | 1 |
| R7 | A retry takes a new base | `TestLateCreateDoesNotCreateAgain` | 1 | 6 |
| R7 | A retry that finds the successor written reports a conflict | `TestRetriedCreateRecognizesItsOwnWrite` | 1 | 1 |
| R7 | A source above the base drops the instance, but does not refuse | `TestCompleteLosesToEarlierAbort` | 2 | 1 |
| R7 | Accepted values are not imported | `TestChosenConditionalWriteSurvivesMoves` | 1 | none |
| R8 | A sync stops at the head of its first page | `TestSyncDeliversOverwrittenEntry` | 1 | none |
| R8 | A fetch skips an overwritten row | `TestSyncDeliversOverwrittenEntry` | 1 | none |
| R8 | A cursor resumes if the log reaches the cursor, not the stored head | `TestCursorRestartsAfterRollback` | 1 | none |
| R8 | A cursor of an earlier incarnation always resumes | `TestCursorRestartsAfterRollback` | 1 | none |
| R9 | One old source suffices | `TestMoveSyncsFromTwoSources` | 1 | 72 |
| R9 | Nobody syncs under the joint config | `TestCommitNeedsSyncUnderJointConfig` | 4 | 7 |
| R9 | The joining source's evidence suffices | `TestSourceBehindClientDoesNotServe` | 2 | none |
| R9 | Evidence survives an abort | `TestEvidenceDoesNotSurviveAbort` | 1 | 15 |
| R9 | Evidence survives a new incarnation | `TestEvidenceDoesNotSurviveIncarnation` | 1 | 157 |
| R9 | There is no verification | `TestVerificationFillsGap` | 1 | none |
| R10 | Discard does not wait for the directory | `TestDiscardWaitsForDirectoryAndNewSet` | 1 | none |
| R10 | Discard does not wait for the new set | `TestDiscardWaitsForDirectoryAndNewSet` | 1 | none |
| mark | The mark does not advance after an fsync | `TestRestoredAcceptorCannotChooseAgain` | 2 | 6 |
| mark | The mark's incarnation is ignored | `TestBackupAfterWipeIsNotProven` | 1 | none |
| mark | A disk without a mark is trusted | `TestClusterRecoversFromPowerCut` | 6 | 10 |
| lost | A reboot clears `lost` | `TestTwoLostDisksBlockBucket` | 2 | none |
| lost | The config does not record `lost` | `TestTwoLostDisksBlockBucket` | 1 | none |
| R11 | A recovery does not sync | `TestWipedSourceDoesNotVote` | 6 | 3 |
| R11 | Any majority is a recovery quorum for a sync | `TestClusterRecoversFromPowerCut` | 6 | 12 |
| R11 | A recovery quorum may hold two lost disks | `TestTwoLostDisksBlockBucket` | 2 | none |
| R12 | Paxos never uses a recovery quorum | `TestClusterRecoversFromPowerCut` | 3 | 1 (progress) |
| R12 | Any majority is a recovery quorum for Paxos | `TestRestoredAcceptorCannotChooseAgain` | 2 | none |
| R12 | The directory is not read | `TestRecoveryQuorumConsultsDirectory` | 1 | none |
| R12 | The system bucket does not ask other nodes | `TestSystemRecoveryQuorumConsultsOtherNodes` | 1 | none |
| R12 | The system bucket accepts a lost participant | The predecessor of `TestSystemBucketWithLostDiskWaitsForEveryNode` | 1 | none |
| R13 | A sealed bucket serves clients | `TestSealRefusesWriteBeforeDeletion` | 1 | 64 |
| R13 | The listing after the seal is ignored | `TestWriteBeforeSealReopensBucket` | 1 | 118 |
| R13 | A creation writes the name unconditionally | `TestRacingCreationsHaveOneWinner` | 1 | none |
| repair | A damaged write is discarded without a new config version | `TestRollbackFencesVoteForDamagedWrite` | 1 | none |
| repair | A damaged conditional write is discarded, not rebuilt | `TestDamagedConditionalWriteIsRebuiltFromAcceptors` | 1 | none |

## What the first round missed

Three removals passed the first version of the suite.

| removal | why | change |
|---|---|---|
| Version queries are not fenced | The first edit left the check that the config lists the node, and no test had a stale coordinator read from a removed source. | Removed the whole fence, and added `TestRemovedSourceDoesNotConfirmRead`. |
| The system bucket accepts a lost participant | No test. | Added a test. [The rule has changed since](../bugs/system-bucket-waits.md), and `TestSystemBucketWithLostDiskWaitsForEveryNode` covers it. |
| A damaged conditional write is discarded | The test flipped a bit in the accepted value, which precedes the entry in the log. | It now corrupts the last occurrence of the body. |

The first round also showed that the random seeds were weak on moves; [fault-simulation.md](fault-simulation.md) has what
was changed.

## Results that mean less than they seem to

- **The joining source's evidence suffices.** The tests that fail do so because their scripts wait on `MethodSync`, not
  because data is lost. In a move of one source this clause of R9 is redundant: the joining source has every acknowledged
  write, and only one of that write's other holders leaves. It matters once a config replaces several sources of a full
  old set, which no command does.
- **Evidence survives an abort, or a new incarnation.** The code then collected all evidence at the version whose successor it
  proposed, so these two edits added a cache of evidence. `TestEvidenceDoesNotSurviveUnseenAbort` covers the cache that it has now.
- **Writes are not fenced.** The mutant accepts a write under a config that has no sources, and the seeds end in a panic
  rather than a verdict.
- **R10 and the system bucket's R12.** Their tests assert the rule itself (the data is kept, the bucket waits), not a loss
  that follows from breaking it. Such a loss needs further disk faults.
- **R8.** No seed finds these. The seeds' feeds fit in one page, and a move's verification hides a skipped row. The scripted
  tests use feeds of two pages, and recoveries, which have no verification.

## The fast paths

The work on speed after `43d52c3` added paths that check a rule in code of their own: tokens and writes without a worker,
batched reads, overlapped feed pages, directory relays, and several shortcuts in the store. A model that had written none of
them made 41 removals, by the same method, on commits from `04f8c3d` to `cc6ad23`. Each ran the tests of its package or the
simulation with its fixed seeds, or both; the last two rows ran one test of `test/promises`.

**16 removals failed none of those tests**, among them the fence of an asynchronous write and the error of its fsync. The
code was right in each case. The older scripts check the blocking twin of such a path, or are decided by an earlier check.
All 41 now fail a test.

| rule | removal | a test that fails | test is new |
|---|---|---|---|
| R1 | `StartVote` counts any reply as a vote | `TestRecoveringSourceDoesNotAcknowledgeWrite` | yes |
| R1 | A source under another incarnation confirms a batch | `TestWipedSourceDoesNotConfirmBatch` | yes |
| R3 | `TryApplyAsync` has no fence | `TestAsyncWriteIsFencedAtTheAppend` | yes |
| R3 | It checks the durable config, not the last one in the log | the same | yes |
| R3 | A refusal by the fence confirms an absent key in a batch | `TestRemovedSourceDoesNotConfirmBatch` | yes |
| R3 | A leaving source serves clients without a worker | `TestFixedSeeds` | |
| R4 | The non-blocking read ignores the peer's version | `TestWriteBeforeSealReopensBucket` | |
| R4 | A batch ignores the peer's versions | `TestBatchConfirmsOnlyWhatAQuorumHolds` | |
| R4 | Any cached version is reported as unchanged | the same, by a panic | |
| R4 | A damaged copy confirms a batch | `TestDamagedCopyDoesNotConfirmBatch` | yes |
| R4 | A read joins a batch that has been sent | `TestOverwriteAndDeleteAreVisibleToEveryLaterRead` | |
| R5 | `StartToken` needs no quorum | `TestWriteWithoutQuorumStoresNothing` | |
| R5 | It ignores the quorum's versions | `TestWriteThroughSlowClockIsOrderedLast` | |
| R5 | One vote acknowledges | `TestMoveAbortsIfRebootedDestinationBlocksQuorum` | |
| R5 | A failed `StartWrite` is reported as refused | `TestWriteOnCoordinatorAloneIsNotReportedAsRefused` | yes |
| R5 | An asynchronous update completes before its commit | `TestForcedRecoveryRebuildsFromSurvivor` | |
| R5 | It ignores a failed fsync | `TestAsyncWriteFailsWithItsFsync` | yes |
| R5 | A frame written with `O_DIRECT` is not synced | `TestBufferedAndDirectFramesFailWithTheirFdatasync` | yes |
| R8 | A cursor passes an earlier page that failed | `TestCursorDoesNotPassPageThatFailed` | yes |
| R8 | The set of imported rows ignores the version | `TestImportedSetHoldsExactVersionsWithinItsBudget` | |
| R8 | The read-ahead returns an overwritten row | `TestReadEntriesReturnsCurrentEntriesForAnOutdatedFeedPage` | |
| R8 | The read-ahead ignores damage | `TestReadAheadFindsOnlyCurrentUndamagedRows` | |
| R8 | A follower adopts its relay's cursors before the end page | `TestRefreshIsCompleteAfterRelayFailsBetweenPages` | |
| R8 | Its position survives the relay's incarnation | `TestFollowerRestartsAtZeroUnderNewIncarnationOfRelay` | yes |
| R8 | A relay that is cut off goes on serving | `TestFollowerLeavesRelayThatIsSilentOrCutOffFromSources` | |
| R9 | The verification trusts the set of imported rows | `TestVerificationFillsGap` | |
| R13 | A sealed bucket serves clients without a worker | `TestSealRefusesWriteBeforeDeletion` | |
| R13 | A request by name trusts "no such bucket" | `TestFirstRequestFindsRecreatedBucket` | yes |
| index | A small group is published before an earlier large one | `TestSmallGroupIsNotPublishedBeforeAnEarlierLargeOne` | yes |
| index | A written key stays in an empty range | `TestScanMatchesModelWhileRangesAreDeletedAndRewritten` | |
| index | So does one written during a probe | `TestKeyWrittenDuringAProbeIsListed` | |
| index | The key filter omits tombstones after a restart | `TestCrashAtAnyWriteKeepsAcknowledgedUpdates` | |
| buffers | A response's buffer is reused before it is written | `TestBodyBufferIsReusedOnlyAfterItsResponseIsWritten` | yes |
| rights | The non-blocking token needs only the read right | `TestFrontend` | |
| rights | So does the non-blocking put | `TestTokenGrantsNoRightToWrite` | yes |
| rights | A client may send a batch | `TestFrontend` | |
| rights | A prefetch returns every config | `TestPrefetch` | |
| rights | Open connections are not checked for revocation | `TestRevokedOrReplacedKeyStopsWorkingOnOpenConnection` | |
| R4 | A relay answers from its cache | `TestPromisesHoldThroughCacheNodesAndRelays`, 222 violations | written first |
| R5 | A put is reported as overloaded while an attempt is outstanding | `TestPromisesHoldUnderOverload`, 4 violations | written first |

Use `-count=1` for a test that builds the server itself. Its own binary may not contain the edit, and `go test` then repeats a
cached pass: the removal from the prefetch first seemed to survive that way.

## Partitions

A model that had written none of the partition code made 62 removals, by the same method. They share one binary, in which an
environment variable selects the edit. Each ran the scripted tests of splits, and no seeds. **61 fail a test.** Four of those
passed the first version of the scripts: accepted R7 values, the key's check at admission and at a restart, and the second
authorization of a public read. Two scripts were added for them, and two corrected.

| rule | removal | a scripted test that fails |
|---|---|---|
| R14 | The joint step waits for the first child source only | `TestJointSplitWaitsForEveryChildSource` |
| R14 | The joint step does not wait for the directory | `TestJointSplitWaitsForDirectory` |
| R14 | A joint key needs only the parent's majority | `TestJointSplitNeedsMajorityOfEachSet` |
| R14 | A joint key needs only the child's majority | `TestJointSplitNeedsMajorityOfEachSet` |
| R14 | Any four of the six sources are a quorum | `TestJointSplitNeedsMajorityOfEachSet` |
| R14 | The non-blocking paths ignore the joint step | `TestJointSplitNeedsMajorityOfEachSet` |
| R14 | A batch ignores the joint step | `TestJointSplitNeedsMajorityOfEachSet` |
| R14 | The commit needs no evidence | `TestSplitCommitNeedsEveryChildSourceUnderJointView` |
| R14 | The commit needs only a majority of the child | `TestSplitCommitNeedsEveryChildSourceUnderJointView` |
| R14 | A child source with a new incarnation does not abort | `TestChildSourceWithNewIncarnationAbortsSplit` |
| R14 | A child source votes under any incarnation | `TestChildSourceWipedDuringCommitDoesNotVote` |
| R14 | A repeated split reuses the child ID | `TestLateDiscardOfAbortedSplitSparesRepeatedSplit` |
| R14 | A later parent config is taken for an abort, without the directory | `TestOmittedChildSourceReadsDirectoryBeforeItDiscards` |
| R14 | A child source trusts its copy of the directory | `TestOmittedChildSourceReadsDirectoryBeforeItDiscards` |
| R14 | A successor does not carry the child | `TestChildSourcesThatMissCommitKeepTheirData` |
| R14 | A child source goes on voting under the view | `TestChildConfigEndsVotesUnderView` |
| R14 | A split settles before the child has installed its config | `TestChildSourcesThatMissCommitKeepTheirData` |
| R14 | It settles before the directory has the child | `TestSplitSettlesOnlyAfterDirectoryHasBothConfigs` |
| R14 | It settles before the directory has the parent | `TestSplitSettlesOnlyAfterDirectoryHasBothConfigs` |
| R14 | A later config in the directory does not settle it | `TestSplitSettlesAfterChildHasMovedOn` |
| R14 | The parent removes I before the split has settled | `TestChildSourcesThatMissCommitKeepTheirData` |
| R14 | The parent never removes I | `TestSplitMovesUpperKeysToChild` |
| R14 | The parent splits again before the split has settled | `TestChildSourcesThatMissCommitKeepTheirData` |
| R14 | The parent does not abort a split that stalls | `TestParentAbortsSplitOfUnreachableChildSource` |
| R14 | A full child source does not abort | `TestChildSourceWithFullDiskAbortsSplit` |
| R15 | Upload records and parts are not routed | `TestUploadInProgressFollowsItsKey` |
| R15 | Accepted R7 values are not routed | `TestChosenConditionalWriteFollowsSplit` |
| R15 | The child copies the config history | `TestChildCopiesNeitherChunksNorHistoryOfParent` |
| R15 | A split does not copy unpinned chunks | `TestUnpinnedChunksFollowSplit` |
| R15 | A split copies all pinned chunks | `TestChildCopiesNeitherChunksNorHistoryOfParent` |
| R15 | Renewals do not reach pending child sources | `TestUnpinnedChunksFollowSplit` |
| R15 | Chunks are written without their key | `TestJointSplitNeedsMajorityOfEachSet` |
| R15 | Admission does not check the key | `TestParentRedirectsStaleClientToChild` |
| R15 | The fence does not check the key | `TestLeftoverRowsAreNeitherServedNorCopied` |
| R15 | A restarted operation does not check the key | `TestRestartedOperationStopsAtEndOfInterval` |
| R15 | Scans return rows outside the interval | `TestLeftoverRowsAreNeitherServedNorCopied` |
| R15 | Feeds return rows outside the interval | `TestLeftoverRowsAreNeitherServedNorCopied` |
| R16 | Caches order buckets by version alone | `TestRecreatedBucketReplacesCachedChild` |
| R16 | A listing continues after the boundary, not at it | `TestListingCrossesSplitPoint` |
| R16 | A listing forgets the last item at a boundary | `TestListingCrossesSplitPoint` |
| R16 | A page does not stop at a joint split point | `TestPageOfJointParentStopsAtSplitPoint` |
| R16 | A listing ends with its first partition | `TestListingCrossesSplitPoint` |
| R16 | A forced config does not override a child | `TestForcedRecoveryOverridesChildThatNoSourceInstalled` |
| R17 | A child adopts any other state | `TestLateChangeToPublicDoesNotReachChild` |
| R17 | A child does not inherit the state | `TestChangeOfSettingsWaitsForInstallInChild` |
| R17 | A child does not adopt the state from the directory | `TestChildAdoptsStateFromDirectory` |
| R17 | A change is acknowledged once it is chosen | `TestChangeOfSettingsWaitsForInstallInChild` |
| R17 | Only the partitions that the node knows are visited | `TestChangeOfSettingsFindsUnknownPartitions` |
| R17 | A public read is not authorized again in the child | `TestPublicReadIsAuthorizedAgainInChild` |
| R17 | A deletion seals without a first listing of the child | `TestDeletionDoesNotSealBucketWithObjectInChild` |
| R17 | A deletion lists only the root under the seal | `TestDeletionListsEveryPartitionUnderItsSeal` |
| R17 | A deletion lists a child without sealing it | `TestLateReopeningDoesNotUnsealChild` |
| R17 | A listing under another `state_version` counts | none; see below |
| R17 | Listings under an earlier seal count | `TestListingsUnderOldSealDeleteNothing` |
| R17 | A sealed partition commits a split | `TestSealedPartitionCommitsNoSplit` |
| R17 | A sealed bucket does not reopen after 30 s | `TestSealedBucketReopensIfChildCannotBeListed` |
| force | It does not read the directory | `TestForcedRecoveryLeavesCommittedChildItsKeys` |
| force | It does not ask the child's nodes | `TestForcedRecoveryLeavesCommittedChildItsKeys` |
| force | It keeps the interval of a child that it finds | `TestForcedRecoveryLeavesCommittedChildItsKeys` |
| force | It does not record that child | `TestForcedRecoveryLeavesCommittedChildItsKeys` |
| force | A forced child takes a new state | `TestForcedChildKeepsItsState` |
| force | A discarded child source installs the child's config | `TestForcedRecoveryOverridesChildThatNoSourceInstalled` |

- **A listing under another `state_version` counts.** No invariant needs this check. The deletion has each child adopt the seal
  first, so a child's state is never lower. A higher one proves that the root has a successor of the sealed config, so Paxos
  cannot choose `deleted` there. The check only ends the attempt sooner.
- **Tests that assert the rule, not a loss.** These are the conditions of the joint step and of settling, the abort after a new
  incarnation, the commit of a sealed partition, the check at admission, and what a child does not copy. A loss needs further
  faults, or another rule prevents it: the commit repeats the sync, and an omitted child source reads the directory.

### What the review found

| fault | test |
|---|---|
| A forced recovery dropped a split whose commit only a third node or a client knew. These kept routing to the child, and could make its discarded sources vote with empty copies. | `TestForcedRecoveryOverridesChildThatNoSourceInstalled` |
| A split to a nearly full node never ended, and excluded every move of its parent. | `TestChildSourceWithFullDiskAbortsSplit` |
| The repair of a damaged entry in a discarded child source retried until a restart. | `TestDiscardOfChildSourceEndsItsRepairs` |
| After an abort, the first child source waited out its evidence timeout, which doubles, before it discarded. | `TestParentAbortsSplitOfUnreachableChildSource` |

One race was found by reasoning: the child's sources could install a commit that was still in flight after `force-recover` had asked them,
and the forced config then overrode that child. It was [reproduced and fixed later](../bugs/forced-recovery-discards-child.md).
