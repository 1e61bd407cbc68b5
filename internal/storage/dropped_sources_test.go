package storage

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The allocated bytes measure the work independently of the machine's load.
func TestSweepOfManyDroppedSourcesIsLinear(t *testing.T) {
	const sourceCount, maxBytesPerSource = 3000, 64 << 10
	f := newFixture(t, func(f *fixture) { f.options.IsSimulation = false })
	require.NoError(t, f.maintenanceSlot.Acquire(t.Context(), 1))
	defer f.maintenanceSlot.Release(1)
	body := []byte("body")
	f.runUpdate(func(transaction *Transaction) error {
		for source := routing.SourceID(1); source <= sourceCount; source++ {
			if _, err := transaction.PutEntry(source, buildEntry("key", 1, body), body); err != nil {
				return err
			}
			transaction.DropSource(source)
		}
		return nil
	})
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, f.sweepDroppedKeyspaces(t.Context()))
	runtime.ReadMemStats(&after)
	require.Less(t, (after.TotalAlloc-before.TotalAlloc)/sourceCount, uint64(maxBytesPerSource))
	for _, table := range []byte{tableDropped, tableKeyspace} {
		require.NoError(t, f.scanPrefix([]byte{table}, func(key, _ []byte) error {
			t.Errorf("row %x remains after the sweep", key)
			return errStopScan
		}))
	}
}
