package operations

import (
	"context"
	"errors"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSafeToStopWaitsForTheRecoveryOfARestartedNode(t *testing.T) {
	c := startCluster(t, 5) // With three, node-3 would outlive its heartbeat partners and restart too (R18).
	c.createBuckets(20, 5, "node-1", "node-2", "node-3")
	requireExit := func(expectedCode int, expectedOutput string, arguments ...string) string {
		t.Helper()
		command := exec.CommandContext(c.ctx, binaryPath, append([]string{"node", "safe-to-stop", "--cluster", c.FilePath}, arguments...)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedCode, command.ProcessState.ExitCode(), "%s", output)
		require.Contains(t, string(output), expectedOutput)
		return string(output)
	}
	requireExit(0, "safe to stop node-1", "node-1", "--wait=1m")
	requireExit(1, `node "node-9" is not in the cluster`, "node-9", "--wait=1m")
	requireExit(2, "because of 20 partitions", "node-1", "node-2")
	require.NoError(t, c.StopNode("node-1"))
	requireExit(2, "would have no quorum: node-1 is down; node-2 would stop", "node-2")
	requireExit(2, "bucket _system would have no quorum", "node-4", "node-5")
	requireExit(2, `"safe": false`, "node-2", "--wait=100ms", "--json")
	require.NoError(t, c.StartNode("node-1"))
	requireExit(0, "safe to stop node-2", "node-2", "--wait=1m")
	require.NoError(t, c.StopNode("node-2"))
	c.requireContent(20, 5) // Without node-2, a source of node-1 can no longer recover.

	// Two of three sources answer, but only one votes.
	require.NoError(t, c.StopNode("node-1"))
	require.NoError(t, c.StartNode("node-1"))
	c.waitForSuccess(func(context.Context) error { // The first polls may find node-1 down, or the config of _system changing.
		if output := requireExit(2, "not safe to stop node-2", "node-2"); !strings.Contains(output, "node-1 has restarted") {
			return errors.New(output)
		}
		return nil
	})
	require.NoError(t, c.StartNode("node-2"))
	requireExit(0, "safe to stop node-3", "node-3", "--wait=1m")
}
