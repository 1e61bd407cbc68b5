# The date of an overwritten write validated its successor

Found by an independent model-run test of overlapping CopyObject requests.

**How it showed.** With the `LastModified` of a copy that another had replaced, `If-Modified-Since` gave 304 and `If-Unmodified-Since` overwrote the other copy. That took
three overlapping writes at the start of a second, and no fault. `Put` of the Go client returned the same time.

**Cause.** A write that is acknowledged as overwritten returned the time of its first token. It was never stored, so its successor was not marked as ambiguous.

**Fix.** Its time is at most that of its successor, and lies in an earlier second unless the successor is marked.

**Cost.** None.

**Test.** `TestDateOfOverwrittenWriteDoesNotValidateItsSuccessor`.
