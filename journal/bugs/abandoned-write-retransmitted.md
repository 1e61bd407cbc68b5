# A retransmitted S3 write undoes a later one

Found by an independent model-run test of the S3 gateway. Fixed, except behind a proxy that delays the request, and for some requests of browsers.
The signed date [has since closed](../designs/late-requests.md) most of what this entry says cannot be fixed.

**How it showed.** A link dropped all packets for 4.5 s, and the client's read timeout was 3 s. The client closed its socket, repeated a
DELETE on a new connection, and put the key again. Its kernel then retransmitted the first DELETE, which the gateway executed.

**Cause.** The gateway takes the absence of a FIN as proof that the client waits. After a retransmission timeout the congestion window is one
segment, so the request arrives alone. It is also new to the gateway's kernel, so the [check of its age](abandoned-write-behind-proxy.md) passes.

**Fix.** After the token of a write that replaces an entry or tombstone, and before a bucket change, Complete or Abort, the gateway sends two
bytes of the status line and waits for their acknowledgement. A closed socket answers with RST. Two segments avoid a delayed ACK.

**Cost.** One round trip to the client for such a request; the throughput was not measured. The status line has room for four probes, and a request
that needs a fifth gets 503. DeleteObjects first takes a token of every key and probes once for all, which costs a second quorum read per key.
Every response is flushed, so that a pipelined request can be probed. A long copy probes once before its response starts.

Interim responses would allow any number of probes. They [failed with Chromium and nginx](truncated-probe-is-success.md).

**Slow requests.** The check of a request's age also refuses one that is merely slow, or whose probes are, but only if its key has changed since it arrived.
The gateway cannot tell that from a request whose proxy hides a close.

**What cannot be fixed.** A proxy that delays a request and hides the close acknowledges the probe itself. Compare two histories. In one, a client signs
a DELETE, gives up, and puts the key, and the proxy then delivers the DELETE. In the other, the PUT comes first, and a client whose clock is behind by that
delay, or that uses a presigned URL, then sends the DELETE and waits. The gateway receives the same bytes at the same times, and must execute the second.

**Tests.** `TestRequestIsCancelledAlthoughItsCloseIsLost` drops the FIN with a socket filter, as do `TestLostCloseIsNoticedInPipelinedRequestAndAfterManyChecks`
and `TestDeleteObjectsWithLostCloseSparesLaterWrite`. `TestWriteDelayedInTransitDoesNotUndoLaterOne` is an expected failure for the proxy.
