# Fault tests that had been loosened

A review of the history up to `2fac5f8` listed 18 tests and checkers that were weakened, or weak from the start. The runs below were on a busy 32-core machine.

| | Test | State |
|---|---|---|
| B1 | `TestPromisesHoldWithFaultsAtEachStepOfSplit` | **Restored:** load, move rate, sizes, transfer timeout and poll. **Expected failure:** the 60 s for a split; see below. A round still injects 9 of the 27 faults, and the `-race` run still runs alone, since that round took up to 294 s. |
| B2 | `TestPromisesHoldWhileBucketsSplitUnderFaults` | **Restored:** the faults precede the wait for the splits. That wait is 60 s beyond the placer's `abortCooldown`. |
| B3 | The simulation's fault bound | **Restored.** |
| B4 | The simulated operator | **Restored:** it confirms no disk after healing, and aborts a scheduled move only in a run with a clock jump. |
| B5 | `overload-pinned.toml` | **Restored** as `overload-connection-limit.toml`; [its runs](#overload-workloads) are below. `TestPhonesRecoverNearTheConnectionLimit` covers the bug that the change hid. |
| B6 | Seeds with splits | **Replaced** by `TestSplitsCommitUnderFullFaults` and `-full-faults`, beside the short seeds. Seeds 1 to 500 passed, 323 with a committed split. |
| B7 | The read-back of `bench` | **Replaced:** overload extends the minute only while other objects succeed (`TestOverloadExtendsRetriesOnlyWhileOtherCallsSucceed`). |
| B8 | `test/acceptance` | **Restored:** a shed read fails the test, and a wait for a condition has 60 s. |
| B9 | `TestMoveAndRepairFinishUnderOverload` | **Restored:** it runs beside the other tests. Its read-back tolerates no refusal. It once failed 1 of 10 runs on six busy cores, by reading while the stopped clients' requests could still be queued. It now starts once the sources have handled no request for 2 s, the target for normal service. It then passed 20 runs in a row at load averages of about 100 to 145. |
| B10 | Availability in `test/promises` | **Added:** an error that no fault justifies is a violation, also in a download or a listing. `TestMovesAndSplitsFailNoRequest` allows no failed request or command without faults. Under faults there is still no minimum success rate. |
| B11 | `TestOneCopyAcceptsNoWrite` | **Restored.** |
| B12 | `hangTimeout` under `-race` | **Replaced:** a run whose simulated clock stops ends after 3 minutes, also under `-race`. The 25 minutes bound only a run that keeps delivering messages, or storing the rows of its set-up. |
| B13 | Redirects without a config | Restored: the simulation records every redirect. See [its bug](../bugs/recovering-node-refuses-without-config.md). |
| B14 | Revocation, and bucket cycles | **Replaced.** Every put with a revoked key must be refused, and none is in flight during the reboot. Cycles pause for the health check, but resume before the disk is lost. |
| B15 | `min_success_rate` of overloads, and "not tested" | **Partly restored,** but **without a valid run:** each overload must keep a goodput of half its base rate, which is below the recorded runs of `overload-pinned.toml` except the one that collapsed. The generator fell behind in [every run](#overload-workloads). A promise without records still passes as "not tested". |
| B16 | Mixed versions in the rolling upgrade | **Not possible:** no release has the current wire version. `test/upgrade` covers their disks. |
| B17 | Four unit tests | **Restored,** and they pass. |
| B18 | Skips | **Partly restored.** CI installs the programs, and fails without one. The dial filter's test skips only without IPv6. Storage runs its 24 seeds and full workloads under `-race` again. `TestPromisesHoldThroughCacheNodesAndRelays` requires a cache node. **Not restored,** for CI's time: the `-short` skips, more simulation seeds, and four packages under `-race`. Two runs of those with `-race -short`, on a few busy cores, reported no race. `test/s3` passed both, and `test/bulk` too, except for a known issue. In `test/operations` another test failed each time, by a request's timeout. `test/acceptance` was stopped after 19 minutes, when 15 tests had passed. |

## Overload workloads

Share of the offered operations that succeeded, in three alternating runs of each commit on an idle machine with 32 cores and 20,000 descriptors per process.
`bench` counts none of these runs, because its generator fell behind at both commits. Operations that it never sent count as failed.

| Workload and event | Required | `2fac5f8` | `5f8caaa` |
|---|---|---|---|
| `overload-connection-limit.toml`, all buckets | 1.3% | 6.4 to 9.3% | 6.2 to 7.6% |
| `overload-connection-limit.toml`, one bucket | 1.3% | 3.0 to 5.2% | 2.7 to 3.2% |
| `overload.toml` at its default rate, which was not adjusted to the capacity | 5% | 3.0 to 4.0% | 2.2 to 3.0% |

## Open: a requested split can take over a minute on saturated nodes

The restored B1 showed this in 1 of its first 2 runs with `-race -server-cores 4`, at a load average of 35. [Its bug](../bugs/moves-starve-requested-split.md)
has the four causes that are fixed, and the one that remains. The test still checks the whole history, and that every bucket settles within 60 s after the load.

`TestMoveEndsUnderWritesThatOutpaceIt` now runs only without `-race`. With three rounds per native write, it passed under `-race` in 21 minutes.

## Tests changed for heartbeats and new incarnations

A model that had written none of these changes read each.

| Test | Change | Verdict |
|---|---|---|
| `TestControlTrafficGrowth` | Subtracts the periodic heartbeats of a longer step, about 37 messages. | As strict: the idle step bounds their rate. |
| `TestCutOffSourcesDoNotAffectRecoveredBucket` | Eight nodes instead of ten. | **It hid an outage:** two connected sources that are not partners can refuse writes. `TestQuorumThatIsCutOffFromAllOtherNodesKeepsServing` now has that case, as a known issue: it failed in 54 of 120 runs. Choosing co-sources as partners was not tried. |
| `TestFaultsStartNoCascadeOfRestarts` | The copies must match in 60 s instead of 15 s. It had failed in 2 of 133 runs with lost messages. | That is the limit of promise 5. **Open:** by the code, lost requests triple a transfer's timeout, and three in a row make it 81 s. No test shows that yet. |
| `TestFullSourcesRecoverWriteThatOnePeerHolds` | Blocks checkpoints, which proved the restore in 9 of 80 runs. | As strict. A proven restore on full disks has no test. |
| `TestRemovedSourceOfOtherBranchIsNeitherMergedNorDiscarded`, `TestNodeFollowsTwoInvitationsAtOnce` | Wait for their preconditions. Each had failed in about 7% of the runs, and then in none of about 180. | As strict. |
| The simulated pause, and the exit of a process | An fsync ends with the pause. An exit resets the node's calls. | Both now match a real process. |
| The quorum checker | Skips a rolled-back node until it has a peer connection. | As strict: such a node joins no quorum. |
| Two runbook tests in `test/operations` | Confirm both disks, and use the cluster secret. | R18 restarts the last of three nodes, as documented. |

`TestNodeThatOutlivesItsPartnersRestartsInsideItsProcess` now waits 3 s before it kills two nodes. Without that it failed in 5 of 5 runs: in the first 2 s
a node becomes a partner without a proof, and the returning node then restarts once more. With it, 4 of 4 passed. Nobody else has checked this change.

## Tests changed for flow control, hedges and versioning

A model that had written none of the changes from `2ea5ae8` to `088b3bcc` read every changed and deleted test.

| Test | Change | Verdict |
|---|---|---|
| `runFixedSeeds` | Runs up to five times as many seeds until each event has happened. | The same seeds get the same checks. **Looser** on how often an event happens. Kept: a seed does not fix the schedule. |
| `bubble.Run` | One thread under `-race`. | Fewer interleavings there. Kept: the Go runtime crashes otherwise, and the runs without `-race` stay parallel. |
| `scenario.connectMachines` | Connects three sources before a scenario. | The assertions are unchanged. Only the seeded runs still isolate sources before their first connection. |
| `TestOverwriteThroughSlowerClockHasLaterDate` | Avoids the first 3.1 ms of a second. | **Looser.** Kept: a write there leaves fewer of the "up to 30" skips, and a shared date is then marked ambiguous. |
| `TestWatch`, the cursor file | Allows the documented repeat of one event. | It also allowed any other output, and an interrupted command that had saved only its first cursor. **Restored.** |
| `TestPacingDelaysTheHedgeButRaisesNoLatency` | Lost the check of the latency that the end of a request returns. | **Restored.** |
| `TestBusyNodeDelaysATransferInProportionToItsWork` | Deleted with the old pacing; its successor had no test. | **Restored** for the budget, with a test of the exempt transfers. |
| `TestPollProbeLosesNoCall` | Required a nonzero `Round`, which says nothing of the probe's return. | **Restored:** a probe must return. |
| The other tests of `flow/health`; `TestStepsOfWallClockChangeNoDuration`; the routing tests | Pass the time explicitly, and use the one estimate. | As strict; some now require exact values. |
| `TestOnlyLargeBatchesAndAFewSmallOnes…`, `TestConfirmationBehindASlowBatch…`, `TestPollIntervalNeedsLoadAndDistance` | Follow new constants. The second spends the allowance first. | As strict. |
| `TestIndexCompactionWithoutSpaceIsPostponed` | Its tombstones may use the reserve, and a refusal no longer skips the test. | As strict on compaction. The test of a nearly live segment now requires its delete. |
| The pacer and yield tests of storage | The slicer's test moved to `flow/background`. | The pause no longer depends on the sublevels, so only its condition is checked. |
| `TestLoadLowersTheHandshakeRate`, `TestHandshakeRateLimitsClientsOnly` | Read the accept budget instead of a limiter. | As strict, apart from a tolerance of one ping's duration. |
| The other tests of admission | Same values under new names. The check of `YieldToForeground` went with it. | As strict. The test of peers' memory no longer expects a failure. |
| The tests of the S3 limiter and of admission's levels | Deleted with their code. | Fairness is checked by `TestExternalRequestsTakeTurnsByBucketAndWithNativeOnes` and `TestOverloadedFlowCostsTheOthersNothing`. |
| `TestEventsStallNoRequest`, which is new | Later allowed one request five times the limit. | **Looser** than its first form, and says why. |
| `TestRoute`, `TestUnsupportedFeaturesAndLimits` | Lifecycle rules and tags are implemented now. | As strict. |
