# Consecutive moves starved a requested split

Found by CI, under `-race` on a busy machine.

**How it showed.** In `TestPromisesHoldWithFaultsAtEachStepOfSplit`, a requested split had not ended after 60 s, while moves of its bucket committed.

**Cause.** The placer starts no split during a move, and a move suspends the settling of a committed split. An operator's next move started
before the placer had seen the end of the previous one. That this failed the CI run is inferred from its log.

**Fix.** Before a move starts, the placer plans the partition's requested split on trial. If that could start, or has committed within 10 s
and not settled, the move waits as it does for a running split. It does not wait for a split that is paused, lacks nodes or was just aborted.

**Cost.** Such a move starts after the split.

**Tests.** `TestNewMoveYieldsOnlyToARequestedSplitThatCanStart`.
