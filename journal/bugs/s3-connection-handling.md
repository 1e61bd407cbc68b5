# S3 connections ended in ways that clients misread

Found by model-run tests with other S3 clients.

| Symptom | Cause | Fix | Test in `internal/s3` |
|---|---|---|---|
| An unused connection got a 400 after 20 s, which a pool could take for the response to its first request. | fasthttp reports the timeout before a first request as an error. | The connection is closed without a response. | `TestUnusedConnectionIsClosedWithoutResponse` |
| The early refusal of a large upload arrived as a reset. | The server closed a socket with unread input. | It discards the input until the client closes: for at most 30 s, on at most 64 connections. | `TestEarlyRefusalReachesClientThatSendsItsBody` |
| A long copy sent nothing until its client timed out. | The response started after the copy. | After 10 s it starts with status 200 and white space, as in Amazon S3. | `TestLongCopySendsWhiteSpaceUntilItsResult` |

**Cost.** A copy that fails after 10 s has its error in the body of a 200, and the metrics count it as a success.
