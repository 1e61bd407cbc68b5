# A promotion during an import stopped the replication

Script `promotion-during-import-stops-replication`, from a review of the [listings during an import](../designs/listings-during-import.md). `bucket promote` waited for as long as the origin's import ran, and the standby copied no write meanwhile.

**Cause.** The origin now refuses incomplete listings. The verification repeated its listing without limit, and copies only between pages. So it never reached the fence, which refuses an importing origin.

**Fix.** `checkPromotable` refuses an origin with an import. The verification calls it after an unavailable listing, because an import can start later.

**Cost.** One request to the origin for each such listing.

**Test.** `TestImportOfOriginEndsPromotion`.
