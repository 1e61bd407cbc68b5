package server_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/tools/localcluster"
)

func TestFailedDiskWriteStopsTheProcess(t *testing.T) {
	exitReasons := make(chan error, 1)
	cluster := startCluster(t, localcluster.Options{OnExit: func(_ string, reason error) { exitReasons <- reason }})
	node := cluster.File.Nodes[0]
	// Writes beyond this offset fail with EFBIG. The process's own log stays below it.
	const maxFileSize = 256 << 10
	require.NoError(t, unix.Prlimit(node.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: maxFileSize, Max: maxFileSize}, nil))
	for index := range 10 {
		require.NoError(t, cluster.putObject(t.Context(), fmt.Sprint(index), make([]byte, 100<<10)), "the other two nodes are a quorum")
	}
	select {
	case reason := <-exitReasons:
		require.ErrorContains(t, reason, "exit status 1")
	case <-time.After(waitTimeout):
		require.Fail(t, "the node is still running")
	}
	log, err := os.ReadFile(cluster.GetLogPath(node.ID))
	require.NoError(t, err)
	require.Contains(t, string(log), "storage in "+node.DataDirectory+" failed")
}
