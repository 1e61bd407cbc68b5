# A burst of large reads can be refused after a short pause of two sources

Found by an independent model-run test of the [removal of the memory reservation](bug-waiting-reads-block-healthy-bucket.md) of pipelined calls. Open.

**How it showed.** 40 Go clients each started 50 reads of 250 KB while two of three sources were paused for 0.7 s. In 8 of 19 runs, 1 to 70 of the
2,000 reads failed as overloaded, against none in 19 runs at 5f8caaa. No data was lost.

**Cause.** The reads that wait for a quorum take their bucket's 1,024 admission slots on the remaining source, and the others queue. The detector takes
the standing queue for overload. When the quorum returns, `isTooLate` drops the queued reads for a delay that the pause caused: an instrumented node dropped
272 to 638 in three of six runs. A client retries them, and returns the refusal once its retry budget is empty.
The reservation had kept most of such a burst unread in the sockets.

**Test.** `TestBurstThatQueuesDuringAStallIsServed` in `internal/admission`, an expected failure.
