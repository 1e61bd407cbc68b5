# In a network partition, events went to a replaced URL

Found by an independent model-run test of fbce5825: `clients/replaced-url-receives-events-in-partition`. The old URL got 20 puts that began 10 s after `webhook set`, and the new one none.

**Cause.** A worker that could not reach the system bucket used its node's copy of the directory, and moved the cursor past the events.

**Fix.** A batch waits until a quorum of the system bucket has confirmed the rules and the URL. Letting `webhook set` fail while any node is unreachable would keep deliveries running, but would leave the misdirected events lost.

**Cost.** Events wait while the system bucket is down. None is lost, and no write waits.

**Test.** `TestWebhookWaitsForSystemBucket`.
