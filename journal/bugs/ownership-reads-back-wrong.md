# Ownership controls read back as another value

Found by an independent test of fbce5825, with the script `compatibility/ownership-reads-back-wrong`.

**How it showed.** `ObjectWriter` and deleted controls both read back as `BucketOwnerPreferred`.

**Cause.** One boolean stood for four states.

**Fix.** `routing.Ownership` has all four. A bucket without controls answers 404 `OwnershipControlsNotFoundError`.

**Cost.** None.

**Test.** `TestOwnershipDecidesWhetherWriterPublishes`.
