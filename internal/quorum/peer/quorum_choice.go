package peer

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// SelectQuorum returns sources that would form a quorum, or all possible voters if there are too few. It takes this node,
// then a cellmate unless that is slow, and then the fastest. The messages to a cellmate share packets.
func (c *Caller) SelectQuorum(config *routing.Config) routing.Set {
	var buffer [routing.MaxSourceCount]int
	order := c.SortByLatency(buffer[:0], config, config.GetPossibleVoters())
	c.preferCellmate(order, config)
	var selected routing.Set
	for _, index := range order {
		if selected |= routing.NewSet(index); config.HasQuorum(selected) {
			break
		}
	}
	return selected
}

// SelectDeferrable returns the possible voters whose copy of a write may wait for a shared packet, because a quorum does not
// need it. It returns none while the node has spare CPU.
func (c *Caller) SelectDeferrable(config *routing.Config) routing.Set {
	if c.EventLoop.GetWriteInterval() == 0 {
		return 0
	}
	return config.GetPossibleVoters() &^ c.SelectQuorum(config)
}

// preferCellmate moves this node's fastest cellmate to the second position of order, which SortByLatency has returned.
func (c *Caller) preferCellmate(order []int, config *routing.Config) {
	if len(order) == 0 || config.Sources[order[0]].NodeID != c.NodeID || config.Sources[order[0]].Cell == 0 {
		return
	}
	cell, peers := config.Sources[order[0]].Cell, order[1:]
	position := slices.IndexFunc(peers, func(index int) bool { return config.Sources[index].Cell == cell })
	if position <= 0 {
		return
	}
	now, cellmate := time.Now(), peers[position]
	if !c.GetEndpoint(&config.Sources[cellmate]).ShouldAvoid(now, c.GetEndpoint(&config.Sources[peers[0]]).EstimateLatency(now), rpc.GetRoundTrip(c.Transport)) {
		copy(peers[1:], peers[:position])
		peers[0] = cellmate
	}
}
