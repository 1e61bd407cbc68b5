package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestCompactionOfCorruptTableIsNotRetried(t *testing.T) {
	f := newFixture(t)
	flushTable := func() error {
		require.NoError(t, f.index.Set([]byte("\xfe"), make([]byte, 100), pebble.NoSync))
		return f.flushIndex()
	}
	require.NoError(t, flushTable())
	names, err := f.fs.List(f.getPath(indexDirectoryName))
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			f.flipFileBit(f.fs.PathJoin(f.getPath(indexDirectoryName), name), 50)
		}
	}
	for range 8 {
		if flushTable() != nil {
			break
		}
	}
	require.Eventually(t, func() bool { return f.getFailure() != nil }, 30*time.Second, time.Millisecond)
	time.Sleep(50 * time.Millisecond)
	require.LessOrEqual(t, f.index.Metrics().Compact.FailedCount, int64(1))
}
