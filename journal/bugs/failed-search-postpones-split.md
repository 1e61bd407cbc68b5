# A failed search postponed an automatic split

Found by an independent model-run test of known issues.

**How it showed.** After an outage of 15 s during the search for a split point, the split started 46 and 101 s after it was due.

**Cause.** The placer kept the result of a search for ten times its duration, also if that duration was a timeout.

**Fix.** Only a completed scan of the objects extends the lifetime of its result. Other results hold for 3 s.

**Cost.** A scan that always times out is repeated after 3 s.

**Tests.** `TestFailedSearchDelaysASplitOnlyBriefly`.
