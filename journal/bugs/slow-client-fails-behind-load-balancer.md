# Behind a load balancer, a client with a slow clock failed after all its retries

Script: `slow-client-fails-behind-load-balancer`. An independent test of the [rule for late requests](../designs/late-requests.md) found it before its release.

**How it showed.** The clock of boto3 was 5 s slow, and a load balancer spread its requests over six nodes. A change of tags, a delete, an abort and a
change of the bucket each got 503 on all three attempts. So did a right clock, once a server with the same key, address and SDK had read with a
fast one.

**Cause.** Each gateway learned clocks by itself, and none received two attempts.

**Fix.** A gateway reports each write whose date is late to one source of the bucket, which the client's identity selects. That source applies
the same rules to the requests of all gateways. The method needs cluster version 5, so until then an old date makes no request late.

**Cost.** One round trip for each such write, until its gateway has learned the clock itself. A silent source adds 250 ms. A timely request costs nothing.

**Test.** `TestClientWithSlowClockRetriesThroughOtherGateways`.
