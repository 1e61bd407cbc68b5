# An S3 overwrite waits for the old object

Found by an independent model-run test of the [fix of abandoned writes](bug-abandoned-write-overwrites-later-write.md), which caused it.

**How it showed.** A 150 MiB object was written while one source was down. That source returned, and another went down. On a link of 100 Mbit/s,
a DELETE or PUT of the key then got 503 after 3 s, where the previous release answered within 0.4 s. Other keys worked, and nothing was lost.

**Cause.** A blind token writes its base back to a quorum (R7), and the returned source must first fetch every chunk of it (R6).

**Fix.** If R7 has chosen a chunked base, the token waits only 100 ms for the write-back. A later write that misses the base competes in the
base's own instance, and learns it there. With that change alone, the model of the write order failed 3 of 1 million schedules: the later write took the
abandoned one, two versions above its own base, for a concurrent write, and was acknowledged as overwritten. So the writer's ID tells whether its base
was confirmed, and only such a write counts. The model then passed 4 million schedules.

**A preempted write** read the key before its next round, and so still waited for the base's chunks, or failed on a base that was damaged everywhere. Found by a
review and reproduced in the simulation. It now asks for the versions first, and reads only if the base has a successor, which costs a losing write one more
round trip (`TestPreemptedOverwriteDoesNotWaitForChunksOfOldObject`, `TestPreemptedPutReplacesLostEntry`).

**Open.** While one source is down and another lacks the chunks, an overwrite waits for their copy in two cases. `TestOverwriteDoesNotWaitForChunksOfUnsettledObject`
shows both as expected failures, and that the write succeeds after the copy. No fix was written.

- A timestamped base, which an earlier release wrote without a condition, has no instance from which a later write could learn it.
- An abandoned write whose value one source has accepted may have been chosen, so the next proposer must have it accepted by a quorum.

Two designs were rejected on paper. Skipping the value lets an abandoned overwrite sort above a later write that has missed that value. Storing it without its body
replaces a readable, acknowledged version by one whose body is on one disk.

**Tests.** `TestS3OverwriteDoesNotWaitForChunksOfOldObject`, and `TestAbandonedWriteOnUnconfirmedBaseDoesNotOverwriteLaterWrite` for the model's case.
