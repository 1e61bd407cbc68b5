package storage

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestInterruptedRenewalOfStampIsNoCopy(t *testing.T) {
	remainingCount := -1 // Of the operations on stamp files before one fails.
	filesystem := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.Contains(operation.Path, stampFileName) {
			if remainingCount--; remainingCount == 0 {
				return errorfs.ErrInjected
			}
		}
		return nil
	}))
	store, err := Open(Options{FS: filesystem, Directory: t.TempDir(), NodeID: "a", IsSimulation: true})
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	require.NoError(t, store.RenewStamp())
	for operationCount, isInterrupted := 1, true; isInterrupted; operationCount++ {
		time.Sleep(20 * time.Millisecond) // The next stamp must have another ctime.
		remainingCount = operationCount
		isInterrupted = store.RenewStamp() != nil
		remainingCount = -1
		isCopy, err := store.IsCopy()
		require.NoError(t, err)
		require.False(t, isCopy, "operation %d has failed", operationCount)
	}
}
