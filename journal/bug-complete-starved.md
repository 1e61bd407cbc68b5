# Conditional writes can starve a Complete (open)

**Found by** an independent model-run test of the change that orders S3 writes by R7. It is a regression of that change.

**How it showed.** One client repeated a metadata self-copy of a key without a pause, and each fsync took 5 ms. 3 of 3 unconditional
Completes of that key had no response after 10 s. No data was lost.

**Cause.** Complete stores its decision between the object's token and the object's write, so the other client always wins that instance.
A loser may be acknowledged only below a write that ignored its predecessor, which a conditional write does not. Complete therefore
reopened the upload and decided it again, without a bound.

**Partial fix.** After four lost races and 5 s, Complete returns 503 and leaves the upload open. It still cannot succeed until the
other client pauses. Acknowledging the loser is not linearizable, and a write with a token that the record lacks could be repeated
after a crash. A full fix needs a protocol that holds the instance while the decision is stored.

**Tests.** `TestStarvedCompleteIsRefusedAndKeepsParts`, and the expected failure `TestUnconditionalCompleteSucceedsDuringConditionalWrites`.
