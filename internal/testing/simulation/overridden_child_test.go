package simulation

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

var overriddenSourceNames = []string{"d", "i", "j"}

// overrideStoppedChild splits the bucket and writes "child" to testKey. While the child's sources are down, it forces the system
// bucket and the bucket from backups that precede the split. It returns the child's config, and leaves its sources down.
func (s *scenario) overrideStoppedChild() *routing.Config {
	s.waitForRegistration()
	otherNames := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return slices.Contains(overriddenSourceNames, name) })
	restore := s.takeFileBackups(otherNames...)
	s.completeSplit(splitPoint, strings.Join(overriddenSourceNames, ""))
	s.writeText("i", testKey, "child")
	time.Sleep(observationTime) // The third source stores the write.
	child := s.getOwner(testKey)
	s.crashMachines(s.names...)
	restore(otherNames...)
	for _, name := range []string{"a", "b", "f", "g"} {
		s.getMachine(name).wipeDisk()
	}
	s.startMachines(otherNames...)
	s.forceSystemRecovery()
	s.waitForCheck(func() error { return s.forceRecovery("c", "a", "b") })
	s.waitForVoter("a")
	s.waitForVoter("b")
	return child
}

// newDispatcherWithConfig returns the dispatcher of a client that has cached only config.
func (s *scenario) newDispatcherWithConfig(config *routing.Config) *dispatch.Dispatcher {
	dispatcher := s.newClientVia(dispatch.DefaultTimeout).dispatcher
	dispatcher.AdvanceConfig(config)
	return dispatcher
}

// writeWithConfig writes text to testKey from a client that has cached only config.
func (s *scenario) writeWithConfig(config *routing.Config, text string) error {
	entry := dispatch.DescribeInlineBody([]byte(text))
	entry.Key = testKey
	_, err := s.newDispatcherWithConfig(config).Write(s.t.Context(), mainBucket, &entry, []byte(text), dispatch.WriteOptions{})
	return err
}

func (s *scenario) readTestKeyText(dispatcher *dispatch.Dispatcher) string {
	s.t.Helper()
	found, err := dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
	require.NoError(s.t, err)
	return string(found.Body)
}

// requireChildRedirects requires that clients with the config child read and write the root, and that the child's row stays "child".
func (s *scenario) requireChildRedirects(child *routing.Config) {
	for _, source := range child.Sources {
		s.waitForCondition("each source of the child votes and knows the overriding config", func() bool {
			name := string(source.NodeID)
			return s.getPartitionReplica(name, child.PartitionID).IsVoter() && s.getMachine(name).getNode().Directory.FindNearestPartition(s.partitionID, testKey).IsRoot()
		})
	}
	s.writeText("c", testKey, "root")
	require.Equal(s.t, "root", s.readTestKeyText(s.newDispatcherWithConfig(child)))
	require.NoError(s.t, s.writeWithConfig(child, "redirected"))
	require.Equal(s.t, "redirected", s.readTestKeyText(s.getMachine("c").getNode().Dispatcher))
	for _, source := range child.Sources {
		_, body, err := s.getMachine(string(source.NodeID)).getNode().Store.ReadEntry(source.ID, testKey, object.Range{})
		require.NoError(s.t, err)
		require.Equal(s.t, "child", string(body), "node %s", source.NodeID)
	}
}

func TestOverriddenChildRedirectsClients(t *testing.T) {
	runUndoneConfigScenario(t, func(s *scenario) {
		child := s.overrideStoppedChild()
		s.startMachines(overriddenSourceNames...)
		s.requireChildRedirects(child)
	})
}

func TestOverriddenChildWithoutDirectoryLosesNoWrite(t *testing.T) {
	var isWriteLost bool
	runUndoneConfigScenario(t, func(s *scenario) {
		child := s.overrideStoppedChild()
		s.writeText("c", testKey, "root")
		s.isolateMachines(overriddenSourceNames...)
		s.startMachines(overriddenSourceNames...)
		time.Sleep(observationTime)
		err := s.writeWithConfig(child, "isolated")
		s.removeFaults()
		time.Sleep(observationTime)
		isWriteLost = err == nil && s.readTestKeyText(s.getMachine("c").getNode().Dispatcher) != "isolated"
	})
	require.False(t, isWriteLost)
}
