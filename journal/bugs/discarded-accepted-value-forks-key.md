# A repair discarded a chosen value, and the key forked

Found by an independent model-run test of the write path under disk faults.

**How it showed.** Sources a and b chose a put, whose entry only b stored. A bit flipped in the accepted value of a, which had no space to import the entry. It discarded
that value, and with c then chose another put for the same version. The copies differed for good.

**Cause.** The rollback asked the peers only for the accepted value, which b had dropped when it stored the entry.

**Fix.** Each peer returns the accepted value and then the key's entry, in one reply. A version above the base forbids the rollback. A damaged accepted value no longer
keeps the peers from copying a damaged entry, which would now stall their feeds.

**Cost.** Until a can import the entry, it does not vote on that key.

**Test.** `TestAcceptedValueIsNotRolledBackAfterPeerHasStoredIt`.
