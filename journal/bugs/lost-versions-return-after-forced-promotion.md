# Versions and tags that a forced promotion has lost appear at their key's next put

**Fixed.** It was found by reading, with [the same bug of forced recoveries](lost-versions-return-after-next-put.md), and shown in
the simulation. A version was absent after the promotion, and was listed as noncurrent after a put. On real processes,
`connectors/deleted-version-returns-after-forced-promotion` without its delete failed with fbce5825, and passed 3 of 3 with the fix.

**Cause.** A standby stores archive rows before the head that admits them. A forced promotion can come between the two, and the
key's next version admitted the rows.

**Fix.** That version first removes the copied rows above the current one. Removing them at once would be wrong: an interrupted copy
of a later head may still appear, and a competing put would admit the rows that the first one removes. So if such rows exist, the
coordinator first has R7 choose a head that repeats the copied one. It sorts above every copy, and its archive row replaces one
with lost tags.

**Cost.** With versioning, the first version of each key in a former standby takes one more round, a scan of its rows. A handover
under cluster version 5 sets `Site.IsCompleteCopy`, which spares that, [if its origin is complete](lost-version-returns-after-failback.md).
A key with such rows takes one more write, which a watch
reports, and which fails a put with the Go client's `IfVersion` once. A coordinator of fbce5825 still admits the rows.

**Tests.** `TestVersionThatForcedPromotionHasLostStaysLost`, `TestFirstVersionThatForcedPromotionHasLostStaysLost` and
`TestTagsThatForcedPromotionHasLostStayLost`. `TestSlowPutKeepsVersionsThatLateCopyHasAdmitted` fails without the repeated head.
`TestPutAfterHandoverScansNoRows` guards the cost.
