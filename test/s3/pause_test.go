package s3test

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

// pauseNode returns once every thread of the node has stopped, which SIGSTOP does asynchronously. The node resumes at the
// end of the test at the latest.
func pauseNode(t *testing.T, nodeID string) {
	nodes := cluster.GetFile().Nodes
	index := slices.IndexFunc(nodes, func(node clusterfile.Node) bool { return node.ID == nodeID })
	require.NoError(t, cluster.PauseNode(nodeID))
	t.Cleanup(func() { assert.NoError(t, cluster.ResumeNode(nodeID)) })
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		threads, err := procfs.AllThreads(nodes[index].PID)
		require.NoError(t, err)
		for _, thread := range threads {
			status, err := thread.Stat()
			require.NoError(t, err)
			require.Equal(t, "T", status.State)
		}
	}, time.Minute, time.Millisecond)
}
