package object

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFrequentOverwritesStayNearFastestClock(t *testing.T) {
	const skew, interval = time.Minute, 2 * time.Millisecond
	now := time.Date(2030, 1, 1, 0, 0, 0, 400_000_000, time.UTC)
	previous := now.Add(skew).UnixNano()
	limit := previous + (maxSkipCount+1)*second
	for index := range int(3 * skew / interval) {
		now = now.Add(interval)
		entry := Entry{ModifiedAt: EncodeModifiedAt(max(now.UnixNano(), ComputeEarliestModifiedAt(previous, now.UnixNano())), previous)}
		require.GreaterOrEqual(t, entry.ModifiedAt, previous)
		require.Less(t, entry.ModifiedAt, max(limit, now.UnixNano()+microsecond))
		require.Equal(t, entry.ModifiedAt/second == previous/second, entry.HasAmbiguousDate())
		require.False(t, index < maxSkipCount && entry.HasAmbiguousDate(), "overwrite %d has the date of its predecessor", index)
		previous = entry.ModifiedAt
	}
}
