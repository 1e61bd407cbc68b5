# A burst of large reads was refused after a short pause of two sources

Found by an independent model-run test of the [removal of the memory reservation](waiting-reads-block-healthy-bucket.md) of pipelined calls.

**How it showed.** 40 Go clients each started 50 reads of 250 KB while two of three sources were paused for 0.7 s. In 8 of 19 runs, 1 to 70 of the
2,000 reads failed as overloaded, against none in 19 runs at 5f8caaa. No data was lost.

**Cause.** The reads that wait for a quorum take their bucket's 1,024 admission slots on the remaining source, and the others queue. The detector takes
the standing queue for overload. When the quorum returns, `isTooLate` drops the queued reads for a delay that the pause caused: an instrumented node dropped
272 to 638 in three of six runs. A client retries them, and returns the refusal once its retry budget is empty.
The reservation had kept most of such a burst unread in the sockets.

The resumed sources also close some connections, probably at their limit of queued responses. A read then has only its hedge at the remaining source,
and the refusal of that hedge ended it.

**Fix.** A flow has stalled if it had running requests and started none for 240 ms. Requests that were queued then are dropped only at their timeout.
The limits on arrivals and on memory are unchanged. In the client, a read whose hedge is refused after its other attempt has failed as unavailable
now continues, as it already did when the refusal came first.

**Measured.** With the original client, 3 of 10 runs had failures before the fix, and 1 of 10 with the node's change. With a rewritten client,
3 of 22 had failures with the node's change alone, and none of 40 with both changes.

**Cost.** After a stall, new requests of that bucket wait behind its backlog. The overload workloads were not rerun.

**Not covered.** The node still counts as overloaded after the pause, so it may refuse requests that arrive then.

**Tests.** `TestBurstThatQueuesDuringAStallIsServed` in `internal/serving/admission`, and `TestHedgeRefusedAfterAConnectionLossDoesNotFailARead` in `internal/access/dispatch`.
