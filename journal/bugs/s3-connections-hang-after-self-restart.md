# S3 connections hung after a node had restarted itself

- **Script:** `protocol/s3-connections-hang-after-self-restart`, from an independent test of fbce5825.
- **Symptom:** after a restart inside the process (R18), each keep-alive connection got 503 for 5 s, and then no response, while `/readyz` passed.
- **Cause:** the restart closed only the S3 listener. The connections stayed with the gateway of the closed node, whose requests had a context that never ends.
- **Fix:** `s3.Server.Close` closes every connection, cancels the requests and waits for their handlers. Every stop calls it before the node closes.
- **Cost:** requests share one cancelable context, so each derived context takes a mutex twice. Not measured.
- **Tests:** `TestCloseCancelsRequestAndClosesItsConnection`, `TestRestartInsideProcessClosesS3Connections`.
