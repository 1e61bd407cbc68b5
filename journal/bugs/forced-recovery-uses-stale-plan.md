# A forced recovery used a stale plan

`force-recover` polls the sources, syncs the survivor, and then runs its ballot. Only the config version tied these steps together.
Scripted tests that delay one step found two losses of acknowledged writes that a running node held. 600 seeds with `-disaster-rate 1` found neither.

| Between the steps | Result | Test |
|---|---|---|
| The survivor returns wiped or restored after its sync. | The probe adopted its new incarnation, and the only intact copy was abandoned. | `TestSurvivorThatRestartsAfterItsSyncIsPlannedAgain` |
| A source named in `--destroyed` starts after the poll. | It promised the ballot, but the survivor had not synced from it. | `TestNamedSourceThatStartsDuringCommandIsSynced` |

Both now end the attempt with a conflict, and the command polls and syncs again. The first version repeated the ballot with the same plan, until the
command timed out. Delaying the prepare messages instead of the sync's reply shows no bug, because the survivor refuses an offer for an earlier incarnation.

A source that answers probes but no poll now blocks the command until it is stopped. The alternative is to give up a copy that is running.

## Two wrong answers

- If the reply to the survivor's offer was lost, the client's next attempt reported that the bucket "needs no forced recovery". It now reports an unknown outcome
  (`TestRepeatedAttemptDoesNotDenyItsForcedRecovery`).
- Sources of `_system` from before its forced recovery followed each other's feeds. No poll failed, so they asked no other node and had not exited after two minutes.
  The command on them advised naming every running node as destroyed. A source that does not vote now asks three nodes every 2 s
  (`TestSecondSystemRecoveryWithEarlierClockKeepsRevocation`).
