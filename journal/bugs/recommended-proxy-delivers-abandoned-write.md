# An abandoned request undid a later one behind a proxy that passes closes on

Script: `suspected/recommended-proxy-delivers-abandoned-write`. Found by an independent model-run test of fbce5825.

**How it showed.** The link between boto3 and nginx dropped packets for 2 s. An abandoned DELETE then removed a later object, and an abandoned PutBucketAcl published a private bucket.

**Cause.** The proxy forwarded the retransmitted request and acknowledged the probe before the close reached it. The gateway counted a request's age only from its arrival.

**Fix.** The age counts from the signed date. [The design](../designs/late-requests.md) has the rules for wrong clocks, the cost and what remains.

**Test.** `TestSignedRequestDelayedInProxyDoesNotUndoLaterOne`, and `TestPutWhoseBodyStalledInProxyDoesNotUndoLaterOne` for an outage within a body. `TestLaterWriteIsFoundWhateverClockDatedIt` covers the comparison of two nodes' clocks, which the old check had too.
