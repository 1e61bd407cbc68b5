package seglog

import (
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// unsyncableFile accepts writes, but reports a descriptor on which fdatasync fails.
type unsyncableFile struct{ vfs.File }

func (unsyncableFile) Fd() uintptr { return math.MaxInt32 }

func TestBufferedAndDirectFramesFailWithTheirFdatasync(t *testing.T) {
	for _, bodySize := range []int{100, object.ChunkSize} {
		f := newDiskFixture(t)
		require.NoError(t, f.appendFrame(bodySize))
		f.writer.file = unsyncableFile{f.writer.file}
		require.ErrorIs(t, f.appendFrame(bodySize), syscall.EBADF, "body of %d bytes", bodySize)
	}
}
