# An S3 overwrite waits for the old object

Found by an independent model-run test of the [fix of abandoned writes](bug-abandoned-write-overwrites-later-write.md), which caused it. Open.

**How it showed.** A 150 MiB object was written while one source was down. That source returned, and another went down. On a link of 100 Mbit/s,
a DELETE or PUT of the key then got 503 after 3 s, where the previous release answered within 0.4 s. Other keys worked, and nothing was lost.

**Cause.** A blind token writes its base back to a quorum (R7), and the returned source must first fetch every chunk of it (R6).

**Why it is open.** Without the write-back, a later write can miss the base, and the model of the write order then finds violations. A fix has to make
the base's version alone durable at a quorum, as a damaged entry is. Reads, the feed and the rollback of lost entries would all have to handle that state. It was not attempted.

**Test.** `TestS3OverwriteDoesNotWaitForChunksOfOldObject`, an expected failure. It passes with a native put.
