# One failed page of its listing ends a restore

**Fixed.** A review of the causes of other bugs found it. The resumed restore then listed the bucket from its start.

**Cause.** Only the writes were retried.

**Fix.** A page has the same five attempts as a write, from its own position.

**Cost.** None.

**Test.** `TestRestoreRepeatsFailedPage`.
