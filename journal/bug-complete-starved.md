# Conditional writes starved a Complete or a slow put

Found by an independent model-run test of the change that orders S3 writes by R7. It was a regression of that change.

**Symptom.** One client repeated a metadata self-copy of a key without a pause, and each fsync took 5 ms. 3 of 3 unconditional
Completes of that key had no response after 10 s, and later returned 503. No data was lost.

**Cause.** Complete stores its decision between the object's token and the object's write, and a distant client needs a round trip there. So the other client
always won the instance. A loser may be acknowledged only below a write that ignored its predecessor, which a conditional write does not.

**Fix.** A token that follows the decision [writes the object first](bug-interrupted-complete-discards-upload.md). And a blind write that has lost asks for
priority with its next token. A quorum notes that in memory, and tokens of conditional writes then advise their clients to wait. The blind
write wins with its second or third token.

**Cost.** A conditional write waits for about two attempts of the blind one, and at most for half of its timeout. A Complete that is itself conditional has
no priority, and returns 503 with its upload open after four lost races.

**Tests.** `TestSlowBlindWritesSucceedDuringConditionalWrites`, `TestUnconditionalCompleteSucceedsDuringConditionalWrites` and
`TestStarvedCompleteIsRefusedAndKeepsParts`.

**Still open.** An attempt that outlasts its priority can lose again and again. `TestCompleteThatOutlastsItsPrioritySucceeds` is an expected failure.
