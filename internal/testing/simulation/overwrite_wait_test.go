package simulation

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
)

// The first write after the token may be an earlier, abandoned one, so only a second overwrites the delayed put.
func TestDelayedPutSucceedsOnlyOnceOverwritten(t *testing.T) {
	errDelayed := errors.New("the put might undo a later write")
	for name, test := range map[string]struct {
		laterCount int
		expected   error
	}{"one later put": {1, errDelayed}, "two later puts": {2, nil}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				last, writer, checked := s.putOn("a", "b", "c"), s.newClientVia(10*time.Second), make(chan struct{})
				wait := startCall(func() error {
					_, err := writer.dispatcher.Write(s.t.Context(), mainBucket, &object.Entry{Key: testKey}, nil, dispatch.WriteOptions{
						BeforeOverwrite: func(object.Version, time.Time) error { close(checked); return errDelayed },
						IsCausedByRace:  func(err error) bool { return errors.Is(err, errDelayed) },
					})
					return err
				})
				<-checked
				for range test.laterCount {
					last = s.putOn("a", "b", "c")
				}
				require.ErrorIs(s.t, wait(), test.expected)
				s.requireRead(last)
			})
		})
	}
}
