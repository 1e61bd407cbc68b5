package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

// fixture is a Clock whose wall clock has the first of the errors that it samples.
type fixture struct {
	*Clock
	uptime, wallError time.Duration
}

func newFixture() *fixture {
	f := &fixture{uptime: time.Second}
	f.restartClock()
	return f
}

func (f *fixture) getRealTime() time.Time { return time.Unix(1_800_000_000, 0).Add(f.uptime) }

func (f *fixture) restartClock() {
	f.Clock = NewClock(func() time.Time { return f.getRealTime().Add(f.wallError) }, func() time.Duration { return f.uptime })
}

// sampleErrors returns the error of the dates after a sample of clocks with clockErrors.
func (f *fixture) sampleErrors(clockErrors ...time.Duration) time.Duration {
	var readings []Reading
	for _, clockError := range clockErrors {
		readings = append(readings, Reading{Time: f.getRealTime().Add(clockError), SentAt: f.uptime, ReceivedAt: f.uptime})
	}
	f.wallError = clockErrors[0]
	f.AddSample(readings)
	return f.GetTime().Sub(f.getRealTime())
}

func (f *fixture) computeRemaining(since time.Time, lifetime time.Duration) time.Duration {
	history := f.GetHistory()
	return history.ComputeRemaining(since, since.Add(lifetime))
}

func TestOneWrongClockChangesNoDate(t *testing.T) {
	for _, clockError := range []time.Duration{-day, -time.Second / 2, time.Second / 2, day} {
		f := newFixture()
		require.Zero(t, f.sampleErrors(clockError, 0, 0))
		require.Zero(t, f.sampleErrors(clockError, 0), "the previous time decides between two clocks")
		require.Zero(t, f.sampleErrors(0, clockError))
		require.False(t, f.NeedsSample())
		f.wallError = clockError
		require.Equal(t, f.getRealTime(), f.GetTime(), "between two samples")
		require.True(t, f.NeedsSample())
	}
}

func TestLaterOfTwoClocksHoldsUntilMajorityAgrees(t *testing.T) {
	f := newFixture()
	require.Equal(t, day, f.sampleErrors(0, day))
	require.True(t, f.NeedsSample())
	require.Zero(t, f.sampleErrors(0, day, 0))
	require.False(t, f.NeedsSample())
}

func TestSlowReplyChangesNoDate(t *testing.T) {
	f := newFixture()
	reading := Reading{Time: f.getRealTime(), SentAt: f.uptime, ReceivedAt: f.uptime + time.Minute}
	f.uptime += time.Minute
	f.AddSample([]Reading{reading, reading, reading})
	require.Equal(t, f.getRealTime(), f.GetTime())
}

func TestDatesStepBackOnlyAfterAllClocksHave(t *testing.T) {
	f := newFixture()
	f.sampleErrors(0, 0, 0)
	for range 2 {
		require.Zero(t, f.sampleErrors(-day, -day, 0))
		f.uptime += time.Hour
	}
	require.Zero(t, f.sampleErrors(-day, -day, -day))
	f.uptime += backwardStepDelay
	require.Equal(t, -day, f.sampleErrors(-day, -day, -day))
	require.Zero(t, f.sampleErrors(0, 0, -day))
}

func TestDatesFollowCorrectionOfFastMajority(t *testing.T) {
	for name, samples := range map[string][][]time.Duration{
		"two fast clocks":   {{0, 0, 0}, {day, day, 0}},
		"three fast clocks": {{0, 0, 0}, {day, day, day}},
		"at the start":      {{day, day, 0}},
		"a late third":      {{day, day}, {day, day, 0}},
		"two steps":         {{0, 0, 0}, {time.Hour, time.Hour, 0}, {day, day, 0}},
		"after a slow time": {{-day, -day, -day}, {0, 0, 0}, {day, day, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture()
			for _, clockErrors := range samples {
				require.Equal(t, clockErrors[0], f.sampleErrors(clockErrors...))
				f.uptime += time.Hour
			}
			require.Equal(t, day, f.sampleErrors(day, 0, 0), "another node's History may lack the step")
			f.uptime += backwardStepDelay
			require.Zero(t, f.sampleErrors(day, 0, 0))
		})
	}
}

func TestDatesFollowCorrectionAfterDrift(t *testing.T) {
	f := newFixture()
	f.sampleErrors(0, 0, 0)
	var drift time.Duration
	for range 10 {
		f.uptime, drift = f.uptime+time.Hour, drift+maxSegmentError/2
		f.sampleErrors(day+drift, day+drift, drift)
	}
	f.sampleErrors(day+drift, drift, drift)
	f.uptime += backwardStepDelay
	require.Equal(t, drift, f.sampleErrors(day+drift, drift, drift))
}

func TestDatesResistTwoSlowClocksAfterStepForward(t *testing.T) {
	f := newFixture()
	f.sampleErrors(-time.Hour, -time.Hour, -time.Hour)
	f.sampleErrors(0, 0, 0)
	for _, clockError := range []time.Duration{-time.Minute, -time.Minute, -day, -day} {
		require.Zero(t, f.sampleErrors(clockError, 0, 0))
		require.Zero(t, f.sampleErrors(clockError, clockError, 0))
		f.uptime += time.Hour
	}
}

func TestStepsAndDowntimeAddNoAge(t *testing.T) {
	f := newFixture()
	f.sampleErrors(0, 0, 0)
	createdAt := f.GetTime()
	for index := range 2 * maxSegmentCount {
		f.uptime += time.Hour
		saved := encodeSegments(f.GetHistory().segments)
		f.uptime += time.Minute
		f.restartClock()
		require.NoError(t, f.decodeSegments(saved))
		clockError := time.Duration(index) * day
		f.sampleErrors(clockError, clockError, clockError)
		require.Equal(t, 30*day-time.Duration(index+1)*time.Hour, f.computeRemaining(createdAt, 30*day))
		require.Equal(t, 30*day, f.computeRemaining(f.GetTime(), 30*day), "an earlier step delays no later object")
	}
	require.Len(t, f.segments, maxSegmentCount)
}

func TestSlowClockDelaysOnlyObjectsThatPredateHistory(t *testing.T) {
	f := newFixture()
	createdAt := f.getRealTime().Add(-20 * day)
	require.Positive(t, f.computeRemaining(createdAt, day), "before the first sample")
	f.sampleErrors(0, 0, 0)
	require.Equal(t, 10*day, f.computeRemaining(createdAt, 30*day))
	f.sampleErrors(0, 0, -1000*day)
	require.Equal(t, 30*day, f.computeRemaining(createdAt, 30*day))

	f.restartClock()
	f.sampleErrors(40*day, 40*day, 0)
	require.Equal(t, 10*day, f.computeRemaining(createdAt, 30*day), "a new node among fast clocks")
}
