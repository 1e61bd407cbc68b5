# Transfers fail on slow and saturated links

Found by independent model-run tests of the Go client.

| Symptom | Cause | Fix |
|---|---|---|
| Ten concurrent uploads of 8 MiB failed at 100 Mbit/s. | Sixty chunks were in flight, and needed 5 s. Pacing started only below 4 MiB/s. | Pacing starts at any rate, with as many chunks as the link completes in 0.5 s. |
| A download whose last chunk has at most 256 KiB failed at 100 KB/s, a body of 250 KB at 150 KB/s, and a listing at 4 Mbit/s. | Only bulk chunks were paced. Other responses kept their timeout, and shared the link with two hedges. | Last chunks and large pages are paced. Another read that times out while responses arrive slowly is repeated, paced. Pages stop growing after a slow one. |
| A download of 1 MiB failed at 45 KB/s. | A hedge that was still connecting survived the start of pacing, and its response took half of the link. | Such connections are closed too. |
| An upload of several chunks failed at 60 KB/s. | A connection that had been idle counted as silent, so its chunk was hedged. | Silence counts from the request. |
| After one slow transfer, a client of bodies below 1 MiB sent one chunk at a time for good. | Only a whole chunk ended the slow state. | Any chunk above 256 KiB ends it. |
| 100 concurrent reads of 100 KB failed at 20 Mbit/s. | Their hedges tripled the bytes, and no single response was slow. | A connection is slow once its time within large responses exceeds that between them by 100 ms. Every read that was in flight at a drop is repeated. |
| A put of 250 KB failed at 35 KB/s, and 200 of them at 100 Mbit/s. | Inline puts were not paced. | From 16 KiB they count as chunks. A fast one doubles the limit. |
| A download failed beside an upload at 4 Mbit/s and 200 ms. | The upload's pacing closed its connections, and it spent its timeout on handshakes. | A drop restarts the deadline in both directions. |
| Beside paced downloads, a `Stat` without a quorum took 33 s (a regression). | Any paced chunk made a timeout count as the link's. | Only slow responses on ordinary connections do, and never for a `Stat`. |
| An idle cluster was reported as overloaded (a regression). | A repeated read lost its window slot. | It frees the slot first. |
| With dials of 0.9 s, a transfer still failed beside one in the other direction. | After a drop, the new handshakes counted as idle time, so the link never looked busy enough for pacing. | The observation starts with the first bytes after a drop. |
| A download failed while an upload's chunk was on each of its connections, and the reverse. | Its request, or the upload's acknowledgement, waited behind that chunk for the whole timeout. | The timeout does not run during that wait. |
| 24 loops of gets or puts of 200 KB failed as overloaded at 32 Mbit/s. | The bucket's window took the link's queue for congestion, and its oldest waiters starved. | While the link is slow and no source is saturated, that wait does not count. |
| A new client's 32 puts of 250 KB failed at 8 Mbit/s and 300 ms. | Token requests waited behind the bodies, lost their connections to the pacing, and spent their timeout on handshakes. | A request that times out within a timeout of such a backlog gets a new one, at most twice. |

**Cost.** A read of up to 256 KiB spends its `Timeout` before it is paced, and may then take longer than `Timeout`. Pacing closes the
congested connections, so their other requests are sent again. Beside inline bodies on a slow link, silent sources are reported after up to three timeouts.

With 3 rates, dials of 0.2 to 1.2 s and 6 offsets, 81 of 576 pairs of transfers failed before the last two fixes, and 0 of 2,160 after them.

**Tests.** `TestTransfersSucceedOnLimitedLink` in `test/bulk`, `TestDropBulkConnectionsFailsCallsThatAwaitAHandshake` in
`internal/transport/rpc`, and `TestShortChunksEndTheSlowState` in `internal/access/dispatch`. For the later rows: `TestManyInlineBodiesCrossASaturatedLink`,
`TestPacingOfUploadDoesNotFailDownload`, `TestOppositeTransfersShareOneSlowConnection`,
`small_transfers_test.go`, `TestSlowLinkDelaysTheReportOfAnOutageWithinBounds`, `TestTimeoutBoundsReadBesidePacedDownload` and `TestRestartedReadFreesItsWindowSlot`.

## A token request timed out behind paced puts

Found by repeating `TestBurstOfNewClientCrossesADistantLink`: a put failed in 34 of 5,535 runs. Its token request got no second renewal, because
by then all bodies were paced, and a paced put above 16 KiB did not count as a delay by the link. Now every paced inline put that takes over 0.5 s does,
and none of 5,298 runs failed. Beside such puts, silent sources are reported after up to three timeouts. Test: `TestOnlyASlowPacedPutRenewsOtherTimeouts`.
