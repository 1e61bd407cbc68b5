# The survivor's sync left intact objects behind

Found by an independent model-run test of [that sync](forced-recovery-discards-reachable-writes.md).

| how it showed | cause |
|---|---|
| One body on a move's destination is damaged. Every `force-recover` fails, and `--survivor` then loses up to 4,163 of 8,000 intact objects. | The first error ended the feed, and skipped the other nodes. |
| Three destinations of a split hold 170 of 200 objects, and the recovered bucket is empty. | Only the parent's sources were listed. |

**Fix.** The sync skips a row without a readable body, and goes on to the other nodes after an error. It fails at the end, naming a key, if no node has supplied a skipped row:
the body may only be unreadable for a while. `--survivor` then gives up just those keys. The destinations of a split are read under its view (R14), unless it has committed.

No quorum rule changes. Each import is fenced by the config version (R3). No cursor is stored after a skipped row (R8), or for a child's feed.

**Cost.** In those two cases a repeated command compares the rows again; it fetches only what is missing.

**Tests.** `TestSurvivorSyncContinuesAfterDamagedBody` and `TestSurvivorSyncsFromSplitDestinations`. With processes, all 8,000 and all 170 objects are kept.
