# A timed-out native put overwrote a later write

Found by an independent model-run test of the [fix of abandoned S3 writes](abandoned-write-overwrites-later-write.md).

**How it showed.** A put of the Go client reached one source and timed out. An S3 PUT was then acknowledged by the other two. When the first source
returned, its put replaced the later one.

**Cause.** The put had a timestamp, and an R7 write keeps that of its base, so it sorted below. Giving the R7 write a timestamp is the bug of abandoned writes again.

**Fix.** The coordinator issues a blind R7 token for every unconditional write of an object. Only hidden entries keep timestamps. The check of delayed
puts and the non-blocking path of timestamped writes are gone. A put that is acknowledged as overwritten has no stored version, so the Go client returns
its predecessor's version together with the writer's ID. The model of the write order, with every write held to this order, passed 2 million schedules.

**Cost.** A native write takes three fsync rounds instead of one, and stores an inline body twice, as [S3 writes do](../measurements/earlier-single-machine-runs.md#cost-of-ordered-writes).
Like an S3 PUT, it could be starved by conditional writes of its key, until [those yielded](complete-starved.md).

**Tests.** `TestPartialNativePutDoesNotOverwriteLaterS3Put` and `TestConcurrentPutsReturnDistinctVersionsInOrder`. The simulation checks the order of every write with an unknown outcome.
