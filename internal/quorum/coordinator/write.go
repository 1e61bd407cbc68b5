package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// bulkBodySize is the body size from which a write travels on the bulk connection.
const bulkBodySize = 64 << 10

// Write stores the request's entry at its token's version, and returns once a quorum has made it durable (R5, R7).
func (c *Coordinator) Write(ctx context.Context, config *routing.Config, request *wire.PutRequest, body []byte) error {
	if !c.isTokenValid(config.GetBucketID(), &request.Token, &request.Entry, body) {
		err := c.getUploadResolver().CheckDecision(ctx, config, request)
		if wire.GetCode(err) == wire.CodeInvalid && config.Settings.IsVersioned() && request.Token.VersionState == "" && !object.IsHiddenKey(request.Entry.Key) {
			request, err = c.recoverVersionState(ctx, config, *request, body)
		}
		if err != nil || request == nil {
			return err
		}
	}
	entry, err := request.CreateEntry(body)
	item := replica.Item{Entry: entry, Body: body}
	if err == nil {
		err = c.waitForWriteLimit(ctx, config, len(body))
	}
	switch {
	case err != nil:
		return err
	case request.Token.WriterID != 0:
		if err = c.writeConditionally(ctx, config, item, request.IsRepeated); err == nil {
			c.applyPendingChange(ctx, config, entry)
		}
		return err
	}
	return c.WriteVersioned(ctx, config, item)
}

// WriteVersioned is the second step of R5, for an entry whose version is fixed.
func (c *Coordinator) WriteVersioned(ctx context.Context, config *routing.Config, item replica.Item) error {
	return c.writeIfAdmitted(ctx, config, item, checkWriteRole)
}

func (c *Coordinator) writeIfAdmitted(ctx context.Context, config *routing.Config, item replica.Item, checkRole roleCheck) error {
	var mayBeStored bool
	err := runOperation(config, config.Interval.ComputeRoutingKey(item.Entry.Key), func(config *routing.Config) error {
		if err := checkRole(config, item.Entry.Key); err != nil {
			return err
		}
		replies, err := peer.Gather(ctx, c.Caller, createReplication(config, item, 0, false, getTimeout(ctx)),
			func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
		isSent, err := classifyReplication(config, replies, err)
		mayBeStored = mayBeStored || isSent
		return err
	})
	if err != nil && mayBeStored {
		return wire.NewError(wire.CodeOutcomeUnknown, "%v", err)
	}
	return err
}

func createReplication(config *routing.Config, item replica.Item, holders routing.Set, mayUseReserve bool, timeout time.Duration) peer.Request {
	return peer.Request{Config: config, Targets: config.GetMembers() &^ holders, Method: wire.MethodReplicate,
		Message: &wire.ReplicateRequest{Fence: wire.NewFence(config), Entry: *item.Entry, MayUseReserve: mayUseReserve},
		Body:    item.Body, Timeout: timeout, IsBulk: len(item.Body) >= bulkBodySize}
}

// classifyReplication interprets the result of sending an entry to all members. mayBeStored is false only if every one
// has refused it for lack of space or of chunks.
func classifyReplication(config *routing.Config, replies *peer.Replies[wire.Vote], err error) (mayBeStored bool, cause error) {
	for index := range config.GetMembers().All() {
		cause = replies.Errors[index]
		if code := wire.GetCode(cause); code != wire.CodeDiskFull && code != wire.CodeMissingChunk {
			return true, err
		}
	}
	return false, cause
}
