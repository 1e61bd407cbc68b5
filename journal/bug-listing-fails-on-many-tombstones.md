# Listings failed while a source lacked over 16,384 tombstones

Found by an independent model-run test of the [fix of omitted keys](bug-listing-exposes-minority-tombstone.md).

**How it showed.** One source was nearly full, so its feeds had stopped, and clients deleted 18,000 keys that it had never held. Listings took up to 4 s,
and with another source down each got 503. Listings also failed during the joint step of a split with 100,000 old tombstones, where no
cursor relates the parent's sources to the child's.

**Cause.** The reply with the unsynced tombstones was limited in bytes only, and exceeded the decoder's limit of rows. Each tombstone also cost a read.

**Fix.** A reply ends after 1,024 tombstones, and the listing continues from there. After a truncated reply, the coordinator first tries a quorum without the lagging source.

**Still open.** With no such quorum, each listing reads every one of those keys: three listings timed out before one succeeded. During that split a listing
pages through all tombstones of its range, which took 0.4 s. Writing them back in batches was not tried.

**Tests.** `TestListingPassesManyUnsyncedTombstones`. `TestListingBehindManyUnsyncedTombstonesEndsInTime` is an expected failure.
