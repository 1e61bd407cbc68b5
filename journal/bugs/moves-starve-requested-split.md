# Consecutive moves starved a requested split

Found by CI, under `-race` on a busy machine.

**How it showed.** In `TestPromisesHoldWithFaultsAtEachStepOfSplit`, a requested split had not ended after 60 s, while moves of its bucket committed.

**Cause.** The placer starts no split during a move, and a move suspends the settling of a committed split. An operator's next move started
before the placer had seen the end of the previous one. That this failed the CI run is inferred from its log.

**Fix.** Before a move starts, the placer plans the partition's requested split on trial. If that could start, or has committed within 10 s
and not settled, the move waits as it does for a running split. It does not wait for a split that is paused or lacks nodes.

**Cost.** Such a move starts after the split.

**Tests.** `TestNewMoveYieldsOnlyToARequestedSplitThatCanStart`.

## On saturated nodes

With its load restored, the same test again exceeded 60 s. A trace of the placer, with seven `-race` servers on three cores, showed these causes.

| Cause | Fix | Test |
|---|---|---|
| The proposal gave up at any later config version, in case that was a cancellation. Each change of the bucket's ACL is one. | At a later version, it reads the request again. | `TestRequestedSplitStartsWhileSettingsChange`, `TestSplitThatIsCancelledDuringThePassDoesNotStart` |
| A pass ignored all requests if the system bucket took over 1 s. | It waits for 5 s, as for a proposal. | `TestRequestedSplitStartsWhileSystemBucketIsSlow` |
| After such a pass, moves did not yield. By the code, they also did not after a failed proposal, or on a node that does not lead. | The move polls the nodes and asks the system bucket itself. | `TestMoveYieldsToSplitWhateverTheLastPassDid` |
| Each config version restarted the current step. In the trace a split stayed pending for 43 s and 14 versions. By the same cause, a verification that outlasts the interval between two versions never ended, also in a move, and the timeout for an unreachable destination never expired. | Versions with the same sources share that progress. | `settings_during_transfer_test.go` in `internal/testing/simulation` |

**Cost.** While a split is requested and the system bucket is silent, a pass and a move of that partition take up to 5 s longer.

## Each proposal repeated its prerequisites

**Cause.** The syncs of R9, the check of the destinations and the records before a split settles were void at each new version. All of them
and the proposal had to fit between two changes of settings.

**Fix.** Versions with the same sources share each finished sync, each reply to `MethodSync` and each of those checks. After a new version, only
the interrupted request and the Paxos round are repeated. After any other failure the proposer asks all nodes again, as before.

**Why R9 still holds.** A sync at a joint version covers every write that was acknowledged before the joint step. Every later write has a majority of
the new set. Source IDs are never reused and a joining source never becomes pending, so equal sources imply that all versions between were joint with
the same sets. A reboot or a lost disk changes an incarnation, and a forced recovery the epoch; both void the evidence. A proposal could always be
delayed for any time after its evidence, so no rule relied on that being recent.

**Cost.** The history entry of a version between the evidence and the commit can reach the new source only by anti-entropy, if that source skipped the version.

**Limit.** One fenced request, and one Paxos round, must still fit between two versions (R3). A change of settings needs such a round too.

**Tests.** `TestSplitAdvancesAcrossChangesOfSettings`, `TestEachStepOfTransferContinuesAcrossChangesOfSettings` and
`TestCommitWithEarlierEvidenceKeepsLaterWrite` failed without the fix. `TestEvidenceDoesNotSurviveUnseenAbort` checks the comparison of the sources.

## A move started between an abort and the repetition

With that fixed, the test still failed 2 of 2 runs under `-race` on six shared cores, at a load average of about 100.

**Cause.** The placer repeats an aborted split after 2 s, and moves did not yield during that delay. In both runs one started then, and took 16 s and 33 s.

**Fix.** A move also yields during that delay. A node stops doing so after three aborts at one point, so that a split that always fails cannot starve moves.

**Test.** `TestMoveYieldsToThreeRepetitionsOfAnAbortedSplit`.

## Each version restarted the page of the feed

In a further run, at a load average of about 150 on 32 cores, a split waited for a move of 73 MB that took 121 s while the bucket's ACL changed.

**Cause.** A cursor advances by whole pages, and a new version failed the import of the page. So reading the page, comparing its rows and a fetch had to
fit between two versions. A simulation shows this; that it slowed that move is inferred.

**Fix.** An incoming source repeats only the failed batch, under the installed version, if that has the same sources.

**Test.** The cases with a slow feed of `TestEachStepOfTransferContinuesAcrossChangesOfSettings`.

## A slow child source caught up several times

**Cause.** The first child source's request for evidence started a second catch-up beside the source's own, with the voters that were known at its start.
In one trace the slowest source copied for 12 s, and then spent 9 s on further syncs, of which it needed one.

**Fix.** The catch-ups of one step run in sequence, and one that has waited for the first success returns that result. R9 holds as above.

**Test.** `TestSlowChildSourceCatchesUpOncePerStep`.

## Left open

Before the last fix, the test passed 3 of 4 runs under `-race` at load averages of 75 to 150 on 32 cores. In the fourth, the request waited 20 s for a running move,
three children copied 70 MB each in 37 s, and the commit was proposed 2 s late. The log shows no stall. The limit of 60 s is unchanged, and is an allowed failure.

Traces of four more failures under `-race`, on six cores that other load shared, show where the time goes, in seconds. The test's 60 s start before its own uploads.

| Build | The test's uploads | Wait for a move, or an aborted split | Backfill | Joint step |
|---|---|---|---|---|
| before the last fix | 15 | 11 | 38 | 4 |
| before the last fix | 19 | 14 | 31 | 1 |
| before the last fix, beside the next row | up to 21 | 14 | 29 | 5 |
| with it, and at the highest effort | 9 | 18 | 43 | 1 |

A chunk of a few KB took up to 0.8 s in those runs, as the nodes waited for processors.

**Failed attempt.** The last row ran every transfer at the regulator's highest step, with 16 chunks in flight per batch instead of 4. That build passed once at a load average
of 80. At 165 it failed as early as the unchanged build that ran on the same cores at the same time. It would also take capacity from clients, so it was dropped.

Without `-race`, the test passed 21 of 21 runs with the last fix, at load averages of 85 to 150.
