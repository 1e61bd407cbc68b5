# Transfers below 16 KiB failed on a slow link

Found by an independent model-run test of the [fixes for slow links](transfers-on-slow-links.md).

**How it showed.** At 2 Mbit/s, 7% of 40 concurrent loops of 7,000-byte gets failed with `ErrOverloaded`, and 8 to 13% of such puts. A burst of 120
lost 25 to 56. With 20,000 bytes none failed.

**Cause.** The client measured its link only on larger bodies. Its window therefore took the link's queue for congestion, served the newest request first, and the oldest starved.

**Fix.**

- A small response arrives in one read, so its arrival shows nothing about the link. Every frame now carries its send time, in a field that only
  requests and throttles used. The link is slow once 16 KiB of responses are 100 ms late, over more than 100 ms. A slow server's responses are not late by that measure.
- Small puts are paced once those in flight total 16 KiB. They have their own slots, so they do not wait for a chunk's, and do not inflate the limit of chunks.
- A paced get or small put that takes over 0.5 s also counts as a slow link, because a connection that is opened behind a queue sees no short transit to compare with.

**Measured.** In virtual time, 180 combinations ran ten times each: 1 to 20 KB, 40 to 250 KB/s, round trips of 10 and 300 ms, 10 to 120 transfers. One run had
failures, with puts at 40 KB/s and 300 ms. That relay hides up to 16 KiB of each connection's backlog from the sender. With 1,500 bytes instead, none of 600 runs at 40 KB/s failed.

**Cost.** One clock reading for each batch of frames. Beside such transfers, silent sources are reported after up to three timeouts, as beside larger ones.

**Tests.** `TestRepeatedThumbnailTransfersDoNotStarveInTheWindow` and `TestBurstOfThumbnailsOutlastsTheTimeout` in `test/bulk`, and
`TestOnlyAQueueOnTheLinkIsAResponseBacklog` in `internal/transport/rpc`.

## Bucket calls

`ListBuckets` failed after 3 s beside 12 downloads of 200 KB at 2 Mbit/s. The bucket calls share the connections of inline bodies, but lacked the
renewal of the timeout that other small requests have. They now follow the same rule. Test: `TestOnlyAnUnansweredRequestRenewsItsTimeout`.

## Small puts outlasted their timeout in an outage

Found by an independent model-run test of the fix above. When a fast link went down under 100 concurrent puts of 7,000 bytes, they failed after up to 7.5 s instead of 3 s.

**Cause.** The unacknowledged bytes counted as a backlog until the connection had been silent for 2.5 s. The puts were restarted with pacing after 1.5 s, and their timeouts renewed.

**Fix.** A small put acts on a backlog only once the client has received something since the put found it. The same case now fails after 3.0 s.
Input from any node counts, so an outage of only some nodes can still extend a timeout.

**Measured.** The relay that hides backlog still caused [failures at 40 KB/s](small-puts-fail-behind-hidden-queue.md). 40 loops of 1,000-byte puts had some in 24 of 500 runs, and in 26 before this fix.
Three loops of 15,000 bytes at 300 ms had some in about 30% of runs, before and after. With the relay of 1,500 bytes, that was 1 of 500 runs, and 2 before.

**Test.** `TestOutageDoesNotExtendTheTimeoutOfSmallPuts`, which took 9 to 10.5 s of virtual time without the fix.
