package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// isDateShared lets second take its token, then first finish, and then second finish, all within one second. It reports whether
// the date of first then validates the content of second.
func (s *scenario) isDateShared(first, second write) bool {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	second.delay = 200 * time.Millisecond
	waitForWrite := startCall(func() error { return s.newClientVia(time.Second, "b").writeObject(second) })
	time.Sleep(100 * time.Millisecond)
	s.getMachine("a").clockOffset.Store(int64(-150 * time.Millisecond)) // Its timestamp is the lower one.
	cached := s.writeVia("a", first)
	require.NoError(s.t, waitForWrite())
	current := s.readEntry(testKey)
	require.True(s.t, cached.Version.IsBelow(current.Version))
	return time.Unix(0, cached.ModifiedAt).Unix() == time.Unix(0, current.ModifiedAt).Unix() && !current.HasAmbiguousDate()
}

func TestOverlappingS3WritesHaveDistinctOrMarkedDates(t *testing.T) {
	runScenario(t, func(s *scenario) { require.False(s.t, s.isDateShared(s.newBlindPut(), s.newBlindPut())) })
}

func TestOverlappingNativeWritesHaveDistinctOrMarkedDates(t *testing.T) {
	runScenario(t, func(s *scenario) { require.False(s.t, s.isDateShared(s.newPut(testKey), s.newPut(testKey))) })
}
