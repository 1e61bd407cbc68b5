package simulation

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A split at splitPoint leaves lowerKey in the parent, and moves testKey to the child.
const (
	splitPoint = "k"
	lowerKey   = "a"
)

// runSplitScenario is runScenario with the further spare machines i, j, k and l.
func runSplitScenario(t *testing.T, script func(*scenario)) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) { script(startSizedScenario(t, setCluster, 12)) })
}

// beginSplit starts a split of the partition that holds point, to the machines in childNames, and returns the child's ID.
func (s *scenario) beginSplit(point, childNames string) routing.PartitionID {
	s.t.Helper()
	config, err := s.startSplit("e", s.getOwner(point).PartitionID, point, strings.Split(childNames, ""))
	require.NoError(s.t, err)
	return config.Split.ChildID
}

// completeSplit is beginSplit, and waits until the split has settled.
func (s *scenario) completeSplit(point, childNames string) routing.PartitionID {
	s.t.Helper()
	parentID, childID := s.getOwner(point).PartitionID, s.beginSplit(point, childNames)
	s.waitForCondition("the split has settled", func() bool {
		return s.getOwner(point).PartitionID == childID && !s.monitor.getNewestByID(parentID).HasChild(childID)
	})
	return childID
}

// getOwner returns the newest config of the main bucket that covers key.
func (s *scenario) getOwner(key string) *routing.Config {
	s.observeMachines()
	return s.monitor.findOwner(s.partitionID, key)
}

// waitForSplitStep waits until the root of the main bucket is at step.
func (s *scenario) waitForSplitStep(step routing.SplitStep) {
	s.t.Helper()
	s.waitForCondition("the split is "+step.String(), func() bool { return s.getConfig().GetSplitStep() == step })
}

// matchSplitProposal selects the accept messages of the configs whose split is at step.
func matchSplitProposal(step routing.SplitStep) filter {
	return matchProposal(func(config *routing.Config) bool { return config.Split != nil && config.Split.Step == step })
}

func TestSplitMovesUpperKeysToChild(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		chunked := s.newPut(testKey)
		chunked.isChunked = true
		s.writeOn(s.newPut(lowerKey), "a", "b")
		expected, staleClient := s.writeOn(chunked, "b", "c"), s.newClientVia(dispatch.DefaultTimeout)
		staleClient.dispatcher.AdvanceConfig(s.getConfig())
		s.completeSplit(splitPoint, "dei")
		require.Equal(t, "dei", formatSources(s.getOwner(testKey)))
		s.requireRead(expected)
		require.NoError(t, staleClient.checkServes(mainBucket, []string{testKey, lowerKey}))
		s.healCluster()
		require.EqualValues(t, 1, s.getReplica("a").GetSummary().ObjectCount)
	})
}

func TestAbortedSplitLeavesNoChildData(t *testing.T) {
	for _, blockedStep := range []routing.SplitStep{routing.SplitJoint, routing.SplitCommitted} {
		t.Run("before "+blockedStep.String(), func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				expected, block := s.putOn("a", "b"), s.network.rejectMessages(matchSplitProposal(blockedStep))
				childID := s.beginSplit(splitPoint, "dei")
				s.waitForCapture(block)
				require.True(t, s.getMachine("i").hasData(childID))
				_, err := s.abortSplit("f", s.partitionID)
				require.NoError(t, err)
				s.healCluster()
				require.False(t, s.getMachine("i").hasData(childID))
				s.requireRead(expected)
			})
		})
	}
}
