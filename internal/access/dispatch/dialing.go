package dispatch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A handshake costs a server as much as ten reads, and 80,000 clients cannot each hold a connection to every source
// that they use. This file decides when a client that sends little may dial. See journal/designs/connection-fan-out.md.

const (
	// A bucket is worth a connection once it has drawn frequentBurst more requests than one per frequentInterval.
	frequentInterval = time.Second
	frequentBurst    = 6
	// nodeDemandInterval is the same for a busy client's connection to a node. In a cluster of 900 nodes, an app server could
	// use each of them only about every other second. Without that connection, it would have to dial when the node's cellmate fails.
	nodeDemandInterval = 10 * time.Second
	// denseInterval is the same for connections to several cache nodes of one bucket.
	denseInterval = 25 * time.Millisecond
	// One in hotSourceLeavePeriod requests of a quiet client that is connected to a hot source at hotSourceLeaveLoad
	// dials a cache node.
	hotSourceLeavePeriod     = 4
	hotSourceLeaveLoad       = 112
	backgroundRedialInterval = 2 * time.Second // For one node.
)

// usageMeter is a leaky bucket of requests. It may lose a concurrent update.
type usageMeter struct{ emptyAt atomicTime }

func (m *usageMeter) recordRequest(now time.Time, interval time.Duration) (isFrequent bool) {
	return m.recordBurst(now, interval, frequentBurst+1)
}

// recordBurst reports whether the request is at least the last of burstCount within one interval, beyond one request per interval.
func (m *usageMeter) recordBurst(now time.Time, interval time.Duration, burstCount int) (isFrequent bool) {
	level := max(time.Duration(m.emptyAt.nanoseconds.Load()-clock.ToMonotonic(now)), 0)
	if limit := 2 * frequentBurst * interval; level < limit-interval {
		m.emptyAt.store(now.Add(level + interval))
	}
	return level > time.Duration(burstCount-2)*interval
}

// recordDemand counts a request that could have used a connection to target, and reports whether such requests are frequent.
// A busy forwarder needs every node sooner or later, and first contact between two machines can take seconds, so it dials at once.
func (d *Dispatcher) recordDemand(target *server, now time.Time) (isFrequent bool) {
	return d.options.LocalAddress != "" || target.demand.recordRequest(now, nodeDemandInterval)
}

// planConnections decides whether the operation prefers any healthy connection to a new one, and starts the
// connections that are worth having for later requests.
func (o *operation) planConnections(now time.Time) {
	if o.isQuietClient() && !o.call.isBulk && !o.call.isRefresh {
		o.avoidsDialing = o.partition == nil || !o.partition.usage.recordRequest(now, frequentInterval)
	}
	switch {
	case len(o.cacheNodes) == 0:
	case o.avoidsDialing:
		if rand.N(hotSourceLeavePeriod) == 0 && o.dependsOnBusySource(now) {
			o.dispatcher.startConnection(o.cacheNodes[0], now)
		}
	case o.partition.cacheNodes.usage.recordRequest(now, denseInterval):
		o.usesAllCacheNodes = o.dispatcher.options.LocalAddress == "" // A node's requests should share batches.
		for _, cacheNode := range o.cacheNodes {
			o.dispatcher.startConnection(cacheNode, now)
		}
	default:
		o.dispatcher.startConnection(o.cacheNodes[0], now)
	}
}

// dependsOnBusySource reports whether the client's only connection leads to a saturated source of the bucket.
func (o *operation) dependsOnBusySource(now time.Time) bool {
	connected := o.dispatcher.connections.listServers()
	return len(connected) == 1 && slices.Contains(o.route.servers, connected[0]) && connected[0].getLoad(now) >= hotSourceLeaveLoad
}

// startConnection connects to target in the background. It returns false if the transport cannot do that.
func (d *Dispatcher) startConnection(target *server, now time.Time) (isSupported bool) {
	connector, isSupported := d.options.Transport.(rpc.Connector)
	if isSupported && !d.options.Transport.IsConnected(target.address) && !target.isUnreachable(now) &&
		target.nextBackgroundDialAt.isBefore(now) && d.dialBudget.ReserveBackgroundDial(now) && target.congestion.ReserveDial(now) {
		target.nextBackgroundDialAt.store(now.Add(clock.AddJitter(backgroundRedialInterval)))
		connector.Connect(target.address)
	}
	return isSupported
}

func (o *operation) isQuietClient() bool {
	return o.dispatcher.options.ConnectionLimit > 0 && !o.isBusyClient
}

// recordRefusal postpones further handshakes if a node has refused one. So does an overloaded forwarder, which may only
// be waiting for sources that handshakes keep busy.
func (d *Dispatcher) recordRefusal(result *attemptResult, now time.Time) {
	if errors.Is(result.transportErr, rpc.ErrBusy) || result.isForwarded && result.status != nil && result.status.Code == wire.CodeOverloaded {
		d.dialBudget.RecordBusy(now)
	}
}

// closeSurplusConnections closes the connections that a quiet client has dialed for hedges that lost against winner. At a
// node's connection limit, each would displace the only connection of another client. A winner that was dialed also
// replaces the connections that it has overtaken, so that a hedge never raises the client's number of connections.
func (o *operation) closeSurplusConnections(winner candidate) {
	disconnector, isSupported := o.dispatcher.options.Transport.(rpc.Disconnector)
	if !isSupported || !o.avoidsDialing {
		return
	}
	for _, loser := range o.dialed {
		if loser != winner.server {
			disconnector.Disconnect(loser.address)
		}
	}
	if releaser, isReleaser := disconnector.(rpc.ConnectionReleaser); isReleaser && slices.Contains(o.dialed, winner.server) {
		for _, overtaken := range o.outstanding {
			releaser.ReleaseConnection(overtaken.address)
		}
	}
}
