package peer

import (
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetEndpoint returns the health record of the node of source.
func (c *Caller) GetEndpoint(source *routing.Source) *health.Endpoint {
	return c.Health.GetEndpoint(string(source.NodeID))
}

// probeEndpoint is GetEndpoint, but pings a node that has failed. So that node stays avoided until it answers, and no client waits for the probe.
func (c *Caller) probeEndpoint(source *routing.Source, now time.Time) *health.Endpoint {
	endpoint := c.GetEndpoint(source)
	if endpoint.ClaimProbe(now) {
		c.GetTransport(source.NodeID).Send(source.Address, rpc.Request{Method: wire.MethodPing, Timeout: DefaultTimeout}, func(rpc.Response, error) {})
	}
	return endpoint
}

// GetHedgeDelay returns how long a query to nodeID may stay unanswered before another source is asked too.
func (c *Caller) GetHedgeDelay(nodeID routing.NodeID) time.Duration {
	return max(c.Health.GetEndpoint(string(nodeID)).GetHedgeDelay(rpc.GetRoundTrip(c.Transport)), c.hedgeBudget.GetMinDelay())
}

// computeHedgeDelay returns the longest hedge delay of the other nodes in targets.
func (c *Caller) computeHedgeDelay(config *routing.Config, targets routing.Set) time.Duration {
	delay := health.MinTimeout
	for index := range targets.All() {
		if nodeID := config.Sources[index].NodeID; nodeID != c.NodeID {
			delay = max(delay, c.GetHedgeDelay(nodeID))
		}
	}
	return delay
}

// SelectAvoided returns the other sources that clients should not use: those that are much slower than the other peers, and
// the unreachable ones. If all are unreachable, this node is the likelier cause, and it counts none of them.
func (c *Caller) SelectAvoided(config *routing.Config) routing.Set {
	now, others := time.Now(), config.GetMembers()&^routing.NewSet(config.FindIndex(c.NodeID))
	var slow, unreachable routing.Set
	for index := range others.All() {
		if endpoint := c.probeEndpoint(&config.Sources[index], now); endpoint.IsUnreachable(now) {
			unreachable |= routing.NewSet(index)
		} else if endpoint.IsSlow() {
			slow |= routing.NewSet(index)
		}
	}
	if unreachable == others {
		return 0
	}
	return slow | unreachable
}

func (c *Caller) selectSilent(config *routing.Config) routing.Set {
	now := time.Now()
	return config.SelectSources(func(source *routing.Source) bool {
		return source.NodeID != c.NodeID && c.GetEndpoint(source).IsSilent(now)
	})
}

// SelectSilentCellmates returns this node's cellmates in set that the whole cluster should avoid. A cellmate's busy link shows a
// silence first, and a node that has lost several links accuses no others.
func (c *Caller) SelectSilentCellmates(config *routing.Config, set routing.Set) (silent routing.Set) {
	for index := range set.All() {
		source, own := &config.Sources[index], config.FindSource(c.NodeID)
		if own != nil && own.Cell != 0 && own.Cell == source.Cell && c.GetEndpoint(source).IsSilent(time.Now()) {
			silent |= routing.NewSet(index)
		}
	}
	return silent
}
