# The test of a viral key failed on starved cores

Found by CI. `TestHotBucketSplitsAndViralKeyDoesNot` then failed 4 of 84 runs with 12 clusters on 6 cores.

**Cause.** The test was wrong. Its 200 writes per bucket are a load of 125 for 8 s, above the test's limit of 100, and their keys can be divided.
If the readers were slow, those writes were enough of the samples for a split of the viral key's bucket.

**Fix.** The test sets the limit once the writes have left the meter's window. Its assertions are unchanged.
