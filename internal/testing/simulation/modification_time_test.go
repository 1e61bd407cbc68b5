package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/tools/history"
)

func (s *scenario) readEntry(key string) *object.Entry {
	s.t.Helper()
	found, err := s.newClientVia(time.Second).dispatcher.Get(context.Background(), mainBucket, key, dispatch.GetOptions{IsHeadOnly: true})
	require.NoError(s.t, err)
	return &found.Entry
}

// writeVia returns the entry that w leaves, or nil for a delete.
func (s *scenario) writeVia(coordinator string, w write) *object.Entry {
	s.t.Helper()
	require.NoError(s.t, s.newClientVia(time.Second, coordinator).writeObject(w))
	if w.content == nil {
		return nil
	}
	return s.readEntry(w.key)
}

func TestOverwriteThroughSlowerClockHasLaterDate(t *testing.T) {
	writers := map[string]func(s *scenario, coordinator, key string) *object.Entry{
		"put": func(s *scenario, coordinator, key string) *object.Entry {
			return s.writeVia(coordinator, s.newPut(key))
		},
		"reserving put": func(s *scenario, coordinator, key string) *object.Entry {
			w := s.newPut(key)
			w.shouldReserve, w.isChunked = true, true
			return s.writeVia(coordinator, w)
		},
		"conditional put": func(s *scenario, coordinator, key string) *object.Entry {
			w := s.newPut(key)
			w.condition = history.IfPresent
			return s.writeVia(coordinator, w)
		},
		"delete and creation": func(s *scenario, coordinator, key string) *object.Entry {
			s.writeVia(coordinator, write{bucket: mainBucket, key: key})
			w := s.newPut(key)
			w.condition = history.IfAbsent
			return s.writeVia(coordinator, w)
		},
	}
	for _, skew := range []time.Duration{time.Minute, 5 * time.Hour} {
		runScenario(t, func(s *scenario) {
			s.skewDates("a", skew)
			for firstName, writeFirst := range writers {
				for secondName, writeSecond := range writers {
					key := fmt.Sprintf("%s, then %s", firstName, secondName)
					s.writeVia("b", s.newPut(key))
					// A time in the first 3.1 ms of a second counts as some of the 30 skips that docs/reference/s3.md allows.
					time.Sleep(time.Until(time.Now().Add(time.Second / 2).Truncate(time.Second / 2).Add(10 * time.Millisecond)))
					previous := writeFirst(s, "a", key)
					for _, coordinator := range []string{"b", "c"} {
						current := writeSecond(s, coordinator, key)
						require.Greater(s.t, time.Unix(0, current.ModifiedAt).Unix(), time.Unix(0, previous.ModifiedAt).Unix(), "%s via %s", key, coordinator)
						previous = current
					}
				}
			}
		})
	}
}

func TestSecondWriteInOneSecondHasAmbiguousDate(t *testing.T) {
	runScenario(t, func(s *scenario) {
		for _, condition := range []history.Condition{history.Unconditional, history.IfPresent} {
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			require.False(s.t, s.writeVia("a", s.newPut(testKey)).HasAmbiguousDate())
			overwrite := s.newPut(testKey)
			overwrite.condition = condition
			entry := s.writeVia("b", overwrite)
			require.True(s.t, entry.HasAmbiguousDate())
			require.LessOrEqual(s.t, entry.ModifiedAt, time.Now().UnixNano())
		}
	})
}

// The second write has its token before the first is stored. It loses that instance, and takes its time from the winner.
func TestOverlappingWritesHaveTimesInVersionOrder(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.skewDates("a", time.Minute)
		overlapping := s.newBlindPut()
		overlapping.delay = 200 * time.Millisecond
		waitForWrite := startCall(func() error { return s.newClientVia(time.Second, "b").writeObject(overlapping) })
		time.Sleep(100 * time.Millisecond)
		first := s.writeVia("a", s.newBlindPut())
		require.NoError(s.t, waitForWrite())
		second := s.readEntry(testKey)
		require.True(s.t, first.Version.IsBelow(second.Version))
		require.Less(s.t, first.ModifiedAt, second.ModifiedAt)
	})
}
