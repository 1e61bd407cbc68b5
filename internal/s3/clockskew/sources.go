package clockskew

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
)

const (
	// clockTolerance is the difference up to which two nodes' clocks count as equal.
	clockTolerance = 250 * time.Millisecond
	readTimeout    = 250 * time.Millisecond
	sampleLifetime = time.Second
)

// SourceReader reads the clocks of the sources of a partition.
type SourceReader interface {
	FindNearestPartition(rootID routing.PartitionID, routingKey string) *routing.Config
	ReadClocks(ctx context.Context, config *routing.Config) (coordinator.ClockBounds, error)
}

// clockSample has the offset of a partition's slowest clock from this node's.
type clockSample struct {
	slowestOffset time.Duration
	sampledAt     time.Time
}

// Sources relates this node's clock to those of the sources, which date the writes. It is safe for concurrent use.
type Sources struct {
	Clock  clock.Clock
	Reader SourceReader // nil takes every clock to equal Clock.

	reads         singleflight.Group
	samples       table[routing.PartitionID, clockSample]
	clusterOffset atomic.Int64 // From Clock to the majority's time in the latest sample.
	observations  table[uint64, time.Time]
}

// GetClusterTime returns the time on which a majority of sources agreed in the latest sample, advanced to the present.
func (s *Sources) GetClusterTime() time.Time {
	return s.Clock().Add(time.Duration(s.clusterOffset.Load()))
}

// RefreshSample reads the clocks of the sources of key in the bucket of root, unless its sample is recent. It returns the
// offset of the slowest from this node's. After a failed read the previous sample stays.
func (s *Sources) RefreshSample(ctx context.Context, root *routing.Config, key string) (slowestOffset time.Duration) {
	if s.Reader == nil || root == nil {
		return 0
	}
	config := s.Reader.FindNearestPartition(root.GetBucketID(), root.Interval.ComputeRoutingKey(key))
	if config == nil {
		return 0
	}
	offset, _, _ := s.reads.Do(config.PartitionID.String(), func() (any, error) { // It returns no error.
		sample, isFound := s.samples.getItem(config.PartitionID)
		if !isFound || time.Since(sample.sampledAt) >= sampleLifetime {
			sample = clockSample{s.readOffset(ctx, config, sample.slowestOffset), time.Now()}
			s.samples.updateItem(config.PartitionID, func(stored *clockSample) { *stored = sample })
		}
		return sample.slowestOffset, nil
	})
	return offset.(time.Duration)
}

// readOffset sets clusterOffset, and returns the offset of the slowest source of config, or previous after a failure.
func (s *Sources) readOffset(ctx context.Context, config *routing.Config, previous time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	startedAt := s.Clock()
	bounds, err := s.Reader.ReadClocks(ctx, config)
	if err != nil {
		return previous
	}
	endedAt := s.Clock()
	// computeOffset returns the smallest shift of this node's clock that puts it between earliest and latest.
	computeOffset := func(earliest, latest time.Time) time.Duration {
		if offset := max(earliest.Sub(endedAt), 0) + min(latest.Sub(startedAt), 0); offset.Abs() > clockTolerance {
			return offset
		}
		return 0
	}
	s.clusterOffset.Store(int64(computeOffset(bounds.Earliest, bounds.Latest)))
	return computeOffset(bounds.Slowest, bounds.Slowest)
}

// MayFollow reports whether the write of key with writeID, which some source has dated modifiedAt, may have begun after
// since, a time on the monotonic clock. A write that an earlier call has seen before since has not, whatever its date.
// So a date from a wrong clock blocks no retry.
func (s *Sources) MayFollow(ctx context.Context, root *routing.Config, key string, writeID uint64, modifiedAt, since time.Time) (mayFollow bool) {
	if offset := s.RefreshSample(ctx, root, key); modifiedAt.Before(s.Clock().Add(offset - time.Since(since))) {
		return false
	}
	s.observations.updateItem(writeID, func(observedAt *time.Time) {
		if observedAt.IsZero() {
			*observedAt = time.Now()
		}
		mayFollow = observedAt.After(since)
	})
	return mayFollow
}
