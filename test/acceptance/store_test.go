package acceptance

import (
	"log/slog"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
)

func (c *testCluster) getDataDirectory(number int) string {
	return c.GetFile().Nodes[number-1].DataDirectory
}

// openStore opens the store of a stopped node with that node's own mark, so that the node cannot tell afterwards.
func (c *testCluster) openStore(number int, use func(*storage.Store)) {
	options := storage.Options{Directory: c.getDataDirectory(number), NodeID: getNodeID(number)}
	if path := c.GetMarkPath(string(options.NodeID)); path != "" {
		mark, err := storage.OpenFileMark(path)
		require.NoError(c.t, err)
		defer mark.Close()
		options.Mark = mark
	}
	store, err := storage.Open(options)
	require.NoError(c.t, err)
	use(store)
	require.NoError(c.t, store.Close())
}

// hasCursor reports whether a stopped node has read the feed of the source on node peerNumber.
func (c *testCluster) hasCursor(number int, config *routing.Config, peerNumber int) (hasCursor bool) {
	c.openStore(number, func(store *storage.Store) {
		replicas, err := replica.Open(getNodeID(number), store, slog.Default())
		require.NoError(c.t, err)
		hasCursor = replicas.GetReplica(config.PartitionID).GetCursor(config.FindSource(getNodeID(peerNumber)).ID).Sequence > 0
	})
	return hasCursor
}
