package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/directory"
)

func TestNodeWithRemovedIDIsNotReady(t *testing.T) {
	runScenario(t, func(s *scenario) {
		host := s.getMachine("e")
		s.waitForCheck(host.getNode().CheckReadiness)
		require.NoError(s.t, s.runCommand("e", func(ctx context.Context, running *node.Node) error {
			return running.Directory.Nodes.Update(ctx, "e", func(record *directory.NodeRecord) (*directory.NodeRecord, error) {
				record.IsRemoved = true
				return record, nil
			})
		}))
		require.ErrorContains(s.t, host.getNode().CheckReadiness(), "node e was removed")
		host.wipeDisk()
		s.startMachines("e")
		time.Sleep(observationTime)
		require.ErrorContains(s.t, host.getNode().CheckReadiness(), "node e was removed")
		require.ErrorContains(s.t, host.getNode().CheckService(), "node e was removed")
	})
}
