package coordinator

import (
	"context"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// baseWriteBackTimeout bounds how long a blind write waits for a source to fetch the chunks of the entry that it replaces.
const baseWriteBackTimeout = 100 * time.Millisecond

// readBase returns the entry that the write of request succeeds (R7), and whether a quorum holds it. A blind write does
// not need that of a base which R7 has chosen: a later write that misses the base learns it from the base's own instance.
// Nor does a write on the upgrade base, in whose instance every later write competes, unless a receipt depends on the entry.
func (c *Coordinator) readBase(ctx context.Context, config *routing.Config, request *wire.TokenRequest) (base *object.Entry, isConfirmed bool, preceding wire.PrecedingWrites, err error) {
	isBlind, isConfirmed := request.Condition.Kind == wire.Unconditional, true
	options := &readOptions{acceptsDamage: isBlind}
	writeBack := func(ctx context.Context, config *routing.Config, item replica.Item, holders routing.Set) error {
		isOrdered := item.Entry.WriterID != 0 || needsUpgradeBase(config, request.Key, item.Entry.Version) && options.preceding&wire.PrecedingUpload == 0
		if !isBlind || request.Write == wire.WriteNothing || item.Entry.IsInline() || !isOrdered {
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
	if request.Write != wire.WriteNothing && !object.IsHiddenKey(request.Key) && config.PartitionID != routing.SystemBucketID {
		options.token = request
	}
	base, _, err = c.readEntry(ctx, config, &wire.GetRequest{Key: request.Key, IsHeadOnly: true}, options, writeBack)
	return base, isConfirmed, options.preceding, err
}

// needsUpgradeBase reports whether a disk outside the quorum may hold a timestamped write of disk format 1 or 2 above version
// of key. Buckets of those formats have epoch 0, and after a forced recovery any bucket may be one. Those formats changed
// directory entries and upload records by R7, so their instances must continue.
func needsUpgradeBase(config *routing.Config, key string, version object.Version) bool {
	return (config.Epoch == 0 || config.WasForced()) && !version.IsUpgraded() && config.PartitionID != routing.SystemBucketID && !strings.HasPrefix(key, object.UploadPrefix)
}

// computeSuccessor returns the version of the write that succeeds base as the version of key (R7).
func computeSuccessor(config *routing.Config, key string, base object.Version) object.Version {
	if needsUpgradeBase(config, key, base) {
		base = object.GetUpgradeBase(uint64(config.GetBucketID()))
	}
	return computeDirectSuccessor(config, base)
}

// computeDirectSuccessor returns the version that base's own instance chooses.
func computeDirectSuccessor(config *routing.Config, base object.Version) object.Version {
	return base.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch).GetSuccessor()
}
