# A write right sufficed to store two contents under one version

Found by a review, and reproduced by a model-written client of the native protocol.

**Symptom.** A client sent two bodies under one write token, or under one chunk ID, through two sources at once. The sources then returned
different bodies, and `bucket verify` passed. Two sizes under one chunk ID could stall the feed. The Go client and the S3 gateway never do this.

**Cause.** The token's digest was a 64-bit hash of the entry, which has only a CRC32C and an unverified MD5 of the body. A chunk's ID is drawn by the uploader,
and a source keeps the first body that it receives.

**Fix, for tokens.** The digest is the SHA-256 of the entry and the inline body, and the coordinator verifies it. That costs one hash of the body in the client and one in the coordinator: native uploads of 6.7 KB ran at 9,900 a second (9,400-10,350) with all of this release's changes to writes, against 10,940 (10,030-10,990).
Tokens in the records of uploads that were decided before the upgrade stay valid.

**Open, for chunks.** No fix was written; four designs were rejected on paper. Refusing a chunk that differs from the stored one does not help, because each source can receive another body first. A round in which a quorum first promises the
chunk's hash stops that race, but not a second body after a partial write or after the chunk has expired on two sources. A hash of the blob in
the entry detects the fork, but two entries can name one blob with two hashes, and a source can hold only one. IDs derived from the content close the hole, but a blob's ID
is needed before its last chunk has been read, so an entry would need an extent for each chunk, and 10,000 extents end at 10 GB.

**Tests.** `TestTokenAcceptsOneInlineBody`, `TestDecidedUploadKeepsTokenOfDiskFormat2`, and `TestChunkIDNamesOneBody` as an expected failure.
