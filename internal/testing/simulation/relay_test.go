package simulation

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// relayScenario is a cluster in which some nodes follow the directory through relays.
type relayScenario struct {
	*largeCluster
	follower, relay string
	keyCount        int
}

func runRelayScenario(t *testing.T, script func(*relayScenario)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		s := &relayScenario{largeCluster: newLargeCluster(t, adminClientCount)}
		setCluster(s.cluster)
		s.removeFaults()
		require.NoError(t, waitUntil(time.Second, s.checkRunning))
		s.initializeNodes(t.Context())
		time.Sleep(2 * time.Second)
		var once sync.Once
		first := s.network.holdMessages(matchRequests(wire.MethodRelay), func(m *message) bool {
			once.Do(func() { s.follower, s.relay = m.from, m.to })
			return true
		})
		time.Sleep(time.Second)
		first.releaseMessages()
		require.True(t, first.hasCaptured(), "a node follows a relay")
		script(s)
	})
}

// writeKeys adds access keys whose descriptions have descriptionLength bytes.
func (s *relayScenario) writeKeys(count, descriptionLength int) {
	s.runConcurrently(count, func(_ *adminapi.Client, index int) error {
		key := &directory.AccessKey{ID: fmt.Sprint("key-", s.keyCount+index), Description: strings.Repeat("d", descriptionLength)}
		return s.runCommand(s.names[0], func(ctx context.Context, running *node.Node) error {
			return running.Directory.AccessKeys.Update(ctx, key.ID, func(*directory.AccessKey) (*directory.AccessKey, error) { return key, nil })
		})
	})
	s.keyCount += count
}

func (s *relayScenario) hasAllKeys(running *node.Node) bool {
	return running != nil && len(running.Directory.AccessKeys.List()) == s.keyCount+1 // The initialization has created one.
}

func TestRelayDeliversEntriesBeyondOnePage(t *testing.T) {
	runRelayScenario(t, func(s *relayScenario) {
		direct := s.network.dropMessages(matchRequests(wire.MethodFeed), matchSender(s.follower))
		delayed := s.network.holdMessages(matchRequests(wire.MethodRelay), matchSender(s.follower))
		s.writeKeys(12, 100_000)
		time.Sleep(time.Second)
		delayed.releaseMessages()
		s.waitForAllNodes(time.Second, "has all keys", s.hasAllKeys)
		require.False(s.t, direct.hasCaptured(), "the follower has asked a source")
	})
}

func TestFollowerLeavesRelayThatIsSilentOrCutOffFromSources(t *testing.T) {
	for _, isSilent := range []bool{true, false} {
		runRelayScenario(t, func(s *relayScenario) {
			s.network.dropMessages(matchCrossing(s.relay), func(m *message) bool { return isSilent || m.request.Method != wire.MethodRelay })
			s.writeKeys(1, 0)
			time.Sleep(12 * time.Second)
			require.False(s.t, s.hasAllKeys(s.getMachine(s.relay).getNode()))
			require.True(s.t, s.hasAllKeys(s.getMachine(s.follower).getNode()))
		})
	}
}

// The relay's cursors cover its later pages too, so a follower that adopted them early would skip those entries.
func TestRefreshIsCompleteAfterRelayFailsBetweenPages(t *testing.T) {
	runRelayScenario(t, func(s *relayScenario) {
		firstPage := s.network.holdMessages(matchRequests(wire.MethodRelay), matchSender(s.follower))
		s.writeKeys(12, 100_000)
		refresh := func(ctx context.Context, running *node.Node) error { return running.Directory.Refresh(ctx) }
		for range 20 { // The relay's cursors reach the end on every source.
			require.NoError(s.t, s.runCommand(s.relay, refresh))
		}
		time.Sleep(time.Second)
		var once sync.Once
		s.network.dropMessages(matchRequests(wire.MethodRelay), matchSender(s.follower), func(*message) bool {
			isLater := true
			once.Do(func() { isLater = false })
			return isLater
		})
		firstPage.releaseMessages()
		time.Sleep(100 * time.Millisecond)
		follower := s.getMachine(s.follower).getNode()
		require.Greater(s.t, len(follower.Directory.AccessKeys.List()), 1)
		require.False(s.t, s.hasAllKeys(follower))
		require.NoError(s.t, s.runCommand(s.follower, refresh))
		require.True(s.t, s.hasAllKeys(follower))
	})
}

func TestFollowerCatchesUpAfterRelayOrItselfLosesItsDisk(t *testing.T) {
	runRelayScenario(t, func(s *relayScenario) {
		for _, wiped := range []string{s.relay, s.follower} {
			s.writeKeys(50, 0)
			s.waitForAllNodes(3*time.Second, "has all keys", s.hasAllKeys)
			s.getMachine(wiped).wipeDisk()
			s.writeKeys(1, 0)
			s.getMachine(wiped).startProcess()
			s.waitForAllNodes(stepTimeout, "has all keys", s.hasAllKeys)
		}
	})
}
