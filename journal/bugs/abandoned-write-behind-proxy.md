# Behind a proxy, an abandoned S3 write undid a later one

Found by an independent model-run test of the S3 gateway.

**How it showed.** Behind HAProxy with Debian's defaults, a gateway was paused. boto3 gave up a PUT or a DELETE there, repeated it
elsewhere, and wrote the key again. The gateway resumed and executed the old request, which lost 3 of 12 keys in a rerun.

**Cause.** Without `option abortonclose`, HAProxy keeps the upstream connection open. So the gateway took the client to be waiting, and
the write got a token above the later one.

**Fix.** The gateway takes a write's age from the kernel (Linux), when it reads the request and at each token. If that is 0.9 s or more, it answers 503
if the entry or tombstone that the token replaces is newer than the request. The comparison tolerates a clock skew of the client's timeout.
Parts and Completes are checked in the same way, and an Abort of that age is refused.

**Cost.** A write that has waited that long, also for a failover or a long copy, gets 503 if its key was written meanwhile, or earlier by a clock that is ahead.

**Left open.** A delay [within the proxy](abandoned-write-retransmitted.md).

**Tests.** `TestWritesThatWaitedInPausedNodeDoNotUndoLaterWrites` and `TestWriteDelayedBeforeItsTokenDoesNotUndoLaterWrite`.
