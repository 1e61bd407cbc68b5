# A browser reported success for a write that was never stored

Found by an independent model-run test of the S3 gateway. It was a regression of the [probe of the client](abandoned-write-retransmitted.md).

**Symptom.** A gateway was killed between its probe and the store. Chromium's `fetch` of a Complete or a POST form resolved with status 200, and so did Firefox's.

**Cause.** The probe sends the first bytes of the status line. At the end of the connection, a browser takes them for a response without a code, which means 200.

**Failed attempts.** An unfinished and a whole `100 Continue` as the probe: Chromium reported 200 after both. Behind nginx 1.22 with upstream keep-alive, an
overwrite also hung. The probe must be data, since only that makes a closed socket answer with a reset.

**Fix.** From the first probe until the response, a close or a crash resets the connection (`SO_LINGER` 0). A TCP proxy may turn that into a close, so a request with
`Origin` is not probed at all, unless `Sec-Fetch-Mode` and `Sec-Fetch-Site` show that the browser needs CORS headers to accept the response.

**Cost.** For other requests of a browser, a lost close goes unnoticed again.

**Tests.** `TestBrowserGetsNoBytesBeforeOutcomeIsKnown` and `TestCloseAfterProbeIsResetUntilResponseIsSent`. `TestLostCloseOfBrowserIsNoticed` has the expected failure.
