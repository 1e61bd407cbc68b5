# Listings failed while a source lacked over 16,384 tombstones

Found by an independent model-run test of the [fix of omitted keys](bug-listing-exposes-minority-tombstone.md).

**How it showed.** One source was nearly full, so its feeds had stopped, and clients deleted 18,000 keys that it had never held. Listings took up to 4 s,
and with another source down each got 503. Listings also failed during the joint step of a split with 100,000 old tombstones, where no
cursor relates the parent's sources to the child's.

**Cause.** The reply with the unsynced tombstones was limited in bytes only, and exceeded the decoder's limit of rows. Each tombstone also cost a read.

**Fix.** A reply ends after 1,024 tombstones, and the listing continues from there. After a truncated reply, the coordinator first tries a quorum without the lagging source.

**Batches.** With no such quorum, each listing still read every one of those keys. The coordinator now fetches 256 tombstones from their holder, and writes them
back in one message (`MethodReplicateTombstones`). The keys of a failed batch are read singly, as with a node that lacks this method. A voter that lists
deleted keys as live filled each scan of a short listing with 16 of them, so the scan's limit now grows with their number, up to 1,024.
A listing that has found no other quorum does not look for one again. Behind 40,000 tombstones on a busy machine, in one run each, the first listing took 2.0 s,
where it had timed out, and later ones 0.5 to 0.8 s instead of 0.9 to 2.2 s.

**Still open.** A listing takes one round, with one fsync, for each 1,024 unsynced tombstones, so a large enough backlog exceeds any timeout: with 80,000 and a nearly full source, 15 listings in a row failed (before the change to one search for a quorum). During that split,
100,000 took 0.4 s. The write-back also needs space: in the original test, the source of 64 MiB refuses some batches until it has compacted, and three (under load, 13 and all 16)
listings still fail before one succeeds. Not tried: omitting the tombstones that the stopped source is known to have pulled.

**Tests.** `TestListingPassesManyUnsyncedTombstones`, `TestListingBehindManyUnsyncedTombstonesEndsInTime`, `TestShortListingBehindManyMissedDeletesEndsInTime`
and `TestListingWritesTombstoneBackAfterFailedBatch`. `TestListingBehindBacklogOfTombstonesOnSlowDiskEndsInTime` is an expected failure.
