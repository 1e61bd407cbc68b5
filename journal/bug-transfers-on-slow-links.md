# Transfers fail on slow and saturated links

Found by an independent model-run test of the Go client. Open.

| Symptom | Cause |
|---|---|
| Ten concurrent uploads of 8 MiB fail at 100 Mbit/s. | Sixty chunks are in flight, and need 5 s. Pacing starts only below 4 MiB/s. |
| A download whose last chunk has at most 256 KiB fails at 100 KB/s, a body of 250 KB at 150 KB/s, and a listing at 4 Mbit/s. | Only bulk chunks are paced. Other responses keep their timeout, and share the link with two hedges. |
| A download of 1 MiB fails at 45 KB/s. | A hedge that is still connecting survives the start of pacing, and its response takes half of the link. |
| After one slow transfer, a client of bodies below 1 MiB sends one chunk at a time for good. | Only a whole chunk ends the slow state. |

**Tests.** `TestTransfersSucceedOnLimitedLink` in `test/bulk`, `TestDropBulkConnectionsFailsCallsThatAwaitAHandshake` in
`internal/rpc`, and `TestShortChunksEndTheSlowState` in `internal/dispatch`.
