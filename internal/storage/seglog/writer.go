package seglog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	prewritesPerAllocation = 16
	maxAllocationSize      = 4 << 20
)

// zeroBytes is never written, so all its pages share one frame of memory.
var zeroBytes [1 << 20]byte

// Writer appends frames. It is not safe for concurrent use, and must not be used after an error.
type Writer struct {
	log          *Log
	prewriteSize int64

	file          vfs.File // nil between segments.
	fileSize      int64
	allocatedSize int64
	offset        int64 // Of the next write.
	header        []byte
	parts         [][]byte // Of the frame that is being written.
	// averageFrameSize is an exponential moving average, in bytes.
	averageFrameSize int64
	direct           directWriter
}

// NewWriter returns a writer whose first frame goes to end. It erases whatever follows end in that segment.
//
// While frames are small, the writer extends the file with zeros to the next multiple of prewriteSize. The frames that
// overwrite them change no file metadata, so their fdatasync needs no filesystem journal commit. 0 disables this.
func (l *Log) NewWriter(end Position, prewriteSize int64) (*Writer, error) {
	w := &Writer{log: l, prewriteSize: prewriteSize}
	err := w.openSegment(end)
	for err == nil && w.offset < w.fileSize {
		err = w.overwriteBytes(zeroBytes[:min(int64(len(zeroBytes)), w.fileSize-w.offset)])
	}
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the log for appending at %v: %w", end, err), w.Close())
	}
	return w, nil
}

func (w *Writer) openSegment(position Position) error {
	var file vfs.File
	err := w.log.RetryWrite(func() (err error) {
		file, err = w.log.fs.OpenReadWrite(w.log.GetPath(position.GetSegment()), vfs.WriteCategoryUnspecified)
		return err
	})
	if err != nil {
		return err
	}
	w.file, w.offset, w.allocatedSize = file, position.GetOffset(), 0
	if w.fileSize, err = w.log.GetFileSize(position.GetSegment()); err != nil {
		return err
	}
	return SyncDirectory(w.log.fs, w.log.directory)
}

// Append writes one frame at header.Position and syncs it. The lengths in header must match bodies and metadata.
func (w *Writer) Append(header *Header, bodies [][]byte, metadata []byte) error {
	return w.appendFrame(header, bodies, metadata, isMostlyChunks(bodies))
}

// AppendUncached is Append for a large frame that should bypass the page cache, whatever its bodies.
func (w *Writer) AppendUncached(header *Header, bodies [][]byte, metadata []byte) error {
	return w.appendFrame(header, bodies, metadata, true)
}

func (w *Writer) appendFrame(header *Header, bodies [][]byte, metadata []byte, isDirect bool) error {
	if w.file == nil {
		if err := w.openSegment(header.Position); err != nil {
			return err
		}
	}
	w.averageFrameSize += (header.GetEndOffset() - header.Position.GetOffset() - w.averageFrameSize) / 8
	if err := w.log.RetryWrite(func() error { return w.writeFrame(header, bodies, metadata, isDirect) }); err != nil {
		return err
	}
	if err := w.log.syncData(w.file); err != nil {
		// The next process must not find the frame in the page cache, or in blocks that cannot be read.
		return errors.Join(fmt.Errorf("fdatasync: %w", err), w.log.TruncateSegment(header.Position))
	}
	if header.IsLast {
		// XFS keeps its speculative blocks beyond the end of a file that has had an fallocate. Only space depends on this call.
		_ = w.log.TruncateSegment(NewPosition(header.Position.GetSegment(), w.fileSize))
		return w.Close()
	}
	return nil
}

func (w *Writer) writeFrame(header *Header, bodies [][]byte, metadata []byte, isDirect bool) error {
	w.offset = header.Position.GetOffset()
	w.header = appendHeader(w.header[:0], header, metadata, w.log.GetSalt(header.Position))
	w.parts = append(append(append(w.parts[:0], w.header), bodies...), metadata)
	defer func() { clear(w.parts) }()
	if isDirect && w.prepareDirectWrite(header.Position.GetSegment()) {
		return w.writeDirectly(w.parts)
	}
	end := header.GetEndOffset()
	if !header.IsLast && end > w.fileSize && w.prewriteSize > 0 {
		w.allocateSpace(end)
		// The zeros double the bytes written, which pays only if later frames fit into them.
		if w.averageFrameSize < w.prewriteSize*3/4 {
			w.parts, end = appendZeros(w.parts, roundUp(end, w.prewriteSize)-end), roundUp(end, w.prewriteSize)
		}
	}
	w.fileSize = max(w.fileSize, end)
	if w.log.fs != vfs.Default {
		return writeJoined(w.file, w.parts, w.offset)
	}
	return writeParts(w.file, w.parts, w.offset)
}

func roundUp(offset, unit int64) int64 { return (offset + unit - 1) / unit * unit }

func appendZeros(parts [][]byte, count int64) [][]byte {
	for ; count > 0; count -= int64(len(zeroBytes)) {
		parts = append(parts, zeroBytes[:min(count, int64(len(zeroBytes)))])
	}
	return parts
}

// allocateSpace reserves the file's blocks beyond end, which saves each write their allocation. The size stays the same.
func (w *Writer) allocateSpace(end int64) {
	if start := max(w.allocatedSize, w.fileSize); end > start {
		w.allocatedSize = roundUp(end, min(prewritesPerAllocation*w.prewriteSize, maxAllocationSize))
		_ = w.file.Preallocate(start, w.allocatedSize-start) // Only speed depends on it. The write reports a full disk.
	}
}

// writeJoined writes the concatenation of parts at offset.
func writeJoined(file vfs.File, parts [][]byte, offset int64) error {
	_, err := file.WriteAt(slices.Concat(parts...), offset)
	return err
}

func (w *Writer) writeBytes(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	_, err := w.file.WriteAt(data, w.offset)
	w.offset += int64(len(data))
	w.fileSize = max(w.fileSize, w.offset)
	return err
}

// overwriteBytes is writeBytes within the file, which needs space where a torn write has left a hole.
func (w *Writer) overwriteBytes(data []byte) error {
	offset := w.offset
	return w.log.RetryWrite(func() error {
		w.offset = offset
		return w.writeBytes(data)
	})
}

// Close closes the current segment file.
func (w *Writer) Close() error {
	file := w.file
	if w.file = nil; file == nil {
		return nil
	}
	return errors.Join(w.direct.closeFile(), file.Close())
}

// RewriteFrame writes the bytes of a frame over themselves and syncs them. Linux marks pages clean after a failed
// fsync, so a frame that a previous process left in the page cache may be readable although no fsync would write it.
func (l *Log) RewriteFrame(header *Header) error {
	data := make([]byte, header.GetEndOffset()-header.Position.GetOffset())
	if err := l.ReadAt(data, header.Position); err != nil {
		return err
	}
	w := &Writer{log: l}
	err := w.openSegment(header.Position)
	if err == nil {
		err = w.overwriteBytes(data)
	}
	if err == nil {
		err = w.file.SyncData()
	}
	return errors.Join(err, w.Close())
}
