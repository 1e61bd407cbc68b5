package server

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The collector's parameters are process-wide, so the test runs in a child process.
func TestMemoryLimitStaysAboveLiveHeap(t *testing.T) {
	const childVariable = "REELSTORE_TEST_COLLECTOR"
	if os.Getenv(childVariable) == "" {
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1", "GOMEMLIMIT=", "GOGC=")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	ConfigureGarbageCollector(&Config{CacheSize: 1 << 20})
	usualLimit := debug.SetMemoryLimit(-1)
	require.LessOrEqual(t, usualLimit, int64(1<<20+memoryHeadroom))
	collectAndGetLimit := func() int64 {
		runtime.GC()
		return debug.SetMemoryLimit(-1)
	}
	pointers := make([]*byte, usualLimit/8)
	require.Eventually(t, func() bool { return collectAndGetLimit() > usualLimit*110/100 }, 30*time.Second, time.Millisecond)
	runtime.KeepAlive(pointers)
	require.Eventually(t, func() bool { return collectAndGetLimit() == usualLimit }, 30*time.Second, time.Millisecond)
}
