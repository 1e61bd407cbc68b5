package coordinator

import (
	"context"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// reserveUseDelay is how long the sources with space may take to complete an accept or a write-back that a full one has refused.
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

// checkConditionalSpace exempts deletes and changes of multipart uploads, which may use the reserve. It does not exempt the
// records that a Complete stores before its object, which announce wire.WriteReference.
func (c *Coordinator) checkConditionalSpace(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	precedesObject := request.Write == wire.WriteReference && strings.HasPrefix(request.Key, object.UploadPrefix)
	if request.Write == wire.WriteTombstone || object.IsHiddenKey(request.Key) && base.IsLive() && !precedesObject {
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
	replies, needsReserve, err := collectWithoutReserve(ctx, peer.Send[wire.Vote](c.Caller, createRequest(holders, false)), true,
		func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters | holders) })
	if !needsReserve {
		return err
	}
	holders |= replies.Voters
	_, err = peer.Gather(ctx, c.Caller, createRequest(holders, true),
		func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters | holders) })
	return err
}

// collectWithoutReserve is collect for a request that a nearly full source refuses. needsReserve reports that such a
// refusal has left it incomplete. If mustComplete, or once a source has complied, the others have reserveUseDelay to answer.
func collectWithoutReserve[Reply any](ctx context.Context, collect peer.Collector[Reply], mustComplete bool,
	isComplete func(*peer.Replies[Reply]) bool) (replies *peer.Replies[Reply], needsReserve bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	replies, err = collect(ctx, func(replies *peer.Replies[Reply]) bool {
		if timer == nil && selectFullSources(replies) != 0 && (mustComplete || replies.Responders != 0) {
			timer = time.AfterFunc(reserveUseDelay, cancel)
		}
		return isComplete(replies)
	})
	return replies, wire.GetCode(err) == wire.CodeUnavailable && selectFullSources(replies) != 0, err
}

// cancelReservations ends the reservations of the failed prepare phase message. Otherwise the sources could keep their space
// for different keys, whose retries would renew it without ever having a quorum. It waits for at most reserveUseDelay.
func (c *Coordinator) cancelReservations(ctx context.Context, request peer.Request, message wire.InstancePaxosRequest) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(reserveUseDelay, cancel).Stop()
	message.ShouldReleaseSpace, request.Message = true, &message
	// A reservation that this request misses expires.
	_, _ = peer.Gather(ctx, c.Caller, request, func(replies *peer.Replies[wire.InstancePaxosReply]) bool {
		return replies.Responders|replies.Failed == request.Targets
	})
}

// selectFullSources returns the sources that have answered CodeDiskFull.
func selectFullSources[Reply any](replies *peer.Replies[Reply]) routing.Set {
	return selectRefusingSources(replies, wire.CodeDiskFull)
}

// selectRefusingSources returns the sources that have answered with code.
func selectRefusingSources[Reply any](replies *peer.Replies[Reply], code wire.Code) (refusing routing.Set) {
	for index := range replies.Failed.All() {
		if wire.GetCode(replies.Errors[index]) == code {
			refusing |= routing.NewSet(index)
		}
	}
	return refusing
}
