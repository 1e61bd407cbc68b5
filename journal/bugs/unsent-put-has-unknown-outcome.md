# A put that had reached no node ended with an unknown outcome

- **Found by:** loops of `TestOutcomeAndTokenOfAWrite`, which failed 12 of 4,000 runs.
- **Cause:** the client repeated the put at a closed port just before its deadline, so an attempt was outstanding when that passed. Only refusals by a node counted towards the rule against such late repetitions.
- **Fix:** every failed attempt counts. 8,000 runs pass.
- **Test:** `TestUnsentPutIsNotRepeatedJustBeforeItsDeadline`.
