package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// runUndoneConfigScenario is runSplitScenario without the final check of the promises, which an undone config violates at once.
func runUndoneConfigScenario(t *testing.T, script func(*scenario)) {
	runUncheckedScenario(t, 10, script)
}

func runUncheckedScenario(t *testing.T, machineCount int, script func(*scenario)) {
	bubble.Run(t, func(t *testing.T) {
		var simulated *cluster
		defer func() { simulated.close() }()
		script(startSizedScenario(t, func(created *cluster) { simulated = created }, machineCount))
	})
}

// writeText writes a tombstone if text is "".
func (s *scenario) writeText(via, key, text string) {
	s.t.Helper()
	entry := dispatch.DescribeInlineBody([]byte(text))
	entry.Key, entry.IsTombstone = key, text == ""
	_, err := s.getMachine(via).getNode().Dispatcher.Write(s.t.Context(), mainBucket, &entry, []byte(text), dispatch.WriteOptions{})
	require.NoError(s.t, err)
}

// R10: all sources return to backups from before a move. They then choose other configs of the same versions.
func TestRemovedSourceOfOtherBranchIsNeitherMergedNorDiscarded(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		s.waitForRegistration()
		s.writeText("a", testKey, "before the backup")
		time.Sleep(observationTime)
		others := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return name == "d" })
		restore := s.takeBackups(others...)
		s.moveSource("c", "d")
		s.writeText("d", testKey, "")
		s.writeText("d", "later", "after the backup")
		time.Sleep(observationTime)
		sourceID := s.getReplica("d").GetSourceID()
		s.crashMachines(s.names...)
		restore()
		s.startMachines(others...)
		s.waitForCondition("the restored branch is ahead", func() bool {
			config, err := s.getMachine("a").getNode().Reconfigurer.RaiseVersion(s.t.Context(), s.partitionID)
			return err == nil && config.Version > 8
		})
		for _, name := range []string{"a", "b", "c"} { // If d returned earlier, its checkpoints would prove the restores, and the bucket would wait.
			s.waitForVoter(name)
		}
		s.startMachines("d")
		s.waitForCondition("d names both branches", func() bool {
			return strings.Contains(s.getReplica("d").GetProgress().WaitReason, "d:active] does not precede")
		})
		time.Sleep(time.Minute)
		_, body, err := s.getMachine("d").getNode().Store.ReadEntry(sourceID, "later", object.Range{})
		require.NoError(t, err)
		require.Equal(t, "after the backup", string(body))
		require.Equal(t, "before the backup", s.readTestKeyText(s.getMachine("a").getNode().Dispatcher))
	})
}
