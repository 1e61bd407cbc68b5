# A refused conditional write appears after a forced recovery (open)

Script: `suspected/refused-write-appears-after-forced-recovery`. Found by an independent model-run test of fbce5825.

**How it shows.** A source accepts a conditional write and is cut off. Another write wins on the other two, and the first gets 412. Both are destroyed, and the forced recovery stores the refused value.

**Cause.** The survivor has the same disk in two runs. In one, a second source accepted the value too, and the write was acknowledged. In the other, it lost. The survivor adopts the value in both.

**Options.** None was built; they were judged by argument.

| option | result |
|---|---|
| The survivor drops undecided values | It loses acknowledged writes that the survivor holds (`TestForcedRecoveryKeepsUncommittedValue`). |
| A refusal waits until every source that was offered the value knows the winner | Complete. But a proposer cannot tell a source that never received its offer from one that accepted it and fell silent. So with one silent node, every write that loses after its offer waits, or gets 500 instead of 412. |
| The dispatcher reports an unknown outcome if one of its attempts is unanswered | It should pass the script. It misses a source that accepted another coordinator's offer, because all attempts are then answered. It turns 412 into 500 after an ordinary crash of a coordinator, and after a hedge unless it waits for that. |
| A coordinator accepts its own value only after another source has | It covers the script's survivor, at two fsyncs in sequence. That other source can be the survivor too. |
| A write is acknowledged only as an entry of a quorum, and the survivor drops undecided values | It undoes W4, without which [uploads ran at 6,200 to 7,800 a second instead of 10,200 to 12,900](../designs/accepted-values-in-memory.md). The survivor need not be in that quorum, so it still drops acknowledged writes that it holds. |

**Why no rule is complete.** Some source S is the first to accept a value. Cut S off at that moment, so that its disk stays the same in
both of these runs:

1. The other two accept the value too, and the write is acknowledged.
2. The offers to them are lost, and they choose another value. A quorum is connected, so the write gets its refusal.

Then destroy those two. A recovery from S that drops the value loses a write of run 1 that its survivor holds. One that keeps it
stores the refused write of run 2. Only a refusal that waits for S removes run 2, and S may be silent for good.

So no rule keeps all three: the survivor's acknowledged writes, final refusals, and refusals that a silent source does not delay. The last matters within the fault model, and the second fails only beyond it.

**Test.** `TestForcedRecoveryDropsRefusedValue`, an expected failure.
