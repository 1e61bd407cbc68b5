# A change of tags on a busy key has an unknown outcome

**Fixed.** An independent test of fbce5825 found it, with the script `protocol/racing-tag-changes-have-unknown-outcomes`. Beside
24 writers, no change of tags succeeded, and most got 500.

**Cause.** The head that the request names was replaced while it waited in the key's queue. The first refusal ended the call while
its hedge was outstanding.

**Fix.** The call awaits its other attempts after a refusal. The coordinator holds up the key's queue for the repetition, which
skips it. [The design](../designs/selected-versions.md) has the options.

**Cost.** A refused change delays the key's other writes until it is repeated, for at most 100 ms.

**Test.** `TestRefusedChangeOfTagsAwaitsItsOtherAttempt`, `TestChangeOfTagsGetsTurnAmongWriters`.
