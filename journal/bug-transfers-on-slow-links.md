# Transfers fail on slow and saturated links

Found by an independent model-run test of the Go client. Partly open.

| Symptom | Cause | Fix |
|---|---|---|
| Ten concurrent uploads of 8 MiB failed at 100 Mbit/s. | Sixty chunks were in flight, and needed 5 s. Pacing started only below 4 MiB/s. | Pacing starts at any rate, with as many chunks as the link completes in 0.5 s. |
| A download whose last chunk has at most 256 KiB failed at 100 KB/s, a body of 250 KB at 150 KB/s, and a listing at 4 Mbit/s. | Only bulk chunks were paced. Other responses kept their timeout, and shared the link with two hedges. | Last chunks and large pages are paced. Another read that times out while responses arrive slowly is repeated, paced. Pages stop growing after a slow one. |
| A download of 1 MiB failed at 45 KB/s. | A hedge that was still connecting survived the start of pacing, and its response took half of the link. | Such connections are closed too. |
| An upload of several chunks failed at 60 KB/s. | A connection that had been idle counted as silent, so its chunk was hedged. | Silence counts from the request. |
| After one slow transfer, a client of bodies below 1 MiB sent one chunk at a time for good. | Only a whole chunk ended the slow state. | Any chunk above 256 KiB ends it. |

**Cost.** A read of up to 256 KiB spends its `Timeout` before it is paced, and may then take longer than `Timeout`.

**Open.** Writes of up to 256 KiB are not paced. Many concurrent reads of that size can still time out, because their hedges triple
the bytes and no single response is slow (`TestManyInlineBodiesCrossASaturatedLink`).

**Tests.** `TestTransfersSucceedOnLimitedLink` in `test/bulk`, `TestDropBulkConnectionsFailsCallsThatAwaitAHandshake` in
`internal/rpc`, and `TestShortChunksEndTheSlowState` in `internal/dispatch`.
