package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// R11: a restarted source votes only after a sync from a majority of voters or from a recovery quorum, or after confirm-disk.
func TestRestartedSourcesRecoverOrWait(t *testing.T) {
	for name, test := range map[string]struct {
		stopped, restarted []string
		isWaiting          bool
	}{
		"from two voters":                      {[]string{"f", "g"}, []string{"a"}, false},
		"from a recovery quorum":               {nil, []string{"a", "b", "c"}, false},
		"beside a stopped source":              {[]string{"c"}, []string{"a"}, true},
		"two beside a stopped source":          {[]string{"c"}, []string{"a", "b"}, true},
		"all without the system bucket":        {[]string{"f", "g"}, []string{"a", "b", "c"}, true},
		"two without a source and a directory": {[]string{"c", "f", "g"}, []string{"a", "b"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				written := s.putOn("a", "b")
				s.crashMachines(slices.Concat(test.stopped, test.restarted)...)
				s.startMachines(test.restarted...)
				time.Sleep(observationTime)
				if test.isWaiting {
					require.False(t, s.getReplica("a").IsVoter())
					s.requireReadRefused("a")
					for _, name := range test.restarted {
						require.NoError(t, s.confirmDisk(name))
					}
				}
				for _, name := range test.restarted {
					s.waitForVoter(name)
				}
				s.requireRead(written, "a")
			})
		})
	}
}

// The disk and the mark of a return to the state before an acknowledged write that only a and b hold.
func TestRestartWithRestoredMarkServesNoStaleRead(t *testing.T) {
	runScenario(t, func(s *scenario) {
		acknowledged := s.restoreWithMark("c", "d", "e", "f", "g", "h")
		s.startMachines("a")
		time.Sleep(observationTime)
		require.False(t, s.getReplica("a").IsVoter())
		s.requireReadRefused("a", "c")
		s.healCluster()
		s.requireRead(acknowledged)
	})
}
