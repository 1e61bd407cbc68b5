# One flipped bit in the MANIFEST undid later writes

Found by an independent model-run test of the storage engine.

**How it showed.** After a flip in the second record of Pebble's MANIFEST, a node started without a rebuild, and returned the old bodies of
20 overwritten and 20 deleted keys.

**Cause.** Pebble kept only the first record and started its sequence numbers again. The guard expected no visible checkpoint then, but a
compaction to the last level had made an old one visible. Hidden rows reappeared later, above newer ones.

**Fix.** `Open` rebuilds the index if a table has a sequence number at or above the next one.

**Cost.** None.

**Tests.** `TestRotInTheManifestOfCompactedIndexUndoesNoWrite`.
