# A failed final round opened the standby beside its origin

- **Found by:** loops of `TestHandoverUploadSeeds`, whose seed 2 failed 3 of 419 runs. The code is the same in `fbce5825`. It was shown in the simulation only.
- **Symptom:** a promotion ended as `promoted`, while the origin had reopened. Both buckets then accepted writes.
- **Cause:** if the round under the fence failed or was interrupted, as by `promote --abort`, the worker aborted the fence, and returned the origin's fenced state with the error. Its caller took any state for a commit, and opened the standby.
- **Fix:** `promoteStandby` returns the origin's state only without an error, which means that it has handed over.
- **Test:** `TestInterruptedFinalRoundDoesNotOpenStandby`, which failed 5 of 5 runs without the fix.
