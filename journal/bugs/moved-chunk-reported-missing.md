# A chunk that a split had moved was reported missing

Found by a review.

**Symptom.** A read of a chunk that was admitted before a split, and ran after the parent had removed the chunk, got `CodeMissingChunk`. `findExpiredChunk` takes
that as proof that no attempt of a put was stored. The wrong code was reproduced; a wrong answer to a put was not.

**Cause.** `ReadChunk` turned every error but `CodeUnavailable` into that code, also the redirect to the child.

**Fix.** It returns that code only if every member lacks the chunk, and passes other errors on.

**Test.** `TestReadOfChunkThatSplitHasMovedIsRedirected` in `internal/testing/simulation`.
