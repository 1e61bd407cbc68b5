# A write right sufficed to store two contents under one version

Found by a review, and reproduced by a model-written client of the native protocol.

**Symptom.** A client sent two bodies under one write token, or under one chunk ID, through two sources at once. The sources then returned
different bodies, and `bucket verify` passed. Two sizes under one chunk ID could stall the feed. The Go client and the S3 gateway never do this.

**Cause.** The token's digest was a 64-bit hash of the entry, which has only a CRC32C and an unverified MD5 of the body. A chunk's ID is drawn by the uploader,
and a source keeps the first body that it receives.

**Fix, for tokens.** The digest is the SHA-256 of the entry and the inline body, and the coordinator verifies it. That costs one hash of the body in the client and one in the coordinator: native uploads of 6.7 KB ran at 9,900 a second (9,400-10,350) with all of this release's changes to writes, against 10,940 (10,030-10,990).
Tokens in the records of uploads that were decided before the upgrade stay valid.

**Fix, for chunks.** A client needs a token for each chunk: a MAC of the chunk's ID and the SHA-256 of its body. A node draws the blob's ID, and only that process
grants the blob's indexes, each once. That state is one ID per upload, in memory. A node that lacks it starts a new blob, which becomes another extent of the entry. So nothing stored
changes, and neither a partial write nor an expiry permits a second body. A client can also no longer send a body for another object's chunk to a source that lacks it.

Designs that lost: refusing a chunk that differs from the stored one does not help, because each source can receive another body first. A promise of the hash by a quorum
would have to be kept for good. Two entries could name one blob with two hashes. IDs derived from the content need an extent for each chunk, and 10,000 extents end at 10 GB.

**Cost, for chunks.** A native upload takes one more round trip, starts at most one chunk per round trip, and is hashed once more by the client and by one node. It fails after losing
its node 10,000 times. S3 uploads are unchanged. With the client and six nodes on three cores of a busy machine, three puts of 200 MiB took 1.06 to 1.16 s, against 0.82 to 1.03 s.

**Tests.** `TestTokenAcceptsOneInlineBody`, `TestDecidedUploadKeepsTokenOfDiskFormat2`, `TestChunkIDNamesOneBody`, `TestUploadStartsNewBlobOnlyAfterLosingItsIssuer` and
`TestOpenBlobTableGrantsNoIDTwiceAndIsBounded`.
