# A replaced object stays beyond the erasure deadline

**Fixed.** A put with a token from before versioning could win after another token had archived its base. No head names that null row, so only a listing of the key's versions removed it.

| Option | Result |
|---|---|
| The put's coordinator removes the row | Not built. It can fail between the two steps. |
| A source removes it whenever a head without a version state replaces another | Not built. A standby's late copy, or an unacknowledged write of an earlier release, is such a head and was never chosen. It would remove a null version that a later head has kept. |
| **A source removes it when it closes the instance of an accepted value without a version state** | Chosen. The closing head is chosen, so the rule of listings decides whether the row is obsolete. That also holds if the source skips the put's own head. |

The quorum that accepts the put shares a source with the quorum that holds its base, and the feed spreads that source's tombstone. `TestTokenFromBeforeEnablingWinsAfterItsBaseWasArchived` fails without the fix.

The first attempt left copies unequal in 5 of about 270 seeded runs with versioning. A source that derived the tombstone during an import recorded it as a row of that import's origin, so its feed omitted it.
