# With a fast clock on its gateway, an abandoned long copy undid a later write

Found by an independent model-run test of the S3 API.

**How it showed.** A gateway's clock was 60 s ahead. A CopyObject ran for more than 10 s, and its client's link failed. The client gave up and wrote the key through
another node. The copy then replaced that write, in 3 of 3 runs.

**Cause.** After 10 s a copy starts its response, so no further probe of the client is possible. Writes after the last probe were recognized only by their time.

**Fix.** Before its last probe, a copy of an object or a part reads the version of its destination. It replaces no later version.
A test of this fix found that a long copy could not replace a part, whose token names a version only if it is requested for R7. It now is.

**Cost.** One quorum read for each copy that takes over 10 s.

**Test.** `TestLongCopyReplacesOnlyWritesBeforeItsLastProbe`.
