package seglog

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testSalt = 42

// appendFrames writes one frame for each body size, and returns the frames.
func appendFrames(t testing.TB, log *Log, position Position, bodySizes ...int) (frames []Frame) {
	writer, err := log.NewWriter(position, 1024)
	require.NoError(t, err)
	for index, size := range bodySizes {
		metadata := fmt.Appendf(nil, "metadata %d", index)
		header := Header{Position: position, BodyLength: uint32(size), MetadataLength: uint32(len(metadata)), Sequence: uint64(index)}
		require.NoError(t, writer.Append(&header, [][]byte{bytes.Repeat([]byte{byte(index + 1)}, size)}, metadata))
		frames, position = append(frames, Frame{Header: header, Metadata: metadata}), header.GetNextPosition()
	}
	require.NoError(t, writer.Close())
	return frames
}

func readFrames(t testing.TB, log *Log) (frames []Frame) {
	for frame, err := range log.IterateFrames(NewPosition(1, 0)) {
		require.NoError(t, err)
		frame.metadataChecksum = 0
		frames = append(frames, frame)
	}
	return frames
}

func overwriteBytes(t testing.TB, log *Log, offset int64, data []byte) {
	file, err := log.fs.OpenReadWrite(log.GetPath(1), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(data, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestFramesRoundTrip(t *testing.T) {
	log := New(vfs.NewMem(), "", testSalt)
	frames := appendFrames(t, log, NewPosition(1, 0), 0, 10, 128<<10, 10)
	require.Equal(t, frames, readFrames(t, log))
	body := make([]byte, 128<<10)
	require.NoError(t, log.ReadAt(body, frames[2].Position+HeaderSize))
	require.Equal(t, bytes.Repeat([]byte{3}, 128<<10), body)
	require.Empty(t, readFrames(t, New(log.fs, "", testSalt+1)))
}

func TestHeaderIsFoundAcrossSearchWindows(t *testing.T) {
	for size := searchWindowSize - 3*HeaderSize; size < searchWindowSize; size++ {
		log := New(vfs.NewMem(), "", testSalt)
		frames := appendFrames(t, log, NewPosition(1, 0), size, 1)
		overwriteBytes(t, log, 9, []byte("rot"))
		require.Equal(t, frames[1:], readFrames(t, log))
	}
}

func TestNewWriterErasesTheTail(t *testing.T) {
	log := New(vfs.NewMem(), "", testSalt)
	frames := appendFrames(t, log, NewPosition(1, 0), 5, 5, 5)
	appendFrames(t, log, frames[1].Position)
	require.Equal(t, frames[:1], readFrames(t, log))
}

func TestOpenFilesAreBounded(t *testing.T) {
	log := New(vfs.NewMem(), "", testSalt)
	const maxOpenFiles = 40
	log.MaxOpenFiles = maxOpenFiles
	for segment := SegmentID(1); segment < 2*maxOpenFiles; segment++ {
		appendFrames(t, log, NewPosition(segment, 0), 1)
		require.NoError(t, log.ReadAt(make([]byte, 1), NewPosition(segment, 0)))
	}
	require.Len(t, log.handles, maxOpenFiles)
	require.NoError(t, log.DeleteSegment(1))
	require.True(t, IsDataLoss(log.ReadAt(make([]byte, 1), NewPosition(1, 0))))
}

// FuzzIterateFrames overwrites a part of a segment. The parser must return every untouched frame and invent none.
func FuzzIterateFrames(f *testing.F) {
	f.Add(uint16(0), []byte(frameMagic))
	f.Add(uint16(95), []byte("damage"))
	f.Add(uint16(150), make([]byte, 200))
	f.Fuzz(func(t *testing.T, offset uint16, data []byte) {
		log := New(vfs.NewMem(), "", testSalt)
		written := appendFrames(t, log, NewPosition(1, 0), 50, 0, 300, 7)
		start := int64(offset % 1024)
		overwriteBytes(t, log, start, data)
		read := readFrames(t, log)
		for _, frame := range read {
			require.Equal(t, written[frame.Sequence].Header, frame.Header)
			require.True(t, frame.IsDamaged || bytes.Equal(written[frame.Sequence].Metadata, frame.Metadata))
		}
		for _, frame := range written {
			if frame.GetEndOffset() <= start || frame.Position.GetOffset() >= start+int64(len(data)) {
				require.Contains(t, read, frame)
			}
		}
	})
}

// BenchmarkAppend measures one synced frame of 6.7 KB on the disk of the temporary directory.
func BenchmarkAppend(b *testing.B) {
	for _, prewriteSize := range []int64{0, 256 << 10, 1 << 20} {
		b.Run(fmt.Sprint("prewrite=", prewriteSize), func(b *testing.B) {
			header, bodies := Header{Position: NewPosition(1, 0), BodyLength: 6700}, [][]byte{make([]byte, 6700)}
			writer, err := New(vfs.Default, b.TempDir(), testSalt).NewWriter(header.Position, prewriteSize)
			require.NoError(b, err)
			for b.Loop() {
				require.NoError(b, writer.Append(&header, bodies, nil))
				header.Position = header.GetNextPosition()
			}
			require.NoError(b, writer.Close())
		})
	}
}

func TestFrameOfManyBodiesIsWrittenToTheOperatingSystem(t *testing.T) {
	log := New(vfs.Default, t.TempDir(), 1)
	writer, err := log.NewWriter(NewPosition(1, 0), 256<<10)
	require.NoError(t, err)
	var bodies [][]byte
	for index := range 2500 {
		bodies = append(bodies, []byte{byte(index), byte(index >> 8)})
	}
	header := Header{Position: NewPosition(1, 0), BodyLength: 5000, MetadataLength: 1}
	require.NoError(t, writer.Append(&header, bodies, []byte("m")))
	require.NoError(t, writer.Close())
	actual := make([]byte, 5001)
	require.NoError(t, log.ReadAt(actual, header.Position+HeaderSize))
	require.Equal(t, append(slices.Concat(bodies...), 'm'), actual)
	log.Close()
}
