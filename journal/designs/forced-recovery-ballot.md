# Forced recoveries compete under one ballot

## Problem

Independent model-run tests found four losses with one cause: the command acted on what one node happened to know.

- With one source down and two restored, two commands with different survivors ran at once. In 3 of 40 buckets both configs were installed, and both served.
  Only the survivor decided between commands, so these never met.
- A recovery from before a split hid the child's writes while the child's nodes were stopped.
- A second recovery from an old backup undid a conditional write of `2fac5f8`, which sorts below the backup's timestamped row.
- Abandoned copies were discarded one grace period into the rebuild. If the survivor then failed, only the partial destinations remained.

## Options

| option | result |
|---|---|
| The first answering source installs the config before the survivor (a413ac0) | Reverted in 9f2bba9. The survivor's disk failed between the two offers, and 50 of 50 objects were lost. |
| A claim in the system bucket | Not built. It cannot decide `_system`, and a crashed command's claim binds later ones. |
| Both phases of Paxos | Not built. Any proposer would finish an accepted forced config, which is the first option again. |
| All responders promise, and only the survivor accepts | Chosen. |
| Abandoned copies stay listed as pending sources | Not built. The placer treats a pending source as a move, and could not use its node as a destination. |
| An abandoned copy serves its feed while the config is a rebuild | Chosen. |

## Wrong guesses

- *A promise suffices.* It does not stop a higher ballot on the other two sources, which then take writes while the offer is in transit. So the promise records the
  proposal, and R2 then needs its survivor. The cost: after an interrupted command, config changes wait for that node or for another recovery.
- *The clock orders a recovery after one that only a destroyed survivor installed.* Not within one second, or with a clock that is ahead. The recorded proposal gives the epoch to exceed.
- *One fence per child source suffices.* A second command replaced the first one's survivor, which could still override the child.
- *The reports show every abandoned copy.* A seed restarted its node during the second recovery, which went on and lost the bucket. No config lists such a node, so all must answer.
- *The survivor may sync under whichever config it has.* Seeds crashed a node whose source a concurrent command had removed. The sync is now bound to the planned version.

## Removing each rule

The seeds are `-disaster-rate 1 -seeds 1-200`.

| rule removed | a scripted test that fails | failed seeds |
|---|---|---|
| Each source answers or is named | `TestForcedRecoveryRefusesSilentSources` | 0 |
| The survivor checks its promise | `TestConcurrentForcedRecoveriesChooseOneSurvivor` | 0 (4 in an earlier run) |
| Every responder promises | the same | 2 |
| R2 needs a proposal's survivor | `TestSourcesThatPromisedForcedBallotWaitForItsSurvivor` | 0 |
| An accepted successor is finished first | `TestForcedRecoveryFinishesAcceptedSuccessor` | 0 |
| The epoch exceeds earlier proposals | `TestDestroyedSurvivorReturnsBelowLaterRecovery` | 2 |
| Their destinations are asked | `TestForcedRecoveryAsksDestinationsOfInterruptedOne` | 0 |
| One fence per survivor | `TestChildStaysFencedForEachConcurrentSurvivor` | 0 |
| No outdated survivor | `TestSyncedWriteReplacesRowOfEarlierEpoch` | 0 |
| Abandoned copies are kept | `TestAbandonedCopyOutlastsSurvivorOfUnfinishedRebuild` | 17 |
| A second recovery reads them | the same | 10 |
| The survivor syncs | `TestForcedRecoveryKeepsBackfilledCopy` | 67 |

With every rule, seeds 1 to 1,600 pass. In 74 of them a named survivor went on after a failed sync, so their keys were not checked.

## Limit

If every source that promised is destroyed too, only the clock orders the two recoveries.

## An abandoned copy that was never discarded

Seed 29455 left a removed source at the rebuilding config for good. It had read the directory at its start, before the rebuild ended, and
refused to discard without asking anyone. It now probes the new set first, as every other removed source does, and so receives the later config
(`TestAbandonedCopyIsDiscardedAfterLateForcedConfig`). Seed 17603 was an error of the simulation, which wiped two sources of the recovered bucket.
