# Behind HAProxy, an abandoned PutBucketAcl published a private bucket

Script: `suspected/haproxy-makes-private-bucket-public`. Found by an independent model-run test of fbce5825.

**How it showed.** The link between HAProxy and a node dropped packets for 2 s. The client timed out and set `private` elsewhere, and the retransmitted request set `public-read`.

**Cause.** HAProxy's defaults keep the upstream connection open, so it acknowledged the probe. The gateway counted a request's age only from its arrival.

**Fix.** The age counts from the signed date. [The design](../designs/late-requests.md) has the rules for wrong clocks, the cost and what remains.

**Test.** `TestSignedRequestDelayedInProxyDoesNotUndoLaterOne`, which also covers DeleteBucket and notification rules.
