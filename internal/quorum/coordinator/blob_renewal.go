package coordinator

import (
	"context"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// RenewBlob sends renewal to every source, and returns once a quorum has applied it. A pending source receives it too,
// because it has copied the chunks of the upload.
func (c *Coordinator) RenewBlob(ctx context.Context, config *routing.Config, renewal wire.BlobRenewal) error {
	routingKey := config.Interval.ComputeRoutingKey(renewal.Key)
	return runOperation(config, routingKey, func(config *routing.Config) error {
		if view := config.GetChildView(); view != nil && view.Interval.Contains(routingKey) {
			config = view
		}
		_, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: config.SelectSources(func(*routing.Source) bool { return true }),
			Method: wire.MethodReplicateRenewal, Message: &wire.ReplicateRenewalRequest{Fence: wire.NewFence(config), Renewal: renewal}, Timeout: getTimeout(ctx),
		}, func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
		return err
	})
}
