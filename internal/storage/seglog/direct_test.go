package seglog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"unsafe"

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
	body := make([]byte, bodySize)
	_, _ = rand.NewChaCha8([32]byte{byte(len(f.frames))}).Read(body)
	return f.appendParts(Header{Position: f.position, BodyLength: uint32(bodySize)}, [][]byte{body})
}

func (f *diskFixture) appendParts(header Header, parts [][]byte) error {
	body, metadata := slices.Concat(parts...), []byte("metadata")
	header.MetadataLength = uint32(len(metadata))
	f.frames, f.bodies, f.position = append(f.frames, Frame{Header: header, Metadata: metadata}), append(f.bodies, body), header.GetNextPosition()
	return f.writer.Append(&header, parts, metadata)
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

func (f failingFile) WriteVectorsAt([][]byte, int64) (int64, error) { return 0, f.err }
func (failingFile) Close() error                                    { return nil }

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

// recordingFile records the first byte of each vector that reaches the disk.
type recordingFile struct {
	vectorWriter
	starts map[*byte]bool
}

func (f recordingFile) WriteVectorsAt(vectors [][]byte, offset int64) (int64, error) {
	for _, vector := range vectors {
		f.starts[unsafe.SliceData(vector)] = true
	}
	return f.vectorWriter.WriteVectorsAt(vectors, offset)
}

func TestAlignedBodiesAreWrittenWithoutCopy(t *testing.T) {
	f := newDiskFixture(t)
	if !f.writer.prepareDirectWrite(1) || directAlignment != minDirectAlignment {
		t.Skip("the filesystem has no direct writes with an alignment of 4 KiB")
	}
	file := recordingFile{f.writer.direct.file, map[*byte]bool{}}
	f.writer.direct.file = file
	random := rand.NewChaCha8([32]byte{})
	for range 2 { // The second frame starts within a block.
		header := Header{Position: f.position}
		var parts, alignedBodies [][]byte
		for _, body := range []struct{ size, memoryOffset int }{{object.ChunkSize, 0}, {object.ChunkSize, 0}, {400_001, 0}, {100, 0},
			{stagingSize + 5, 1}, {object.ChunkSize, 0}} {
			data := allocateAligned(body.memoryOffset + body.size)[body.memoryOffset:]
			_, _ = random.Read(data)
			padding := GetPadding(header.GetBodyEnd(), body.size)
			parts, header.BodyLength = append(parts, padding, data), header.BodyLength+uint32(len(padding)+body.size)
			if body.memoryOffset == 0 && body.size > object.MaxInlineSize {
				alignedBodies = append(alignedBodies, data)
			}
		}
		require.NoError(t, f.appendParts(header, parts))
		f.verifyFrames(t)
		for index, body := range alignedBodies {
			require.True(t, file.starts[&body[0]], "aligned body %d was copied", index)
		}
	}
}
