# An S3 overwrite waits for the old object

Found by an independent model-run test of the [fix of abandoned writes](abandoned-write-overwrites-later-write.md), which caused it.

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

**An object of an earlier release** is replaced in the instance of the [upgrade base](late-node-undoes-writes-after-upgrade.md), in which every later write competes.
So that token waits only 100 ms too (`TestOverwriteDoesNotWaitForChunksOfEarlierRelease`).

**Open.** While one source is down and another lacks the chunks, an overwrite waits for their copy in two cases. `TestOverwriteDoesNotWaitForChunksOfUnsettledObject`
shows both as expected failures, and that the write succeeds after the copy.

- A timestamped base, which an earlier release wrote without a condition, has no instance from which a later write could learn it. This remains
  for a key with a decided or an old open upload, whose receipt depends on the base.
- An abandoned write whose value one source has accepted may have been chosen, so the next proposer must have it accepted by a quorum.

**Failed attempts.** Each was implemented and removed the wait of its case. In the simulation, each let an abandoned write replace a later, acknowledged one.

- The token waited only 100 ms for a timestamped base too. The base's only holder then lost its disk, and a later write took a lower version than the token
  (`TestAbandonedWriteOnTimestampedBaseDoesNotOverwriteLaterWrite`).
- A blind write gave up on the adopted value after 100 ms, and took the next instance. A later write won the skipped one, and so sorted below
  (`TestAbandonedWriteBehindAcceptedValueDoesNotOverwriteLaterWrite`).

**Not tried.** A quorum could store a lower bound for the key's later tokens before the write skips a value. The feed would have to carry it, and conditional
writes would wait for the skipped body. Storing the value without its body would replace a readable, acknowledged version by one whose body is on one disk.

**Tests.** `TestS3OverwriteDoesNotWaitForChunksOfOldObject`, and `TestAbandonedWriteOnUnconfirmedBaseDoesNotOverwriteLaterWrite` for the model's case.
