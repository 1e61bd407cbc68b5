package storage

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestRelocationNeverUndoesAChangeAfterItsLookup(t *testing.T) {
	putNewer := func(isTombstone bool) func(*Transaction) error {
		return func(transaction *Transaction) error {
			entry := buildEntry("key", 2, nil)
			entry.IsTombstone = isTombstone
			_, err := transaction.PutEntry(testSource, entry, nil)
			return err
		}
	}
	for name, testCase := range map[string]struct {
		change            func(*Transaction) error
		expectedTimestamp uint64
	}{
		"overwrite": {putNewer(false), 2},
		"delete":    {putNewer(true), 2},
		"remove":    {func(transaction *Transaction) error { return transaction.RemoveEntry(testSource, "key") }, 0},
		"drop":      {func(transaction *Transaction) error { transaction.DropSource(testSource); return nil }, 0},
	} {
		for _, isPublished := range []bool{true, false} {
			bubble.Run(t, func(t *testing.T) {
				var isBlocked atomic.Bool
				unblocked := make(chan struct{})
				f := newFixture(t, interceptWrites(func(errorfs.Op) error {
					if isBlocked.Load() {
						<-unblocked
					}
					return nil
				}))
				f.putObject("key", 1, []byte("old"))
				row, moving := new(operation), &relocator{store: f.Store, ctx: t.Context()}
				_, err := f.getDurableEntry(testSource, "key", row)
				require.NoError(t, err)
				require.NoError(t, moving.addIfCurrent(row))
				require.Len(t, moving.batch, 1)

				isBlocked.Store(!isPublished)
				var updates sync.WaitGroup
				var changeErr, relocationErr error
				updates.Go(func() { changeErr = f.Update(testCase.change) })
				synctest.Wait()
				updates.Go(func() { relocationErr = moving.commitBatch() })
				synctest.Wait()
				close(unblocked)
				updates.Wait()
				require.NoError(t, changeErr)
				require.NoError(t, relocationErr)
				f.rebuildIndex()
				stored, err := f.GetEntry(testSource, "key")
				require.NoError(t, err)
				require.Equal(t, testCase.expectedTimestamp, stored.Version.Timestamp, "%s, isPublished %t", name, isPublished)
			})
		}
	}
}
