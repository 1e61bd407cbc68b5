package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// reserveUseDelay is how long the sources with space may take to complete a write-back that a full one has refused.
const reserveUseDelay = 50 * time.Millisecond

// checkFreeSpace returns an error unless a quorum has space for a write of kind. It asks only if no recent reply proves that.
func (c *Coordinator) checkFreeSpace(ctx context.Context, config *routing.Config, key string, kind wire.WriteKind) error {
	withSpace := config.SelectSources(func(source *routing.Source) bool {
		if source.NodeID == c.Caller.NodeID {
			return c.Replicas.CheckFreeSpace() == nil
		}
		return c.Caller.HasReportedSpace(source.NodeID)
	})
	if kind == wire.WriteNothing || config.PartitionID == routing.SystemBucketID || config.HasQuorum(withSpace) {
		return nil
	}
	_, err := c.queryVersions(ctx, config, key, kind)
	return err
}

// checkConditionalSpace exempts deletes and changes of multipart uploads, which may use the reserve.
func (c *Coordinator) checkConditionalSpace(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	if request.Write == wire.WriteTombstone || object.IsHiddenKey(request.Key) && base.IsLive() {
		return nil
	}
	return c.checkFreeSpace(ctx, config, request.Key, request.Write)
}

// writeBack sends item, which is decided, to the members outside holders until a quorum holds it or a higher version.
func (c *Coordinator) writeBack(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error {
	return c.replicateToQuorum(ctx, config, holders, func(holders routing.Set, mayUseReserve bool) peer.Request {
		return createReplication(config, item, holders, mayUseReserve, getTimeout(ctx))
	})
}

// replicateToQuorum sends the result of createRequest until its voters and holders form a quorum. A nearly full source
// uses its reserve only if the quorum needs that source.
func (c *Coordinator) replicateToQuorum(ctx context.Context, config *routing.Config, holders routing.Set,
	createRequest func(holders routing.Set, mayUseReserve bool) peer.Request) error {
	firstContext, cancel := context.WithCancel(ctx)
	defer cancel()
	isRefused := false
	replies, err := peer.Gather(firstContext, c.Caller, createRequest(holders, false), func(replies *peer.Replies[wire.Vote]) bool {
		for index := range replies.Failed.All() {
			if !isRefused && wire.GetCode(replies.Errors[index]) == wire.CodeDiskFull {
				isRefused = true
				time.AfterFunc(reserveUseDelay, cancel)
			}
		}
		return config.HasQuorum(replies.Voters | holders)
	})
	if !isRefused || wire.GetCode(err) != wire.CodeUnavailable {
		return err
	}
	holders |= replies.Voters
	_, err = peer.Gather(ctx, c.Caller, createRequest(holders, true),
		func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters | holders) })
	return err
}
