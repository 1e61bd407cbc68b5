package localcluster

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
)

func TestNodesArePinnedToCPUs(t *testing.T) {
	var allowed, actual unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	cluster := startCluster(t, Options{NodeCount: 3, CPUs: []int{cpu}})
	require.NoError(t, unix.SchedGetaffinity(cluster.File.Nodes[2].PID, &actual))
	require.True(t, actual.IsSet(cpu))
	require.Equal(t, 1, actual.Count())
	require.NoError(t, unix.SchedGetaffinity(0, &actual))
	require.Equal(t, allowed, actual, "the parent keeps its CPUs")
}

func TestNodesDieWithAKilledParent(t *testing.T) {
	directory := t.TempDir()
	parent := exec.CommandContext(t.Context(), binaryPath, "dev", "--nodes=3", "--base-port=0", "--dir", directory)
	require.NoError(t, parent.Start())
	var file *clusterfile.File
	require.Eventually(t, func() bool {
		file, _ = clusterfile.Load(filepath.Join(directory, "cluster.json"))
		return file != nil
	}, startTimeout, 10*time.Millisecond)

	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	for _, address := range file.ListAddresses() {
		require.Eventually(t, func() bool {
			listener, err := net.Listen("tcp", address)
			return err == nil && listener.Close() == nil
		}, stopTimeout, 10*time.Millisecond, "%s is still in use", address)
	}
	markDirectory, err := prepareMarkDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(markDirectory))
}

func TestPausedNodeHasNoRunningThread(t *testing.T) {
	cluster := startCluster(t, Options{NodeCount: 3})
	node := cluster.File.Nodes[0]
	for range 200 {
		paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", node.PID))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		require.NoError(t, cluster.PauseNode(node.ID))
		for _, path := range paths {
			if status, err := os.ReadFile(path); err == nil { // A thread may have exited.
				require.Contains(t, string(status), "T (stopped)")
			}
		}
		require.NoError(t, cluster.ResumeNode(node.ID))
	}
}
