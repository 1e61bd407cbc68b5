# After one late answer, new clients of a process could not reach an idle cluster

- **Script:** `new-clients-refused-after-late-answer`, from a review of [congestion control](../designs/client-congestion-control.md). No release has the bug.
- **Symptom:** 5 s after one read that was 500 ms late, 52 to 55 of 100 new clients of that process failed with `ErrOverloaded`, in 3 of 3 runs.
- **Cause:** the old delay spaced the dials, and their prompt answers were discarded for 30 s, so nothing corrected it.
- **Fix:** the answer to a dial counts unless another sample is under a second old, and one late answer is no queue.
- **Tests:** `TestPromptDialReplacesAnOldDelay` and `TestOneLateAnswerIsNoQueue`.
