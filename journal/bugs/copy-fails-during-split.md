# CopyObject returned 500 during a split

Found by a review; the documents listed it as a limit.

**Symptom.** A copy within a partition returned 500 if a split separated its two keys between its token and its write.

**Cause.** The copy shares the source's blobs, which the destination's new partition lacks. The entry had been offered to the sources, so
its outcome was unknown, and a new write with copied blobs could have applied the copy twice.

**Fix.** The dispatcher copies the chunks under their own IDs to the destination's partition, and repeats the write with the same token.

**Cost.** Such a copy moves one chunk at a time.

**Test.** `TestCopySucceedsAlthoughSplitFollowsItsToken` in `internal/testing/simulation`.
