# The README's example failed when pasted

**Found by** a review. **Cause:** nothing waited for `reelstore dev`, the uploaded file did not exist, and the node to move from had to be filled in by hand.

**Fix.** The example waits, uploads the licence, and reads the node from `bucket show`. It comes from [work that did not land](../designs/cells.md#earlier-attempts).

**Test:** `.ci/check-install` runs that block in a fresh clone.
