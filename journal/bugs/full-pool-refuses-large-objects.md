# A Go client whose pool is full cannot put or get any large object

**Open.** An independent test found it. [`protocol/full-pool-refuses-large-objects`](../../test/knownissues/testdata/protocol/full-pool-refuses-large-objects/run) shows it, as an expected failure of `TestScripts`. No fix has been tried; the one below is a suggestion.

- **Kind:** failed requests.
- **Trigger:** no fault. `MaxConnections` is below the number of nodes (3 or 4, with six nodes), and other goroutines keep small requests in flight, over links with a round trip of about 2 ms. The default of 2,048 is not affected.
- **Expected:** an object of 1 MiB is transferred, through a connected node if necessary. **Got:** each `Put` and each download fails after 3 s with `unavailable: ... all connections of the pool are in use`, for as long as the small requests go on.
- **Repeats:** every run, for 10 of 10 transfers.
- **Control:** the default `MaxConnections`.
- **Cause:** chunks need a second, bulk connection, which counts against the same limit. The dispatcher fills the whole pool with ordinary connections (`internal/access/dispatch/selection.go:58`), and the pool evicts only one that is idle or stalled for 0.5 s (`internal/transport/rpc/pool.go:275-282`). A forwarder does not help, because it needs a bulk connection too.
- **Fix:** keep one slot of the pool for bulk connections, or send a chunk on the ordinary connection when the pool has no room.
