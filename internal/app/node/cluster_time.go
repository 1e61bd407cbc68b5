package node

import (
	"context"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/clustertime"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// assembleClock sets quorums.ClusterClock and clockSampler.
func (n *Node) assembleClock(quorums *coordinator.Coordinator, mux *wire.Mux) error {
	quorums.ClusterClock = clustertime.NewClock(n.options.Clock, n.options.GetUptime)
	n.clockSampler = &clustertime.Sampler{Clock: quorums.ClusterClock, Caller: quorums.Caller, Store: n.Store, Logger: n.options.Logger, ListSources: n.listClockSources}
	n.clockSampler.Register(mux)
	return quorums.ClusterClock.LoadHistory(n.Store)
}

func (n *Node) sampleClocks(ctx context.Context) {
	n.Directory.WaitForQuietStart(ctx)
	n.clockSampler.Run(ctx)
}

// listClockSources returns the sources of this node's partition with the lowest ID, once all nodes know
// wire.MethodReadNodeClock. They are spread over machines, and the node is connected to them anyway.
func (n *Node) listClockSources() []routing.Source {
	if n.Directory.GetClusterVersion() < version.Cluster5 {
		return nil
	}
	var lowest *routing.Config
	for _, local := range n.Replicas.ListReplicas() {
		config := local.GetConfig()
		if config.Status == routing.StatusOpen && config.FindIndex(n.options.ID) >= 0 && (lowest == nil || config.PartitionID < lowest.PartitionID) {
			lowest = config
		}
	}
	if lowest == nil {
		return nil
	}
	return lowest.Sources
}
