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

So no rule keeps all three: the survivor's acknowledged writes, final refusals, and refusals that a silent source does not delay. The last matters within the fault model, and the second fails only beyond it.

**Test.** `TestForcedRecoveryDropsRefusedValue`, an expected failure.
