# An outage during a download was reported as an expired body

**Found by** an independent model-run test of the Go client.

**How it showed.** The two sources that held an object went down during its download. The client returned `ErrBodyExpired` without using its timeout.

**Cause.** A source that lacks a chunk turned every failure of the fetch from its peers into `CodeMissingChunk`.

**Fix.** It returns that code only if no member failed to answer, and otherwise `CodeUnavailable`, which clients retry.

**Cost.** While a source is down, the download of a body that really expired waits for the timeout and fails with `ErrUnavailable`.

**Test.** `TestChunkIsMissingOnlyIfEverySourceLacksIt`.
