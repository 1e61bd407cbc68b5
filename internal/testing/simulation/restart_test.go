package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/wire"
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

// R11: no node has seen a change of a or b since their backups, so only their copied files show the restore.
func TestTwoCopiedDirectoriesBlockBucketUntilConfirmed(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.waitForRegistration()
		written := s.putOn("a", "b", "c")
		s.crashMachines("a", "b")
		s.takeFileBackups("a", "b")("a", "b")
		for range 2 { // The second start has a fresh stamp.
			s.crashMachines("a", "b")
			s.startMachines("a", "b")
			time.Sleep(observationTime)
			s.requireReadRefused()
		}
		status, err := s.newAdminVia("f").GetStatus(s.t.Context(), adminapi.StatusRequest{})
		require.NoError(t, err)
		require.Contains(t, status.Buckets[0].Reason, "a runs on a copy of its data directory")
		require.Equal(t, "reelstore node confirm-disk a", status.Buckets[0].Command)
		require.NoError(t, s.confirmDisk("a"))
		s.healCluster()
		s.requireRead(written)
	})
}

// Two restored disk images look like a power cut if no node has seen their later state, which the fault model does not
// cover. The bucket keeps all that the images and the third source hold.
func TestUnwitnessedRollbackOfTwoImagesKeepsWritesOfThirdSource(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.rejectMessages(matchRequests(wire.MethodExchangeCheckpoints))
		earlier := s.writeOn(s.newPut("earlier"), "a", "b")
		first, second := s.getMachine("a").takeSnapshot(), s.getMachine("b").takeSnapshot()
		later := s.putOn("c", "a")
		s.getMachine("a").restoreDisk(first)
		s.getMachine("b").restoreDisk(second)
		s.getMachine("a").cutPower()
		s.getMachine("b").cutPower()
		s.healCluster()
		s.requireHolder("c", earlier)
		s.requireRead(later)
	})
}
