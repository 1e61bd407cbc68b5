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
| Each config version restarted the current step. In the trace a split stayed pending for 43 s and 14 versions. By the same cause, a verification that outlasts the interval between two versions never ended, also in a move, and the timeout for an unreachable destination never expired. | Versions with the same sources share that progress. | `settings_during_transfer_test.go` in `internal/simulation` |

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

## Left open

With all these fixes, the test passed 3 of 4 runs under `-race` at load averages of 75 to 150 on 32 cores. In the fourth, the request waited 20 s for a running move,
three children copied 70 MB each in 37 s, and the commit was proposed 2 s late. The log shows no stall. The limit of 60 s is unchanged, and is an allowed failure.
