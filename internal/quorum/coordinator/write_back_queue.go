package coordinator

import (
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// maxPendingWriteBacks bounds the scans of one listing whose tombstones are being written back.
const maxPendingWriteBacks = 16

// writeBackQueue writes a listing's tombstones back while it scans on, so that they share fsyncs (R4).
type writeBackQueue struct {
	ctx         context.Context // Ends with the first error.
	coordinator *Coordinator
	config      *routing.Config
	group       *errgroup.Group
	hasLiveKey  atomic.Bool // A key that the listing has omitted has a live version above its tombstone.
}

func newWriteBackQueue(ctx context.Context, coordinator *Coordinator, config *routing.Config) *writeBackQueue {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPendingWriteBacks)
	return &writeBackQueue{ctx: ctx, coordinator: coordinator, config: config, group: group}
}

// addTombstones marks the unresolved tombstones of candidates as resolved. That holds only after waitForWriteBacks, and without hasLiveKey.
func (q *writeBackQueue) addTombstones(candidates []candidate) {
	var tombstones []candidate
	for index := range candidates {
		if candidate := &candidates[index]; !candidate.isResolved && candidate.isTombstone {
			tombstones = append(tombstones, *candidate)
			candidate.isResolved = true
		}
	}
	if len(tombstones) == 0 {
		return
	}
	q.group.Go(func() error {
		err := q.coordinator.resolveCandidates(q.ctx, q.config, tombstones, false)
		if slices.ContainsFunc(tombstones, func(c candidate) bool { return c.isLive }) {
			q.hasLiveKey.Store(true)
		}
		return err
	})
}

// waitForWriteBacks returns the first error of the write-backs and scanErr, which may be nil.
func (q *writeBackQueue) waitForWriteBacks(scanErr error) error {
	if scanErr != nil {
		q.group.Go(func() error { return scanErr })
	}
	return q.group.Wait()
}
