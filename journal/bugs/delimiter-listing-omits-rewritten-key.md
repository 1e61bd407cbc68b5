# A listing with a delimiter omitted a key that was written again

Found by an independent model-run test of the [fix of missed deletes](delimiter-listing-takes-one-round-per-missed-delete.md), which caused it.

**How it showed.** One source missed the deletes of `album/a` and `album/b`, and another the next write of `album/b`. A listing omitted `album/`.

**Cause.** The first source's page ended at `album/a`. The other's old tombstone of `album/b` thus counted as its highest version, and the next scan skipped that key.

**Fix.** Each skipped key carries the version of its delete, and a higher version is listed.

**Test.** `TestListingFindsKeyThatWasWrittenAgainAfterMissedDelete`.
