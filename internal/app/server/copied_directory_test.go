package server_test

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func TestCopiedClusterWaitsForConfirmationAndChangedOwnerDoesNot(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	ctx := t.Context()
	require.NoError(t, cluster.putObject(ctx, "key", []byte("x")))
	rebootNodes := func(script string) {
		for _, node := range cluster.File.Nodes {
			require.NoError(t, cluster.RebootNode(node.ID))
			output, err := exec.CommandContext(ctx, "sh", "-ec", script, node.DataDirectory).CombinedOutput()
			require.NoError(t, err, "%s", output)
		}
		for _, node := range cluster.File.Nodes {
			require.NoError(t, cluster.StartNode(node.ID))
		}
	}
	requireService := func() {
		for _, node := range cluster.File.Nodes {
			require.NoError(t, cluster.WaitForReady(ctx, node.ID))
		}
		found, err := cluster.dispatcher.Get(ctx, bucketName, "key", dispatch.GetOptions{})
		require.NoError(t, err)
		require.Equal(t, "x", string(found.Body))
	}
	runCommand := func(arguments ...string) (string, error) {
		output, err := exec.CommandContext(ctx, binaryPath, append(arguments, "--cluster", cluster.FilePath,
			"--secret-file", filepath.Join(cluster.Directory, "cluster.secret"))...).CombinedOutput()
		return string(output), err
	}
	rebootNodes(`chown -R "$(id -u)" $0; chmod -R g+rwX $0`)
	requireService()

	rebootNodes(`mv $0 $0.old; cp -a $0.old $0`)
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, _ := runCommand("cluster", "status") // Its exit code reports the health.
		require.Contains(t, output, "node-3 runs on a copy of its data directory")
		require.Regexp(t, `reelstore node confirm-disk node-\d && reelstore node confirm-disk node-\d`, output)
	}, waitTimeout, 100*time.Millisecond)
	for _, node := range cluster.File.Nodes {
		output, err := runCommand("node", "confirm-disk", node.ID)
		require.NoError(t, err, output)
	}
	requireService()
	rebootNodes("true")
	requireService()
}
