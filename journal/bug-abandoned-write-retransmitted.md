# A retransmitted S3 write undoes a later one

Found by an independent model-run test of the S3 gateway. Open.

**How it showed.** A link dropped all packets for 4.5 s, and the client's read timeout was 3 s. The client closed its socket, repeated a
DELETE on a new connection, and put the key again. Its kernel then retransmitted the first DELETE, which the gateway executed.

**Cause.** The gateway takes the absence of a FIN as proof that the client waits. After a retransmission timeout the congestion window is one
segment, so the request arrives alone. It is also new to the gateway's kernel, so the [check of its age](bug-abandoned-write-behind-proxy.md) passes.

**Designs, none implemented.**

| Design | Objection |
|---|---|
| Refuse a write whose signed date precedes the key's last write. | A client's clock may be 15 minutes behind, and its retries would fail for that long. A presigned URL has no useful date. |
| Wait one round trip for the FIN. | The FIN can be lost too. |
| After the token, send the first bytes of the status line, and store only once they are acknowledged. A closed socket answers with RST. | It is sound without a proxy, and the most promising. It costs a round trip and a delayed ACK, so it should run only if the key has changed since the connection's previous response. The token lacks that time. |

No design covers a proxy that delays a request and hides the close: the gateway receives the same bytes as from a client that waits.

**Test.** `TestWriteDelayedInTransitDoesNotUndoLaterOne`, an expected failure. It delays the request in a proxy, since dropping packets needs root.
