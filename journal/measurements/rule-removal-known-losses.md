# Removing each rule against the known losses

The method is that of [the first removals](rule-removal.md): one textual edit, applied with `-overlay`, and then the tests of that topic. The rules of
[heartbeats](../designs/heartbeat-sessions.md), [the forced ballot](../designs/forced-recovery-ballot.md), [the fence](../bugs/forced-recovery-misses-late-write.md) and
[first writes](../designs/conditional-first-writes.md) have their own tables.

Each of these 43 removals fails a test. Three failed none at first: the proven upgrade, the digest's version, and the redirect before a long copy.
The format number failed only by accident. Their tests are new.

The simulation has no HTTP and no binaries of earlier releases, so tests outside it are marked with their package. The fixed seeds ran against the first three removals.
They fail only for the second. They damage one disk at a time, for which a copy need not count as lost.

Until now, the simulation's helper kept the cluster ID when it forced the system bucket. With a new ID, two tests failed. One expected an abandoned source to install the forced
config, where it now exits. The other forced a second recovery beside invited nodes that knew the first, which the command cannot do.

## Local state

| removal | a test that fails |
|---|---|
| A disk at its mark keeps its incarnation | `TestRestartWithRestoredMarkServesNoStaleRead` |
| A disk without a mark keeps its incarnation | `TestRestoredDisksBlockBucketAfterReboots` |
| A copied directory is not lost | `TestTwoRestoredDirectoriesWithoutWitnessBlockBucket` |
| The next start forgets the copy | `TestTwoRestoredDirectoriesWithoutWitnessBlockBucket` |
| `confirm-disk` does not override it | `TestCopiedSourcesWaitForConfirmation` |
| The ctime stands in for the birth time | `TestIsCopyTellsRestoreFromChangeOfOwner` in `internal/storage` |
| Writes do not renew the stamp | `TestTwoRestoredDirectoriesWithoutWitnessBlockBucket` |
| A clean stop does not renew it | `TestRestoreInPlaceAfterCleanStopCountsAsCopy` |
| The lineage forgets a named incarnation | `TestWaitingSourceOutlastsMoreRestartsThanLineageLength` |
| A removed source of another branch is discarded | `TestRemovedSourceOfOtherBranchIsNeitherMergedNorDiscarded` |

## Forced recovery of the system bucket, and dates

| removal | a test that fails |
|---|---|
| Silent nodes need not be named | `TestSystemRecoveryWaitsForNodesThatKnowLaterSplit` |
| Only the nodes that the first one knows are asked | `TestSystemRecoveryAsksNodesThatOnlyOthersKnow` |
| The command keeps the cluster ID | `TestDestroyedNodeExitsOnContactAndKeepsItsDisk` |
| The forced config lacks the new ID | `TestAbandonedSystemSourcesWaitForSlowNodes` |
| Any node adopts it | `TestAbandonedSystemSourcesWaitForSlowNodes` |
| No node adopts it | `TestForcedSystemRecoveryRestoresEntriesFromCopies` |
| Silent nodes are invited too | `TestSilentNodeGetsNoInvitation` |
| An excluded node keeps running | `TestDestroyedNodeExitsOnContactAndKeepsItsDisk` |
| A kept object's date validates | `TestDateOfLostWriteDoesNotValidateKeptObjectOfSameSecond` |

## Earlier formats

| removal | a test that fails |
|---|---|
| The format stays 3 | `TestUpgradeRaisesFormatAndIsProvenOnlyForFormats1And2` in `internal/storage` |
| Format 3 counts as a proven upgrade | `TestUpgradeRaisesFormatAndIsProvenOnlyForFormats1And2` in `internal/storage` |
| A node of format 3 is served | `TestOutdatedNodeIsRefusedAndCommandLineIsServed` in `internal/transport/wire` |
| A lost copy from before the upgrade feeds | `TestBackupFromBeforeUpgradeRefillsFromEmpty` |
| A bucket of format 1 ignores its name's record | `TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName` |
| It takes the name of any deleted bucket | `TestBucketIsRenamedAfterDeletionOfBucketThatReusedItsName` |
| An ambiguous date is reported as stored | `TestFirstWriteInFormat1HasUnambiguousDate` |
| The next write follows the stored date | `TestFirstWriteInFormat1HasUnambiguousDate` |
| A log whose sequence falls is opened | `TestLogWithTwoHistoriesOfEarlierFormatIsRefused` in `internal/storage` |
| A log with two sources in one keyspace is opened | `TestLogWithTwoHistoriesOfEarlierFormatIsRefused` in `internal/storage` |
| An index of another history is kept | `TestIndexOfAnotherHistoryOfEarlierFormatIsRebuilt` in `internal/storage` |
| The higher version of a forked record wins | `TestUpgradeKeepsBothSidesOfForkedRecord` |

## Context of requests

| removal | a test that fails |
|---|---|
| A browser's overwrite is not redirected | `TestRequestOfBrowserDelayedInProxyDoesNotUndoLaterOne` in `test/s3` |
| The digest omits the version | `TestRedirectPermitsOnlyTheVersionThatItNames` in `internal/s3` |
| No redirect of DeleteObjects | `TestRequestOfBrowserDelayedInProxyDoesNotUndoLaterOne` in `test/s3` |
| None before a long copy | `TestLongCopyOfBrowserIsRedirectedBeforeItsResponseStarts` in `internal/s3` |
| None of a Complete | `TestDelayedEndOfUploadByBrowserDoesNotUndoLaterWrite` in `test/s3` |
| None of an Abort | `TestDelayedEndOfUploadByBrowserDoesNotUndoLaterWrite` in `test/s3` |
| None of a change of a bucket | `TestDelayedBucketCommandOfBrowserDoesNotUndoLaterOne` in `test/s3` |
| A change of a bucket does not probe its client | `TestRequestIsCancelledAlthoughItsCloseIsLost` in `internal/s3` |
| ListParts ignores an interrupted Abort | `TestListPartsDoesNotShowUploadWhoseInterruptedAbortWins` in `internal/s3/multipart` |
| ListMultipartUploads does | `TestListUploadsDoesNotShowUploadWhoseInterruptedRequestWins` in `internal/s3/multipart` |
| An S3 error names a hidden key | `TestErrorDocumentNamesNoHiddenKey` in `internal/s3` |
| The Go client's error does | `TestErrorNamesNoHiddenKey` in `client` |
