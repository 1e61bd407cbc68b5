package storage

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/storage/seglog"
)

// minScrubPause avoids a timer for every small row.
const minScrubPause = 20 * time.Millisecond

func (s *Store) runScrubber(ctx context.Context) {
	delay := rand.N(s.options.ScrubInterval) // A node that restarts often still scrubs.
	for ; clock.Sleep(ctx, delay) == nil && s.getFailure() == nil; delay = s.options.ScrubInterval {
		if err := s.Scrub(ctx); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("scrubbing failed", "error", err)
		}
	}
}

// Scrub verifies all current bodies, all log metadata and the index, at Options.ScrubBytesPerSecond. It marks damaged
// entries and chunks, and queues segments with damaged metadata for compaction.
func (s *Store) Scrub(ctx context.Context) error {
	scrubber := &scrubber{store: s, ctx: ctx}
	segments := s.usage.listSegments(func(*segmentUsage) bool { return true })
	start := rand.N(len(segments) + 1) // Interrupted passes do not all cover the same segments.
	for _, usage := range slices.Concat(segments[start:], segments[:start]) {
		if err := scrubber.scrubSegment(usage.id); err != nil {
			return err
		}
	}
	return scrubber.scrubIndex()
}

type scrubber struct {
	store  *Store
	ctx    context.Context
	buffer []byte
	debt   time.Duration // Time owed for the bytes read since the last pause.
}

func (c *scrubber) paceBytes(byteCount int64) error {
	c.store.counters.scrubbedBytes.Add(uint64(byteCount))
	c.debt += time.Duration(byteCount) * time.Second / time.Duration(c.store.options.ScrubBytesPerSecond)
	if c.debt < minScrubPause {
		return c.ctx.Err()
	}
	pause := c.debt
	c.debt = 0
	return clock.Sleep(c.ctx, pause)
}

func (s *Store) isReplacedAccepted(o *operation) bool {
	return o.isAccepted() && s.findCurrentAccepted(o) == nil
}

// verifyBody marks the row of o as damaged if its body fails its checksums.
func (c *scrubber) verifyBody(o *operation) error {
	if c.store.isReplacedAccepted(o) { // The entry that refers to its body follows.
		return nil
	}
	c.buffer = slices.Grow(c.buffer, int(o.getBodySize()))
	_, err := c.store.readBody(o, object.Range{}, c.buffer)
	if errors.Is(err, ErrDamaged) {
		return c.store.markDamaged(o)
	}
	return err
}

// scrubSegment may run while compaction deletes the segment. Marks on a deleted segment or a relocated row are ignored.
func (c *scrubber) scrubSegment(segment seglog.SegmentID) error {
	s := c.store
	err := s.visitLoggedOperations(segment, func(o *operation) error {
		if s.isReplacedAccepted(o) {
			return c.paceBytes(o.getLogSize() - o.getBodySize())
		} else if err := c.verifyBody(o); err != nil {
			return err
		}
		return c.paceBytes(o.getLogSize())
	})
	if !errors.Is(err, errMetadataDamaged) {
		return err
	}
	return s.Update(func(t *Transaction) error {
		t.group.usageChanges = append(t.group.usageChanges, usageChange{segment: segment, isDamaged: true})
		t.OnCommit(func() { notifyWaiter(s.maintenanceSignal) })
		return nil
	})
}

// scrubIndex verifies every block of every index table, Bloom filters included, without the block cache.
func (c *scrubber) scrubIndex() error {
	s := c.store
	if err := s.beginRead(); err != nil {
		return err
	}
	levels, err := s.index.SSTables()
	s.endRead()
	for _, table := range slices.Concat(levels...) {
		err := s.verifyIndexTable(table.BackingSSTNum.String() + ".sst")
		if pebble.IsCorruptionError(err) {
			s.handleIndexCorruption(err)
		}
		if errors.Is(err, fs.ErrNotExist) {
			continue // Pebble has compacted it.
		}
		if err = errors.Join(err, c.paceBytes(int64(table.Size))); err != nil {
			return err
		}
	}
	return err
}
