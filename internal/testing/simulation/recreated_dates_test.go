package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// writeUnrecordedEntry returns the time of a put or delete of testKey. It bypasses the history, which knows of no re-created buckets.
func (s *scenario) writeUnrecordedEntry(coordinator string, isTombstone bool) *object.Entry {
	s.t.Helper()
	result, err := s.newClientVia(stepTimeout, coordinator).dispatcher.Write(s.t.Context(), mainBucket,
		&object.Entry{Key: testKey, IsTombstone: isTombstone}, nil, dispatch.WriteOptions{})
	require.NoError(s.t, err)
	return &object.Entry{ModifiedAt: result.ModifiedAt}
}

// requireOutdatedDate checks that no date condition takes current for cached.
func (s *scenario) requireOutdatedDate(cached, current *object.Entry) {
	s.t.Helper()
	require.Greater(s.t, current.ModifiedAt, cached.ModifiedAt)
	require.True(s.t, time.Unix(0, current.ModifiedAt).Unix() > time.Unix(0, cached.ModifiedAt).Unix() || current.HasAmbiguousDate())
}

func waitForNextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }

func TestDateOfDeletedBucketDoesNotValidateLaterObject(t *testing.T) {
	for name, test := range map[string]struct {
		clockLead       time.Duration
		recreationCount int
	}{
		"same second":         {0, 1},
		"clock 0.5 s ahead":   {500 * time.Millisecond, 1},
		"clock 1 min ahead":   {time.Minute, 1},
		"empty second bucket": {time.Minute, 2},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.skewDates("a", test.clockLead)
				waitForNextSecond()
				time.Sleep(test.clockLead % time.Second)
				deleted := s.writeUnrecordedEntry("a", false)
				s.writeUnrecordedEntry("b", true)
				bucketID := s.partitionID
				for range test.recreationCount {
					require.NoError(s.t, s.deleteBucket("e", bucketID))
					config, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
					require.NoError(s.t, err)
					bucketID = config.PartitionID
				}
				s.requireOutdatedDate(deleted, s.writeUnrecordedEntry("b", false))
			})
		})
	}
}

func TestFirstObjectHasUnambiguousDateIfBucketWasDeletedInEarlierSecond(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.writeUnrecordedEntry("a", false)
		s.writeUnrecordedEntry("a", true)
		require.NoError(s.t, s.deleteBucket("e", s.partitionID))
		waitForNextSecond()
		_, err := s.createBucket("e", mainBucket, []string{"a", "b", "c"})
		require.NoError(s.t, err)
		require.False(s.t, s.writeUnrecordedEntry("a", false).HasAmbiguousDate())
	})
}

func TestDateOfLostWriteDoesNotValidateWriteAfterForcedRecovery(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.loseTwoDisks(false)
		require.NoError(s.t, s.forceRecovery("c", "d", "e"))
		s.healCluster()
		// The clock of c returns to the second of the recovery, in which a lost write may have been acknowledged.
		lost := &object.Entry{ModifiedAt: s.getConfig().Move.RequestedAt}
		s.skewDates("c", time.Until(time.Unix(0, lost.ModifiedAt).Truncate(time.Second)))
		s.requireOutdatedDate(lost, s.writeUnrecordedEntry("c", false))
	})
}
