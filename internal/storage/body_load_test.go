package storage

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestReadsThatWaitForTheDiskHoldFewBodies(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		var isDiskSlow atomic.Bool
		var readCount atomic.Int64
		diskResumed := make(chan struct{})
		f := newFixture(t, func(f *fixture) {
			f.wrapFS = func(fs vfs.FS) vfs.FS {
				return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".log") && isDiskSlow.Load() {
						readCount.Add(1)
						<-diskResumed
					}
					return nil
				}))
			}
		})
		f.putObject("large", 1, make([]byte, object.MaxInlineSize))
		f.closeStore()
		f.openStore() // Its cache is empty.
		isDiskSlow.Store(true)
		var readers sync.WaitGroup
		for range 200 {
			readers.Go(func() {
				_, body, err := f.ReadEntry(testSource, "large", object.Range{})
				assert.NoError(t, err)
				assert.Len(t, body, object.MaxInlineSize)
			})
		}
		synctest.Wait()
		assert.EqualValues(t, 16<<20/object.MaxInlineSize, readCount.Load())
		close(diskResumed)
		readers.Wait()
	})
}
