package replication

import (
	"context"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// findRestoredSources shows each member of a recovery quorum the cursors of the others, and returns those whose disks
// turn out to be restored (R11).
func (p *Puller) findRestoredSources(ctx context.Context, local *replica.Replica, config *routing.Config, members routing.Set) (restored routing.Set, err error) {
	own := routing.NewSet(config.FindIndex(p.caller.NodeID))
	others := slices.Collect((members &^ own).All())
	witnessed, err := local.ListWitnessedCursors(config)
	if err != nil {
		return 0, err
	}
	// The last of others has seen all cursors after the first round.
	for _, index := range slices.Concat(others, others[:max(len(others)-1, 0)]) {
		request := p.newRequest(config, index, wire.MethodFeed, &wire.FeedRequest{Fence: wire.NewFence(config), IsCursorExchange: true, Witnessed: witnessed})
		request.IsBulk = false
		reply, _, err := peer.Call[wire.FeedReply](ctx, p.caller, index, request)
		if err != nil {
			return restored, err
		}
		if witnessed = slices.Concat(witnessed, reply.Cursors); reply.IsRestored {
			restored |= routing.NewSet(index)
		}
	}
	p.replicas.AskWitnesses()
	if err = local.CheckCursors(witnessed); local.IsRestored(config) {
		restored |= own
	}
	return restored, err
}
