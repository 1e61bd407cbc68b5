# Large S3 transfers fail on a saturated link between nodes

Found by an independent model-run test.

**How it showed.** With 200 Mbit/s shared by all nodes, a copy of 64 MiB between buckets got 503 after about 3.7 s, in 4 of 4 runs. The gateway was no source.
On a source the copy succeeded, and so did a put on either node, once each.

**Cause.** A node does not [pace](../designs/slow-links.md) its chunks. A copy has 13 in flight, each with up to two hedges. The link carried about 90 MB
before a chunk reached its timeout of 3 s.

**Tried.** A chunk got up to two more timeouts while chunks were in transit with a source that it awaited. The copy then failed after about 10 s, in 5 of 6 runs.
By the code, each attempt still expires with its first timeout, and is sent again.

Withholding every hedge of a chunk in transit passed the test, but would keep a chunk at a [source](../measurements/slow-source-latency.md) whose own link is slow.

**Fix.** Nothing changes until a chunk and its hedges time out while chunks were in transit for over half of that time. No source is faster then, so the link counts as
saturated for 30 s. Meanwhile a chunk's timeout is renewed while the link carries chunks, up to 30 s, its attempts outlast the renewals, and it is not hedged
from a source with which chunks are in transit. Both directions count: with one, a copy still failed in 2 of 4 runs.

**Measured.** With processes behind 200 Mbit/s, a copy, a put and a get of 64 MiB succeeded in 8 of 8 runs, and in 2 of 2 at 80 Mbit/s. Before, the copy failed
in 4 of 4. It takes 17 to 19 s at 200 Mbit/s.

**Cost.** On a saturated link, a chunk for an unavailable bucket can fail after 33 s instead of 3 s. Other transfers are slower too, because fewer
chunks fail. Beside 40 uploaders on 1 Gbit/s, another bucket's slowest put took 6.6 to 8.2 s instead of 4.0 to 5.5 s, whether or not their bucket lost its quorum (four runs each).

**Test.** `TestGatewayTransfersCrossASaturatedLink`.

## The fix kept chunks at one slow source

Found by an independent model-run test of that fix.

**How it showed.** All three sources shared 2 Mbit/s for 5 s, and one kept that limit. S3 GETs then took 7 to 29 s, and some failed.

**Cause.** The saturated state lasted 30 s whatever the link did, and withheld the hedges that could have disproved it.

**Fix.** Every 2 s, and after each hedge that wins, one chunk of the node that has waited 0.5 s is hedged anyway. A hedge that wins within 0.5 s, and within a quarter of the chunk's time, ends the state.

**Measured.** In 12 of 12 runs, the last slow GET ended within 2.7 s of the congestion's end. With probes only of chunks without a hedge, it took 5 s in 2 of 5 runs.

**Cost.** The probes share the saturated link. The copy above took 19 to 22 s in three runs. At 80 Mbit/s, GETs reached 47 to 62 Mbit/s, against 69 to 72 without probes, in four paired runs.

**Test.** `TestNodeLeavesSlowSourceAfterCongestion`.

## Downloads failed on a very slow link

Found by an independent model-run test of the probes. Partly fixed.

**How it showed.** With 10 to 20 Mbit/s for all nodes, 9 of 42 GETs of 2 MiB by eight readers failed.

**Cause.** Before the link counts as saturated, each chunk is requested from all three sources. Those responses took the link for longer than a chunk's limit of 30 s.
The saturated state expired at the same time, so the next chunks repeated this. A probe every 2 s also took 40% of 10 Mbit/s.

**Fix.** A downloaded chunk waits up to 90 s while the link carries chunks. Each timeout on the saturated link prolongs that state. The interval of probes is at least half of the probed chunk's age.
Withholding the immediate probe after a slow win was tried, and gained nothing in virtual time.

**Measured.** With processes behind 10 Mbit/s and a queue of 200 ms, 0 of 19 GETs failed, against 32 of 37 before (two runs each). The slowest took 63 s.

**Cost.** On a saturated link, a download can fail after 93 s instead of 33 s. After a long congestion, a single slow source is detected later, by up to half of a chunk's age.

**Open.** Downloads still fail if the first responses take over 90 s: in virtual time, 7 of 82 did at 6.4 Mbit/s. With the default queue of `tc` at 10 Mbit/s, 26 of 37 failed,
as quorum reads exceeded their 3 s. Pacing a node's chunks has not been tried.

**Tests.** `TestGatewayDownloadsSucceedAtTenMegabits`. `TestGatewayDownloadsSucceedAtThreeMegabits` is an expected failure.
