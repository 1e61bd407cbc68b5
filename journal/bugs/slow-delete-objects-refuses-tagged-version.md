# A slow DeleteObjects is refused for ever if one of its versions has been tagged

**Fixed, and never released.** An independent test of A7 found it, with the script
`slow-delete-objects-refuses-tagged-version`. With 80 ms between nodes, a request for 1,000 versions got 503 on each of five
attempts, although no other client was running.

**Cause.** The reads took over 0.9 s, so the request was late. A change of tags has no date, and the gateway used the current time.
That made the change a new write in each retry, which the gateway's record of observed writes never matched.

**Fix.** Such a change has a constant date, and a late request reads all its versions before it fails. Its retry then follows
the observation of every change.

**Cost.** The first late attempt on each gateway still gets 503. Avoiding that needs the date of the change in heads and archive rows.

**Test.** `TestLateRetryOfDeleteObjectsDeletesTaggedVersions`.
