# Behind HAProxy, an abandoned DELETE removed a later object

Script: `suspected/haproxy-delivers-abandoned-delete`. Found by an independent model-run test of fbce5825.

**How it showed.** The link between HAProxy and a node dropped packets for 2 s. The client timed out and put the key elsewhere, and the retransmitted DELETE removed it.

**Cause.** HAProxy's defaults keep the upstream connection open, so it acknowledged the probe. The gateway counted a request's age only from its arrival.

**Fix.** The age counts from the signed date. [The design](../designs/late-requests.md) has the rules for wrong clocks, the cost and what remains.

**Test.** `TestSignedRequestDelayedInProxyDoesNotUndoLaterOne`.
