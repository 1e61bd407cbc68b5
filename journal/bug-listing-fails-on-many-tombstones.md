# Listings failed while a source lacked over 16,384 tombstones

Found by an independent model-run test of the [fix of omitted keys](bug-listing-exposes-minority-tombstone.md).

**How it showed.** One source was nearly full, so its feeds had stopped, and clients deleted 18,000 keys that it had never held. Listings took up to 4 s,
and with another source down each got 503.

**Cause.** The reply with the unsynced tombstones was limited in bytes only, and exceeded the decoder's limit of rows. Each tombstone also cost a read.

**Fix.** A reply ends after 1,024 tombstones, and the listing continues from there. After a truncated reply, the coordinator first tries a quorum without the lagging source.

**Cost.** With no such quorum, each listing still reads every one of those keys until the source's feeds have caught up.

**Test.** `TestListingPassesManyUnsyncedTombstones`.
