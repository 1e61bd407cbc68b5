package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

// baseWriteBackTimeout bounds how long a blind write waits for a source to fetch the chunks of the entry that it replaces.
const baseWriteBackTimeout = 100 * time.Millisecond

// readBase returns the entry that the write of request succeeds (R7), and whether a quorum holds it. A blind write does
// not need that of a base which R7 has chosen: a later write that misses the base learns it from the base's own instance.
func (c *Coordinator) readBase(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (base *object.Entry, isConfirmed bool, preceding wire.PrecedingWrites, err error) {
	isBlind, isConfirmed := request.Condition.Kind == wire.Unconditional, true
	writeBack := func(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error {
		if !isBlind || request.Write == wire.WriteNothing || item.Entry.IsInline() || item.Entry.WriterID == 0 {
			return c.writeBack(ctx, config, item, holders)
		}
		ctx, cancel := context.WithTimeout(ctx, baseWriteBackTimeout)
		defer cancel()
		if err := c.writeBack(ctx, config, item, holders); wire.GetCode(err) != wire.CodeUnavailable {
			return err
		}
		isConfirmed = false
		return nil
	}
	options := &readOptions{acceptsDamage: isBlind}
	if request.Write != wire.WriteNothing && !object.IsHiddenKey(request.Key) && config.PartitionID != routing.SystemBucketID {
		options.token = request
	}
	base, _, err = c.readEntry(ctx, config, &wire.GetRequest{Key: request.Key, IsHeadOnly: true}, options, writeBack)
	return base, isConfirmed, options.preceding, err
}

// computeSuccessor returns the version of the write that succeeds base (R7).
func computeSuccessor(config *routing.Config, base *object.Entry) object.Version {
	return base.Version.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch).GetSuccessor()
}
