# Versions that a forced recovery has lost appear at their key's next put

**Fixed.** An independent test found it, with the script `operator/lost-versions-return-after-next-put`. A version was absent after
the recovery, was listed after two puts, and became current when a client deleted all versions that it knew.

**Cause.** The survivor had archive rows above its head, and the first version of the new epoch admitted them.

**Fix.** Before that version, the coordinator removes the rows of earlier epochs that lie above the current version. Making the newest
of them the head would have kept more data, but needs a pass over every key before the bucket serves reads.

A forced promotion can leave such rows too, which needs [one more step](lost-versions-return-after-forced-promotion.md).

**Cost.** In a recovered bucket with versioning, one scan for the first version that each key gets after the recovery.

**Test.** `TestVersionThatForcedRecoveryHasLostStaysLost`.
