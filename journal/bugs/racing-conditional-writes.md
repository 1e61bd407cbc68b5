# Conditional writes that raced an overwrite had unknown outcomes

Found by a model-run check of recorded histories: 825 conditional writes and 135 conditional Completes in 2.1 million operations.

**Symptom.** Without any fault, a conditional write returned an unknown outcome. A Complete returned 500 and lost its acknowledged parts.

**Cause.** A higher version made the sources drop the Paxos instance, so the winner was known only while it was the current entry. Complete
also had to assume that another call had used the token in its record, and discarded the upload even if it had never offered its value.

**Fix.** A dropped acceptor continues in memory, under one config version, and the proposer finishes the instance there. Any call other than
the deciding one waits a second for it, and then marks the record before it uses the token. The deciding call can thus prove that its token had no effect, and reopens the upload.

**Cost.** Up to 8 MiB of memory per node, and a second and one more conditional write to finish another call's Complete. The outcome stays unknown
if two acceptors restart in between.

**Later changes.** [Receipts](interrupted-complete-discards-upload.md) replaced that second and the mark. A source now [remembers the winner](put-returns-wrong-version.md) across configs.

**Tests.** `TestSupersededConditionalWriteHasKnownOutcome`, `TestConditionalCompleteThatLosesRaceKeepsParts`,
`TestConcurrentCallDoesNotDiscardUploadThatLosesRace`. `TestRacingWritesSucceedWithoutFault` showed that the
first fix ended a round at the refusal of a source that had never opened the instance; the round now waits for the other two.
