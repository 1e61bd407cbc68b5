package simulation

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// isDateShared lets second take its token, then first finish, and then second finish, all within one second. It reports whether
// the date of first then validates the content of second.
func (s *scenario) isDateShared(first, second write) bool {
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
	second.delay = 200 * time.Millisecond
	waitForWrite := startCall(func() error { return s.newClientVia(time.Second, "b").writeObject(second) })
	time.Sleep(100 * time.Millisecond)
	s.skewDates("a", -150*time.Millisecond) // Its timestamp is the lower one.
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

// The write takes its token early in a second. It loses to a write that is dated in the second before, and is acknowledged as
// overwritten by the successor of that, whose date is not ambiguous.
func TestDateOfOverwrittenWriteDoesNotValidateItsSuccessor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(1100 * time.Millisecond)))
		entry := dispatch.DescribeInlineBody([]byte("body"))
		entry.Key = testKey
		var predecessor, successor *object.Entry
		result, err := s.newClientVia(time.Second, "b").dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte("body"),
			dispatch.WriteOptions{BeforeStore: sync.OnceValue(func() error {
				s.skewDates("a", -500*time.Millisecond)
				predecessor, successor = s.writeVia("a", s.newPut(testKey)), s.writeVia("b", s.newPut(testKey))
				return nil
			})})
		require.NoError(s.t, err)
		require.NotZero(s.t, result.OverwrittenWriterID)
		require.False(s.t, successor.HasAmbiguousDate())
		require.Less(s.t, time.Unix(0, result.ModifiedAt).Unix(), time.Unix(0, successor.ModifiedAt).Unix())
		require.GreaterOrEqual(s.t, result.ModifiedAt, predecessor.ModifiedAt)
	})
}
