package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// R13: the name is chosen, only f stores it and installs the first config, and then f loses its disk.
func TestCreationThatOneSourceStoredIsFinished(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.blockDirectoryFeed("a", "b", "c", "d", "e", "g", "h")
		s.network.rejectMessages(matchRequests(wire.MethodReplicate), func(m *message) bool {
			return m.decodeRequest().(*wire.ReplicateRequest).Entry.Key == "name/"+secondBucket && (m.from != "e" || m.to != "f")
		})
		s.network.rejectMessages(matchRequests(wire.MethodInstancePaxos), matchSender(systemNames...))
		_, err := s.createBucket("e", secondBucket, []string{"a", "b", "f"})
		require.Error(s.t, err)
		var created *routing.Config
		s.waitForCondition("f has installed the first config", func() bool {
			s.observeMachines()
			created = s.monitor.getNewestConfig(secondBucket)
			return created != nil
		})
		s.getMachine("f").wipeDisk()
		s.healCluster()
		s.waitForEveryDirectory("the name is stored", func(copied *directory.Directory) bool { return copied.GetConfigByName(secondBucket) != nil })
	})
}
