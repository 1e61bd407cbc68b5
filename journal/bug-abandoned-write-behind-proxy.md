# Behind a proxy, an abandoned S3 write undid a later one

Found by an independent model-run test of the S3 gateway.

**How it showed.** Behind HAProxy with Debian's defaults, a gateway was paused. boto3 gave up a PUT or a DELETE there, repeated it
elsewhere, and wrote the key again. The gateway resumed and executed the old request, which lost 3 of 12 keys in a rerun.

**Cause.** Without `option abortonclose`, HAProxy keeps the upstream connection open. So the gateway took the client to be waiting, and
the write got a token above the later one.

**Fix.** The gateway takes a write's age from the kernel (Linux) when it reads the request. If that is 0.9 s or more, it reads the key after
each token, and answers 503 if the object is newer than the request, or if a put finds a tombstone. The comparison tolerates a clock
skew of the client's timeout. The HAProxy case then passed 3 of 3 runs.

**Cost.** One system call per request other than GET and HEAD. A write that has waited that long costs another read, and may have to be repeated.

**Left open.** Behind such a proxy: a gateway that pauses between reading a request and obtaining its token, a delay within the proxy,
and multipart requests. Measuring the age at the token would cover the first. It would also refuse racing writes of a hot key, and writes that
wait for a failover.

**Test.** `TestWritesThatWaitedInPausedNodeDoNotUndoLaterWrites`.
