# A scheduled move suspended the settling of a split

**Found by** a review.

**Symptom.** A move that started between the commit of a split and its settling kept the split unsettled until the move ended.

**Cause.** A source runs one step per config, and watching a move took precedence.

**Fix.** While the move is pending, the sources settle the split, and watch the move only if that fails. The parent still removes
the child's keys only after the move.

**Test.** `TestSplitSettlesDuringScheduledMove`.
