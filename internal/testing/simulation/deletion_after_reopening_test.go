package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestDeletionOfReopenedSplitBucketIgnoresEarlierSeal(t *testing.T) {
	for name, isChildReopened := range map[string]bool{"sealed child": false, "stale directory": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.completeSplit("m", "def")
				require.NoError(s.t, s.propagateState(s.changeRootStatus(routing.StatusSealed)))
				deleting := s.getMachine("a").getNode()
				require.NoError(s.t, deleting.Directory.Refresh(s.t.Context()))
				s.blockDirectoryFeed("a")
				if reopened := s.changeRootStatus(routing.StatusOpen); isChildReopened {
					require.NoError(s.t, s.propagateState(reopened))
				}
				require.NoError(s.t, deleting.Admin.DeleteBucket(s.t.Context(), mainBucket))
				require.Equal(s.t, routing.StatusDeleted, deleting.Directory.GetConfig(s.partitionID).Status)
			})
		})
	}
}
