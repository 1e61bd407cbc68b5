package monitor

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	bucketPollTimeout = time.Second
	// downNodeTimeout applies to a node that the leader reports as down.
	downNodeTimeout = 100 * time.Millisecond
)

// PollBucket asks the sources of config and of its split about their copies, and follows any newer config that they
// reveal. It returns the newest config and a view of that partition alone. It needs no quorum.
func (c *Collector) PollBucket(ctx context.Context, config *routing.Config) (*routing.Config, View) {
	view := View{}
	for {
		var mutex sync.Mutex
		var group sync.WaitGroup
		newest, previous := config, view
		view = View{}
		for _, source := range cmp.Or(config.GetChildView(), config).Sources {
			partitionID := config.PartitionID
			if config.FindSource(source.NodeID) == nil {
				partitionID = config.Split.ChildID
			}
			group.Go(func() {
				node, report := previous.GetNode(source.NodeID), (*Report)(nil)
				if !node.IsDown() {
					node, report = c.pollCopy(ctx, &source, partitionID)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if view[source.NodeID] = node; report != nil && partitionID == config.PartitionID && report.Config.GetVersion() > newest.Version {
					newest = report.Config
				}
			})
		}
		if group.Wait(); newest == config {
			return config, view
		}
		config = newest
	}
}

func (c *Collector) pollCopy(ctx context.Context, source *routing.Source, partitionID routing.PartitionID) (*NodeView, *Report) {
	result, timeout := pollResult{nodeID: source.NodeID, sentAt: time.Now()}, bucketPollTimeout
	if downSince := c.leadership.GetDownSince(source.NodeID); !downSince.IsZero() {
		result.sentAt, timeout = downSince, downNodeTimeout
	}
	result.response, result.err = wire.Call(ctx, c.transport, c.Addresses.Resolve(source.NodeID, source.Address),
		newPoll(&ReportRequest{PartitionID: partitionID}, timeout))
	return applyResult(&unknownNode, &result)
}
