# A silent HTTP/2 connection stopped a webhook

Found by an independent model-run test of fbce5825, with the script `compatibility/webhook-stalls-on-dead-http2-connection`.

- **Symptom.** No event arrived within 420 s, although the receiver served new connections.
- **Cause.** A timeout resets only the stream, so each retry used the same connection.
- **Fix.** Webhooks and imports share the transport of package `outbound`, which pings a silent connection and closes it without an answer.
- **Cost.** A ping on each HTTP/2 connection of a webhook that is silent for 15 s.
- **Test.** `TestSilentHTTP2ConnectionIsReplaced` in `internal/transport/outbound`.
