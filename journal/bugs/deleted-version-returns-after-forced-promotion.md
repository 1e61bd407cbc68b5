# A deleted version returns after a forced promotion

**Fixed.** An independent test of fbce5825 found it, with the script `connectors/deleted-version-returns-after-forced-promotion`.
The delete of a version got 204, and the key's next put made it readable.

**Cause.** The standby had the version's row without a head that admits it. The delete found no version, and stored no tombstone.

**Fix.** The delete also removes a live row whose ID lies between the current version and the head that it writes.
Otherwise [the next put removes it](lost-versions-return-after-forced-promotion.md).

**Cost.** One read for the delete of an absent version that is newer than the current one.

**Test.** `TestVersionDeletedAfterForcedPromotionStaysDeleted`.
