package seglog

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
)

// diskFixture is a log on the operating system's filesystem, which direct writes require.
type diskFixture struct {
	log      *Log
	writer   *Writer
	position Position
	frames   []Frame
	bodies   [][]byte
}

func newDiskFixture(t *testing.T) *diskFixture {
	f := &diskFixture{log: New(vfs.Default, t.TempDir(), testSalt), position: NewPosition(1, 0)}
	var err error
	f.writer, err = f.log.NewWriter(f.position, 64<<20)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, f.writer.Close())
		f.log.Close()
	})
	return f
}

func (f *diskFixture) appendFrame(bodySize int) error {
	body, metadata := make([]byte, bodySize), []byte("metadata")
	_, _ = rand.NewChaCha8([32]byte{byte(len(f.frames))}).Read(body)
	header := Header{Position: f.position, BodyLength: uint32(bodySize), MetadataLength: uint32(len(metadata))}
	f.frames, f.bodies, f.position = append(f.frames, Frame{Header: header, Metadata: metadata}), append(f.bodies, body), header.GetNextPosition()
	return f.writer.Append(&header, [][]byte{body}, metadata)
}

func (f *diskFixture) verifyFrames(t *testing.T) {
	for index, expected := range f.bodies {
		actual := make([]byte, len(expected))
		require.NoError(t, f.log.ReadAt(actual, f.frames[index].Position+HeaderSize))
		require.True(t, bytes.Equal(expected, actual), "body of frame %d", index)
	}
	require.Equal(t, f.frames, readFrames(t, f.log))
}

// Each verification also caches the pre-written zeros that the next direct write replaces.
func TestDirectAndBufferedFramesInterleave(t *testing.T) {
	f := newDiskFixture(t)
	const frameOverhead = HeaderSize + len("metadata")
	for _, size := range []int{object.ChunkSize - frameOverhead, object.ChunkSize, 100, object.MaxInlineSize + 1, 2*stagingSize + 1, 1, stagingSize} {
		require.NoError(t, f.appendFrame(size))
		f.verifyFrames(t)
	}
}

type failingFile struct{ err error }

func (f failingFile) WriteAt([]byte, int64) (int, error) { return 0, f.err }
func (failingFile) Close() error                         { return nil }

func TestRejectedAlignmentFallsBackToPageCache(t *testing.T) {
	f := newDiskFixture(t)
	f.writer.direct.file = failingFile{syscall.EINVAL}
	require.NoError(t, f.appendFrame(stagingSize+1))
	require.NoError(t, f.appendFrame(object.ChunkSize))
	f.verifyFrames(t)
}

func TestDirectWriteErrorFailsAppend(t *testing.T) {
	f := newDiskFixture(t)
	f.writer.direct.file = failingFile{syscall.EIO}
	require.ErrorIs(t, f.appendFrame(object.ChunkSize), syscall.EIO)
}
