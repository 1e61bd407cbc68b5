# An S3 overwrite waits for the old object

Found by an independent model-run test of the [fix of abandoned writes](bug-abandoned-write-overwrites-later-write.md), which caused it.

**How it showed.** A 150 MiB object was written while one source was down. That source returned, and another went down. On a link of 100 Mbit/s,
a DELETE or PUT of the key then got 503 after 3 s, where the previous release answered within 0.4 s. Other keys worked, and nothing was lost.

**Cause.** A blind token writes its base back to a quorum (R7), and the returned source must first fetch every chunk of it (R6).

**Fix.** If R7 has chosen a chunked base, the token waits only 100 ms for the write-back. A later write that misses the base competes in the
base's own instance, and learns it there. With that change alone, the model of the write order failed 3 of 1 million schedules: the later write took the
abandoned one, two versions above its own base, for a concurrent write, and was acknowledged as overwritten. So the writer's ID tells whether its base
was confirmed, and only such a write counts. The model then passed 4 million schedules.

**Limit.** A timestamped base has no instance. So the first overwrite of an object that an earlier release wrote without a condition still waits.

**Tests.** `TestS3OverwriteDoesNotWaitForChunksOfOldObject`, and `TestAbandonedWriteOnUnconfirmedBaseDoesNotOverwriteLaterWrite` for the model's case.
