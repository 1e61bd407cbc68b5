package cli

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClusterSecretReachesIsolatedRebootedNode(t *testing.T) {
	t.Parallel()
	cluster, r := startLocalCluster(t, 3)
	r.requireSuccess("bucket", "create", "clips")
	r.requireSuccess("bucket", "verify", "clips") // Every node has installed the config.
	require.NoError(t, cluster.KillNode("node-2"))
	require.NoError(t, cluster.KillNode("node-3"))
	require.NoError(t, cluster.RebootNode("node-1"))
	require.NoError(t, cluster.StartNode("node-1"))

	r.requireFailure("pass the cluster secret with --secret-file", "node", "confirm-disk", "node-1")
	secretFlag := "--secret-file=" + filepath.Join(filepath.Dir(cluster.FilePath), "cluster.secret")
	require.Contains(t, r.requireSuccess("node", "list", secretFlag), "node-1")
	require.Contains(t, r.requireSuccess("cluster", "refresh", secretFlag), "lists 3 nodes")
	r.requireSuccess("ls", "clips", "--source=node-1", secretFlag)
	r.requireSuccess("node", "confirm-disk", "node-1", secretFlag)
	r.requireFailure("absent.secret", "node", "list", "--secret-file", filepath.Join(t.TempDir(), "absent.secret"))
}
