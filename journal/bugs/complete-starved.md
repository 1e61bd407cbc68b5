# Conditional writes starved a Complete or a slow put

Found by an independent model-run test of the change that orders S3 writes by R7. It was a regression of that change.

**Symptom.** One client repeated a metadata self-copy of a key without a pause, and each fsync took 5 ms. 3 of 3 unconditional
Completes of that key had no response after 10 s, and later returned 503. No data was lost.

**Cause.** Complete stores its decision between the object's token and the object's write, and a distant client needs a round trip there. So the other client
always won the instance. A loser may be acknowledged only below a write that ignored its predecessor, which a conditional write does not.

**Fix.** A token that follows the decision [writes the object first](interrupted-complete-discards-upload.md). And a blind write that has lost asks for
priority with its next token. A quorum notes that in memory, and tokens of conditional writes then advise their clients to wait. The blind
write wins with its second or third token.

**Cost.** A conditional write waits for about two attempts of the blind one, and at most for half of its timeout. A Complete that is itself conditional has
no priority, and returns 503 with its upload open after four lost races.

**Tests.** `TestSlowBlindWritesSucceedDuringConditionalWrites`, `TestUnconditionalCompleteSucceedsDuringConditionalWrites` and
`TestStarvedCompleteIsRefusedAndKeepsParts`.

**Slow links.** A native put sends a body of up to 256 KiB after its token. With a transit of 2 s, beside conditional writes with a timeout of 1 s, it outlasted its priority until it
timed out. The Go client now uploads a body of 4 KiB or more as a chunk once an attempt of over 225 ms has lost on such a key, so its next attempt takes only a round trip.
The put's timeout then starts again, and each read of that object fetches the chunk (`TestPutWithSlowBodySucceedsDuringConditionalWrites`).

**What cannot be fixed.** A round trip can itself outlast the priority. A write may replace only a version that was read before its client last showed that it waits, or an abandoned
write would undo a later one. And it cannot be acknowledged below a conditional write, which depends on the predecessor that it read. So the key must not change for that round trip.
If that exceeds the timeout of a conditional write, one of the two must fail. Conditional writes yield for half of their timeout, and need the rest themselves.
`TestCompleteThatOutlastsItsPrioritySucceeds` is an expected failure.
