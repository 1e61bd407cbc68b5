package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// putUnrecordedVersion leaves its write out of the history, which would count one that a forced recovery gives up as lost.
func (s *scenario) putUnrecordedVersion(coordinator string) object.Version {
	body := []byte("body")
	entry := dispatch.DescribeInlineBody(body)
	entry.Key = testKey
	result, err := s.newClientVia(time.Second, coordinator).dispatcher.Write(s.t.Context(), mainBucket, &entry, body, dispatch.WriteOptions{})
	require.NoError(s.t, err)
	time.Sleep(commitTime)
	return result.Version
}

func (s *scenario) listUnrecordedVersions() (ids []object.Version) {
	for item, err := range s.newClientVia(time.Second, "c").dispatcher.IterateVersions(s.t.Context(), mainBucket, dispatch.ListOptions{Prefix: testKey}) {
		require.NoError(s.t, err)
		ids = append(ids, item.VersionState.ID)
	}
	return ids
}

func (s *scenario) recoverFromLastSource() {
	s.loseTwoDisks(false)
	s.network.removeFaults()
	require.NoError(s.t, s.forceRecovery("c", "d", "e"))
	s.healCluster()
}

// c misses the second version and the row of the first, gets the third head, and pulls nothing.
func TestForcedRecoveryKeepsVersionOfSurvivorsReplacedHead(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first := s.putUnrecordedVersion("a")
		s.healCluster()
		s.network.rejectMessages(matchSender("c"), matchBucket(s.partitionID), func(m *message) bool { return m.response == nil })
		outage := s.network.rejectMessages(matchReceiver("c"), matchBucket(s.partitionID))
		s.putUnrecordedVersion("a")
		outage.releaseMessages()
		third := s.putUnrecordedVersion("a")
		head, err := s.getReplica("a").GetEntry(s.getConfig().Version, testKey)
		require.NoError(s.t, err)
		require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, replica.Item{Entry: &head.Entry, Body: []byte("body")}))
		s.recoverFromLastSource()
		require.Subset(s.t, s.listUnrecordedVersions(), []object.Version{third, first})
	})
}

// c gets the row of a version, as from the feed, but not the head that admits it.
func TestVersionThatForcedRecoveryHasLostStaysLost(t *testing.T) {
	for name, keptCount := range map[string]int{"new key": 0, "existing key": 1} {
		t.Run(name, func(t *testing.T) {
			runVersionScenario(t, func(s *scenario) {
				var expected []object.Version
				for range keptCount {
					expected = append(expected, s.putUnrecordedVersion("a"))
				}
				s.healCluster()
				s.isolateMachines("c")
				lost := s.putUnrecordedVersion("a")
				s.putUnrecordedVersion("a")
				row, err := s.getReplica("a").GetEntry(s.getConfig().Version, object.FormatArchiveKey(testKey, lost))
				require.NoError(s.t, err)
				require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, replica.Item{Entry: &row.Entry, Body: []byte("body")}))
				s.recoverFromLastSource()
				require.Equal(s.t, expected, s.listUnrecordedVersions())
				for range 2 {
					expected = append([]object.Version{s.putUnrecordedVersion("c")}, expected...)
				}
				require.Equal(s.t, expected, s.listUnrecordedVersions())
			})
		})
	}
}
