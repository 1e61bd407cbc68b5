# A listing failed with "list limit is 10001"

**Found by** an independent model-run test of the Go client.

**How it showed.** A page of 10,000 items began at the end of a partition, and the next partition had no live key. Every listing failed there with `ErrInvalid`.

**Cause.** The read-ahead asks for one item more than the page lacks, which exceeded `wire.MaxListLimit` while the page was empty.

**Fix.** The read-ahead keeps to that limit.

**Cost.** None.

**Test.** `TestReadAheadOfEmptyPageKeepsToMaxListLimit`.
