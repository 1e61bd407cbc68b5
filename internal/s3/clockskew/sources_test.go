package clockskew

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
)

// skewedSources has the clock errors of three sources.
type skewedSources struct {
	clockErrors []time.Duration
	readCount   int
}

func (*skewedSources) FindNearestPartition(routing.PartitionID, string) *routing.Config {
	return new(routing.Config)
}

func (s *skewedSources) ReadClocks(context.Context, *routing.Config) (coordinator.ClockBounds, error) {
	s.readCount++
	sorted, now := slices.Sorted(slices.Values(s.clockErrors)), time.Now()
	return coordinator.ClockBounds{Earliest: now.Add(sorted[1]), Latest: now.Add(sorted[1]), Slowest: now.Add(sorted[0])}, nil
}

func TestLaterWriteIsFoundWhateverClockDatedIt(t *testing.T) {
	clockErrors := []time.Duration{-time.Hour, -3 * time.Second, 0, time.Hour}
	for _, gatewayError := range clockErrors {
		for _, writerError := range clockErrors {
			synctest.Test(t, func(t *testing.T) {
				reader, root := &skewedSources{clockErrors: []time.Duration{0, 0, writerError}}, new(routing.Config)
				sources := &Sources{Clock: func() time.Time { return time.Now().Add(gatewayError) }, Reader: reader}
				sentAt := time.Now()
				time.Sleep(time.Second)
				modifiedAt := time.Now().Add(writerError)
				require.True(t, sources.MayFollow(t.Context(), root, "key", 1, modifiedAt, sentAt))
				require.True(t, sources.MayFollow(t.Context(), root, "key", 1, modifiedAt, sentAt), "a second check of the same request")
				require.False(t, sources.MayFollow(t.Context(), root, "key", 2, sentAt.Add(min(writerError, 0)-millisecond), sentAt), "an earlier write")
				require.WithinDuration(t, time.Now(), sources.GetClusterTime(), 0)
				require.Equal(t, 1, reader.readCount)

				retriedAt := time.Now().Add(millisecond)
				time.Sleep(time.Minute)
				require.False(t, sources.MayFollow(t.Context(), root, "key", 1, modifiedAt, retriedAt), "a retry that is slow too")
			})
		}
	}
}
