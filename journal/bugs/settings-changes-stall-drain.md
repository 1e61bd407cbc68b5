# A drain waited while a moved bucket's settings changed

Found by an independent model-run test of moves.

**How it showed.** A moved bucket's ACL changed every 2 s, with a `discard_grace` of 5 s. `node drain` ended only after the changes had stopped.

**Cause.** The start of the grace period belonged to the task of one config version. Each later version restarted it, also that of another move or a split.

**Fix.** It belongs to the removed source's ID and the epoch. R10 asks only for the config that removed the source, and source IDs are never reused, so
a node that gets and loses another source starts a new period. So does a forced recovery, or a restart of the node.

**Cost.** None.

**Test.** `TestRemovedSourceIsDiscardedWhileSettingsChange`.
