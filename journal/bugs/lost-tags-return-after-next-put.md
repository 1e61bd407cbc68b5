# Tags that a forced recovery has lost appear at their key's next put

**Fixed.** An independent test found it, with the script `lost-tags-return-after-next-put`. A version had no tags after the
recovery, and had the lost ones once it was noncurrent.

**Cause.** The survivor had the archive row of its current version from a later head. The row that the put derived from the
survivor's head had a lower version, and replaced nothing.

**Fix.** That row then takes the base of the key's next instance, which lies between the lost heads and those of the new epoch.
Rewriting the head instead would have failed a put with `IfVersion`. A forced promotion starts no epoch, and is not covered.

**Cost.** None: the put has already read that row.

**Test.** `TestTagsThatForcedRecoveryHasLostStayLost`.
