# A lost TLS alert let an abandoned DELETE remove a later object

Script: `suspected/lost-tls-alert-undoes-later-write`. Found by an independent model-run test of fbce5825.

**How it showed.** Python asyncio clients timed out in an outage, closed their streams and put their keys elsewhere. Their retransmitted DELETEs removed about a sixth of the objects.

**Cause.** Such a client keeps its socket open, so its kernel acknowledged the probe while the alert was lost or behind pipelined input. The gateway counted a request's age only from its arrival.

**Fix.** The age counts from the signed date. [The design](../designs/late-requests.md) has the rules for wrong clocks, the cost and what remains.

**Test.** `TestSignedRequestDelayedInProxyDoesNotUndoLaterOne`, whose connection stays open in the same way.
