package promises

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var previousBinary = flag.String("previous-binary", "", "the absolute path of an earlier reelstore executable with a cluster version in common")

// getPreviousBinary defaults to the tested binary, which turns the rolling upgrade into a rolling restart. Package
// test/upgrade covers the releases without a common cluster version.
func getPreviousBinary() string { return cmp.Or(*previousBinary, getTestedBinary()) }

// startLinkedCluster starts the nodes through a symbolic link to binary, which selectBinary replaces.
func startLinkedCluster(t *testing.T, binary string, nodeCount int) *testCluster {
	link := filepath.Join(t.TempDir(), "reelstore")
	require.NoError(t, os.Symlink(binary, link))
	return startClusterOf(t, link, nodeCount)
}

func startPreviousCluster(t *testing.T) *testCluster {
	c := startLinkedCluster(t, getPreviousBinary(), 6)
	c.stores = append(c.stores, c.openPhone())
	return c
}

func (c *testCluster) selectBinary(path string) {
	require.NoError(c.t, os.Symlink(path, c.binary+".next"))
	require.NoError(c.t, os.Rename(c.binary+".next", c.binary))
}

func TestPromisesHoldDuringRollingUpgradeAndRollback(t *testing.T) {
	c := startPreviousCluster(t)
	c.runMixedLoad(newLoad(t), c.createBuckets(), func() {
		for _, binary := range []string{getTestedBinary(), getPreviousBinary()} {
			c.selectBinary(binary)
			for _, node := range c.nodes {
				time.Sleep(time.Duration(*roundCount) * time.Second)
				require.NoError(t, c.StopNode(node.ID))
				require.NoError(t, c.StartNode(node.ID))
				require.NoError(t, c.WaitForReady(t.Context(), node.ID))
			}
		}
	})
	c.requirePromises(listMixedLoadEvents()...)
	c.PrintLogs(func(_ string, arguments ...any) {
		require.NotRegexp(t, `lost: (contradicts|untraced)|restarting with a new`, fmt.Sprint(arguments...))
	}, math.MaxInt32)
}
