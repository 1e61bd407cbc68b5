# An expired upload had an unknown outcome

Found by an independent model-run test of the Go client. In the last release, only conditional puts had it.

**Symptom.** A client was suspended for 440 s during a `Put` of 4 MiB. It got `ErrOutcomeUnknown` instead of `ErrBodyExpired`.

**Cause.** Every source refused the accept phase of R7 because the chunks were gone. The coordinator took only a lack of space as proof that nothing was accepted.

**Fix.** If such refusals rule out a quorum, the coordinator looks for the first chunk of each blob. If every member lacks one, no attempt can have been accepted, and the
put fails with `CodeMissingChunk`. Counting only the refusals of the first offer still left unknown outcomes beside a nearly full source. While a source is down, the outcome stays unknown.

**Test.** `TestPutWhoseChunksAreGoneIsRefused` in `internal/testing/simulation`.
