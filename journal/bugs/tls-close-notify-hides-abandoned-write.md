# An S3 write that its client had closed with a TLS alert undid a later one

Found by an independent model-run test of the S3 API.

**How it showed.** A Python asyncio client gave up a PUT or DELETE to a paused gateway over HTTPS, closed the stream, and wrote the key through another node.
When the gateway resumed, the abandoned request undid that write in 12 of 16 rounds.

**Cause.** asyncio sends `close_notify` and keeps its socket open until the server answers. The gateway looked only at TCP: there was no FIN, the client's
kernel acknowledged the probe, and the alert, being input, made the request look recent.

**Fix.** `IsClosedByClient` also decrypts the input that has arrived, without blocking, and takes the end of the TLS session for a close. Up to 4 KiB of
pipelined plaintext are kept for the next read. Every check of a waiting client uses that function.

**Limit.** An alert that the network loses, or that follows more pipelined input, is a hidden close, like one behind a proxy: the client's socket is open and
answers the probe.

**Cost.** One more system call for each check of a write over TLS.

**Tests.** `TestWriteIsCancelledByCloseNotify`, and `TestSearchForCloseNotifyKeepsPipelinedRequests` for the input that is read ahead.
