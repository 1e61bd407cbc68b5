package dispatch

import (
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A forwarded request costs the servers about twice the packets of a direct one. So a quiet client that keeps using a bucket
// connects to one of its sources in the background, if the forwarder reports room for that. See journal/designs/cells.md.

const (
	// The third forwarded request within forwardedInterval starts the connection. Their extra packets equal those of a handshake.
	forwardedBurst    = 3
	forwardedInterval = 30 * time.Second
	// maxDialedLoad is the load from which a source gets no such connection: seven eighths of its CPU time.
	maxDialedLoad = 96
)

// connectToSource follows an answer with hints, which may be nil. A bucket that has split would need a
// connection for each partition, and one with cache nodes has its own rules.
func (o *operation) connectToSource(hints *wire.Hints, now time.Time) {
	d := o.dispatcher
	if hints == nil || !hints.MayConnect || !o.isQuietClient() || o.route == nil || len(d.connections.listServers()) >= d.options.ConnectionLimit {
		return
	}
	newest := o.partition.route.Load()
	if !newest.config.Interval.IsWhole() || d.HasCacheNodes(newest.config) || !o.partition.forwarded.recordBurst(now, forwardedInterval, forwardedBurst) {
		return
	}
	cellSources := newest.config.SelectCellSources()
	var best *server
	for index, source := range newest.servers {
		switch {
		case !newest.config.Sources[index].ServesClients() || cellSources != 0 && !cellSources.Contains(index):
		case o.isConnected(source) || !source.hedgeForbiddenUntil.isBefore(now) ||
			source.getLoad(now) >= maxDialedLoad || source.isUnreachable(now):
			return
		case best == nil || source.rank < best.rank:
			best = source
		}
	}
	if best != nil {
		o.partition.forwarded.emptyAt.update(false, now)
		d.startConnection(best, now)
	}
}
