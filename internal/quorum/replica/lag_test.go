package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// simulateLag returns the tracker and the lag after an hour in which, every second, the head advances by headRate from
// backlog and the cursor by cursorRate.
func simulateLag(backlog, headRate, cursorRate uint64, arePagesMatching bool) (*lagTracker, Lag) {
	tracker, now := new(lagTracker), time.Now()
	head, cursor := wire.Cursor{SourceID: 1, Sequence: backlog}, wire.Cursor{SourceID: 1}
	for range 3600 {
		head.Sequence += headRate
		tracker.addAnnouncement(head, cursor, now)
		if now = now.Add(time.Second); cursorRate > 0 {
			cursor.Sequence = min(cursor.Sequence+cursorRate, head.Sequence)
			tracker.advanceCursor(cursor, now)
		}
		if arePagesMatching {
			tracker.matchedAt = now
		}
	}
	return tracker, tracker.computeLag([]wire.Cursor{cursor}, now)
}

func TestLagIsTheAgeOfTheOldestMissingChange(t *testing.T) {
	_, lag := simulateLag(500, 100, 100, false)
	require.InDelta(t, 5, lag.Duration.Seconds(), 1, "a cursor that trails by a constant distance")

	_, lag = simulateLag(0, 100, 50, false)
	require.InEpsilon(t, 1800, lag.Duration.Seconds(), 0.15, "a cursor at half the speed of the head")
	require.False(t, lag.IsCatchingUp)

	_, lag = simulateLag(1e6, 100, 200, false)
	require.Equal(t, Lag{Duration: time.Hour, IsCatchingUp: true}, lag)

	tracker, lag := simulateLag(0, 100, 0, false)
	require.Equal(t, Lag{Duration: time.Hour}, lag)
	require.Less(t, len(tracker.records), 100)
}

func TestTrailingCursorIsNoLagWhileTheCopyLacksNothing(t *testing.T) {
	_, lag := simulateLag(0, 100, 50, true)
	require.Zero(t, lag.Duration)
}
