package monitor

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

func TestAdvisoryCarriesOnlyTheDisksThatDifferFromTheMedian(t *testing.T) {
	view := View{"unpolled": {}}
	for nodeID, freeBytes := range map[routing.NodeID]int64{"a": 1000, "b": 1000, "c": 1040, "small": 100, "large": 8000, "full": 0} {
		view[nodeID] = &NodeView{Report: NodeReport{NodeID: nodeID, DiskFreeBytes: freeBytes, IsNearlyFull: freeBytes == 0}}
	}
	advisory, follower := createAdvisory(view), NewLeadership(routing.Destination{NodeID: "b"})
	assert.Len(t, advisory.Disks, 3)
	follower.ObserveRequest(&ReportRequest{LeaderID: "a", Advisory: advisory})
	for nodeID, expected := range map[routing.NodeID]int64{"c": 850, "unpolled": 850, "small": 85, "large": 6800, "full": -1} {
		assert.Equal(t, expected, follower.EstimateSpareBytes(nodeID), nodeID)
	}

	view["large"].Report.DiskFreeBytes = 7900
	assert.Equal(t, advisory.Digest, createAdvisory(view).Digest)
	view["large"].Report.DiskFreeBytes = 4000
	assert.NotEqual(t, advisory.Digest, createAdvisory(view).Digest)
}
