# A promotion right after a repeated `replicate --from` was withdrawn

- **Found by:** CI, as a failure of `TestSecondStandbyIsNotPromoted`. Loops then failed 5 of 189 runs, and 1 of 196 before the standbys' budgets. No release has the bug.
- **Symptom:** after a `detach` on the origin, an operator repeated `replicate --from` and promoted at once. The promotion ended with the advice to run `replicate --from` again. Nothing was lost.
- **Cause:** the worker of the earlier replication runs until the scheduler's next round, up to a second later. It saw the promotion, and compared the origin's count of detachments with the one of its own start.
- **Fix:** a worker ignores the promotion of a record that names another job. Its successor runs it.
- **Test:** `TestPromotionFollowsRepeatedReplicationAtOnce`, which failed 9 of 10 runs without the fix.
