# A forced recovery lost a write that it saw acknowledged

Source A stores a write and is destroyed. B, which coordinates, is still in its fsync when the survivor C syncs from it. The fsync ends, B acknowledges with the
votes of A and B, and the forced config abandons B. `TestWriteThatAbandonedCopyStoresAfterSyncIsNotAcknowledged` lost that write. The seeds never did.

| option | result |
|---|---|
| Sync again after the ballot's promises | Reasoned only. A promise does not stop writes, so the window only shrinks. |
| Sync again under the forced config | Reasoned only. The survivor serves meanwhile, so a read misses the write. |
| The synced source refuses to store | Reasoned only. It could then neither recover nor be the survivor of another command. |
| **The synced source stores, but its votes under that version do not count** | Chosen. It needs no lock and no record. |

A wrong guess: that the fence can be hidden from probes and reports. After an interrupted command whose survivor is destroyed, no config can end the fence, and the next
command would be refused because the bucket "has a quorum".

Cost: in that case two sources that would have served now wait for the survivor, or for another command. The survivor may have installed its config, which would lose their writes.

| rule removed | a test that fails |
|---|---|
| The fence | the test above |
| It covers version queries and the coordinator's own copy | `TestFencedSourceVotesOnlyUnderLaterConfig` |
| An unchanged successor ends it | the same, and `TestFenceOfChildSourceEndsWithLaterConfig` |
| Reports show it | `TestFencedSourceBesideDestroyedSurvivorIsRecoveredAgain` |
