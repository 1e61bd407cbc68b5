# One damaged object stalled a feed or a forced recovery

Found by an independent model-run test of the storage engine.

**How it showed.** The entry of an unacknowledged chunked write reached one source, where a chunk was then damaged. The other sources could
no longer finish a sync from it, so a rolling reboot stopped the bucket. One damaged object on the survivor kept `force-recover` from
ending.

**Cause.** Only a damaged inline entry was rolled back; a damaged chunk was fetched for ever. A sync failed at any row that no source held
intact.

**Fix.** A peer's fetch of an entry with a damaged chunk schedules the repair of that entry, which rolls it back if it was never
acknowledged. A sync copies an entry as damaged if a majority of the old set holds it damaged and every other source has answered without
it.

**Cost.** None.

**Tests.** `TestEntryOfDamagedSoleChunkIsRolledBack` and `TestDamagedObjectDoesNotStallForcedRecovery`.

A first version let the sources of a lost chunk trigger one another's repairs without a delay, which took two cores. An independent model-run test of the
fix found that. After a failed repair, a source now waits 5 s (`TestRepairsOfLostChunkDoNotTriggerEachOther`).

That version also let moves and splits pass such an entry, and so lost data: after read errors of 3 s on all three sources, a split committed without the bodies,
and the parent then removed the intact ones. The same test found it. For a time only a recovery passed one, so a move or a split stalled until the key was written or deleted.

Now the destination has every source of the old set read the body again. It passes the entry if all find the inline body, or the same chunk, wrong or gone, rather
than unreadable, and 30 s after it first met such an entry. A source that does not answer may have the body, so the transfer still waits for it.
Tests: `TestTransferEndsAlthoughEveryCopyOfObjectIsCorrupt`, `TestTransferWaitsForUnreadableBody` and `TestTransferDoesNotCommitWithoutBody`.

After an overwrite, the failing repair of the old object's chunk kept the bucket `degraded` until the chunk expired. A chunk that no entry refers to no longer counts
(`TestBucketIsHealthySoonAfterOverwriteOfLostChunkedObject`).
