# Listings failed while a source lacked over 16,384 tombstones

Found by an independent model-run test of the [fix of omitted keys](listing-exposes-minority-tombstone.md).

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

**Known quorums.** A listing still took one fsync for each 1,024 tombstones, and space for them, although the stopped source held them too. A source now remembers the
position in its feed through which a voter has shown that it holds everything, if the two form a quorum. Such a row is as durable as an acknowledged write. A listing does not write
those tombstones back, and asks for them only if the lagging source lists further keys. Behind 80,000 tombstones, with a nearly full source, five listings in a row had failed.
The first now took 0.02 and 0.19 s in two runs.

**Restarts.** That position was in memory, so the write-back returned once the holder had restarted. It is now saved with the feed cursors, every 10 s and at a stop,
and is void whenever they are. An older record has none.

**Overlap.** Without such knowledge the write-back cannot be omitted: the tombstone may be on one source only, and its key would return. A listing now scans on while
the write-backs of up to 16 scans share their fsyncs, and replies once all have succeeded. If one finds its key live again, the listing starts again without overlap.
Such tombstones still need space on the lagging source, and time in proportion to their number.

**Tests.** `TestListingDoesNotWriteBackTombstonesThatAQuorumHasStored`, `TestListingWritesBackTombstoneBeyondPeersCursor`,
`TestListingPassesManyUnsyncedTombstones`, `TestListingBehindManyUnsyncedTombstonesEndsInTime`, `TestShortListingBehindManyMissedDeletesEndsInTime`,
`TestListingWritesTombstoneBackAfterFailedBatch`, `TestListingBehindBacklogOfTombstonesOnSlowDiskEndsInTime` and `TestListingFailsIfWriteBackOfEarlierScanFails`.
