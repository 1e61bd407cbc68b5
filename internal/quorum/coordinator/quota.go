package coordinator

import (
	"context"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A quota refuses tokens and chunks, and never a write that has its token. It relies on the counts of this node's copy,
// so concurrent writes can exceed it. See journal/designs/quotas.md.

// commitWait exceeds the time for which an acknowledged write is usually only accepted, and so missing from the counts.
const commitWait = 20 * time.Millisecond

// computeGrowth returns what the write of request adds to its bucket. base is the entry that it replaces, or nil if that is unknown.
func computeGrowth(config *routing.Config, request *wire.TokenRequest, base *object.Entry) (growth routing.Usage, isLimited bool) {
	if !config.Settings.Quota.IsSet() || request.ImportID != 0 { // Reads and deletes wait for the import of their key (R24).
		return growth, false
	}
	isHidden, isProbe := object.IsHiddenKey(request.Key), request.Write == wire.WriteNothing && request.Digest == [32]byte{}
	if isProbe || request.Write == wire.WriteTombstone || isHidden && !strings.HasPrefix(request.Key, object.PartPrefix) {
		return growth, false
	}
	growth.ByteCount = max(request.Size, 0)
	if isReplacement := base != nil && base.IsLive(); !isReplacement && !isHidden {
		growth.ObjectCount = 1
	} else if isReplacement && (isHidden || !config.Settings.IsVersioned()) {
		growth.ByteCount -= base.Size
	}
	return growth, true
}

// isNearQuota reports whether the write of request needs checkQuota. It does not block.
func (c *Coordinator) isNearQuota(config *routing.Config, request *wire.TokenRequest) bool {
	growth, isLimited := computeGrowth(config, request, nil)
	if !isLimited {
		return false
	}
	_, upperBound, _ := c.measureUsage(config)
	return config.Settings.Quota.CheckGrowth(upperBound, growth) != nil
}

// checkQuota returns CodeQuotaExceeded unless the write of request, which replaces base, fits.
func (c *Coordinator) checkQuota(ctx context.Context, config *routing.Config, request *wire.TokenRequest, base *object.Entry) error {
	if growth, isLimited := computeGrowth(config, request, base); isLimited {
		return c.checkGrowth(ctx, config, growth)
	}
	return nil
}

// checkChunkQuota ends an upload early if its bucket is full. Only the token knows the size of the object,
// and whether an import writes it.
func (c *Coordinator) checkChunkQuota(ctx context.Context, config *routing.Config) error {
	if site := &config.Settings.Site; !config.Settings.Quota.IsSet() || site.Role != routing.RolePrimary || site.ImportID != 0 {
		return nil
	}
	return c.checkGrowth(ctx, config, routing.Usage{ByteCount: 1})
}

func (c *Coordinator) checkGrowth(ctx context.Context, config *routing.Config, growth routing.Usage) error {
	quota := config.Settings.Quota
	usage, upperBound, hasAccepted := c.measureUsage(config)
	if hasAccepted && quota.CheckGrowth(upperBound, growth) != nil && clock.Sleep(ctx, commitWait) == nil {
		usage, _, _ = c.measureUsage(config)
	}
	if err := quota.CheckGrowth(usage, growth); err != nil {
		return wire.NewError(wire.CodeQuotaExceeded, "bucket %s: %v", config.Name, err)
	}
	return nil
}

func (c *Coordinator) measureUsage(config *routing.Config) (stored, upperBound routing.Usage, hasAccepted bool) {
	if local := c.Replicas.GetReplica(config.PartitionID); local != nil {
		return local.MeasureUsage()
	}
	return stored, upperBound, false
}
