# Large S3 transfers fail on a saturated link between nodes

Found by an independent model-run test. Open.

**How it showed.** With 200 Mbit/s shared by all nodes, a copy of 64 MiB between buckets got 503 after about 3.7 s, in 4 of 4 runs. The gateway was no source.
On a source the copy succeeded, and so did a put on either node, once each.

**Cause.** A node does not [pace](slow-links.md) its chunks. A copy has 13 in flight, each with up to two hedges. The link carried about 90 MB
before a chunk reached its timeout of 3 s.

**Tried.** A chunk got up to two more timeouts while chunks were in transit with a source that it awaited. The copy then failed after about 10 s, in 5 of 6 runs.
By the code, each attempt still expires with its first timeout, and is sent again.

**Not tried.** Withholding hedges from a busy link, which must not keep a chunk at a [slow source](../docs/slow-sources.md). A limit on a node's chunks in flight.

**Test.** `TestGatewayTransfersCrossASaturatedLink`, an expected failure.
