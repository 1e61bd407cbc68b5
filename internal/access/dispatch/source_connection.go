package dispatch

import (
	"time"
)

// A forwarded request costs the servers about twice the packets of a direct one. So a quiet client that keeps using a bucket
// connects to one of its sources in the background, unless the nodes report that they have many connections. See journal/cells.md.

const (
	// The third forwarded request within forwardedInterval starts the connection. Their extra packets equal those of a handshake.
	forwardedBurst    = 3
	forwardedInterval = 30 * time.Second
	// maxDialedLoad is the load from which a source gets no such connection: three quarters of its CPU time.
	maxDialedLoad = 96
)

// connectToSource follows an answer from winner, whose hints are therefore current. A bucket that has split would need a
// connection for each partition, and one with cache nodes has its own rules.
func (o *operation) connectToSource(winner candidate, now time.Time) {
	d := o.dispatcher
	if !winner.isForwarded || !o.isQuietClient() || o.route == nil || len(d.connections.listServers()) >= d.options.ConnectionLimit {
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
		case o.isConnected(source) || !source.crowdedUntil.isBefore(now) || !source.hedgeForbiddenUntil.isBefore(now) ||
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
