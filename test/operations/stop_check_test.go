package operations

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSafeToStopWaitsForTheRecoveryOfARestartedNode(t *testing.T) {
	c := startCluster(t, 3)
	c.createBuckets(20, 5)
	requireExit := func(expectedCode int, expectedOutput string, arguments ...string) {
		t.Helper()
		command := exec.CommandContext(c.ctx, binaryPath, append([]string{"node", "safe-to-stop", "--cluster", c.FilePath}, arguments...)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), expectedOutput)
	}
	requireExit(0, "safe to stop node-1", "node-1", "--wait=1m")
	requireExit(1, `node "node-9" is not in the cluster`, "node-9", "--wait=1m")
	requireExit(2, "because of 21 partitions", "node-1", "node-2")
	require.NoError(t, c.StopNode("node-1"))
	requireExit(2, "_system would have no quorum: node-1 is down; node-2 would stop", "node-2")
	requireExit(2, `"safe": false`, "node-2", "--wait=100ms", "--json")
	require.NoError(t, c.StartNode("node-1"))
	requireExit(0, "safe to stop node-2", "node-2", "--wait=1m")
	require.NoError(t, c.StopNode("node-2"))
	c.requireContent(20, 5) // Without node-2, a source of node-1 can no longer recover.
}
