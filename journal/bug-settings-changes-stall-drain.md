# A drain waits while a moved bucket's settings change

Found by an independent model-run test of moves. Open; no fix has been tried.

**How it showed.** A moved bucket's ACL changed every 2 s, with a `discard_grace` of 5 s. `node drain` ended only after the changes had stopped.

**Cause.** `discardableSince` belongs to the task of one config version, so each version restarts the grace period.

**Test.** `TestRemovedSourceIsDiscardedWhileSettingsChange`, an allowed failure.
