package seglog

import (
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/object"
)

const (
	stagingSize        = 8 << 20
	minDirectAlignment = 4 << 10
)

// directAlignment is a multiple of the logical block size of common disks, and of the page size, so that no cached page
// overlaps a direct write.
var directAlignment = int64(max(minDirectAlignment, os.Getpagesize()))

// GetPadding returns the zeros that align a body of bodySize bytes at position, so that a direct write need not copy it.
// A body that may be inline gets none.
func GetPadding(position Position, bodySize int) []byte {
	if bodySize <= object.MaxInlineSize {
		return nil
	}
	return zeroBytes[:-position.GetOffset()&(minDirectAlignment-1)]
}

type vectorWriter interface {
	// WriteVectorsAt writes the concatenation of vectors at offset, and returns its size.
	WriteVectorsAt(vectors [][]byte, offset int64) (size int64, err error)
	io.Closer
}

// directWriter writes the whole blocks of large frames past the page cache, which would cost more CPU time than the rest
// of an upload and evict small objects (journal/designs/large-objects.md). The partial blocks at both ends go through the page
// cache, so no block of a frame is written both ways. The frame's fdatasync covers all of them.
type directWriter struct {
	file          vectorWriter // nil until the segment's first large frame.
	isUnsupported bool
	staging       []byte
}

// isMostlyChunks reports whether at least three quarters of the bytes of bodies are in bodies too large to be inline.
func isMostlyChunks(bodies [][]byte) bool {
	chunkBytes, otherBytes := 0, 0
	for _, body := range bodies {
		if len(body) > object.MaxInlineSize {
			chunkBytes += len(body)
		} else {
			otherBytes += len(body)
		}
	}
	return chunkBytes > 3*otherBytes
}

// prepareDirectWrite reports whether writeDirectly can be used for segment, which is open.
func (w *Writer) prepareDirectWrite(segment SegmentID) bool {
	d := &w.direct
	if d.file == nil && !d.isUnsupported && w.log.fs == vfs.Default {
		var err error
		d.file, err = openDirectFile(w.log.GetPath(segment))
		d.isUnsupported = errors.Is(err, syscall.EINVAL) || errors.Is(err, errors.ErrUnsupported)
	}
	return d.file != nil && !d.isUnsupported
}

// writeDirectly writes the concatenation of parts at w.offset. The disk reads the whole blocks of a large part from the
// part itself if that is aligned both in memory and in the file. All other bytes are copied to staging.
func (w *Writer) writeDirectly(parts [][]byte) error {
	if w.direct.staging == nil {
		w.direct.staging = allocateAligned(stagingSize)
	}
	var vectors [][]byte
	// A byte has the same alignment in staging as in the file.
	staging, start := w.direct.staging, int(w.offset%directAlignment)
	end := start
	for _, part := range parts {
		if len(part) > object.MaxInlineSize && int64(end)%directAlignment == 0 && isMemoryAligned(part) {
			size := int64(len(part)) / directAlignment * directAlignment
			vectors, start, part = append(vectors, staging[start:end], part[:size]), end, part[size:]
		}
		for len(part) > 0 {
			count := copy(staging[end:], part)
			if part, end = part[count:], end+count; end < len(staging) {
				continue
			}
			if err := w.writeVectors(append(vectors, staging[start:])); err != nil {
				return err
			}
			vectors, start, end = nil, 0, 0
		}
	}
	return w.writeVectors(append(vectors, staging[start:end]))
}

func isMemoryAligned(data []byte) bool {
	return uintptr(unsafe.Pointer(unsafe.SliceData(data)))%uintptr(directAlignment) == 0
}

// writeVectors writes the concatenation of vectors, in which only the start of the first and the end of the last are
// partial blocks. It writes the whole blocks first, because a direct write waits for the dirty pages next to it.
func (w *Writer) writeVectors(vectors [][]byte) error {
	first, last := &vectors[0], &vectors[len(vectors)-1]
	head := (*first)[:min(int(-w.offset&(directAlignment-1)), len(*first))]
	*first = (*first)[len(head):]
	tail := (*last)[int64(len(*last))/directAlignment*directAlignment:]
	*last = (*last)[:len(*last)-len(tail)]
	size, err := w.direct.file.WriteVectorsAt(vectors, w.offset+int64(len(head)))
	if errors.Is(err, syscall.EINVAL) {
		w.direct.isUnsupported = true // The filesystem requires a larger alignment.
		return w.writeBytes(slices.Concat(head, slices.Concat(vectors...), tail))
	} else if err != nil {
		return err
	}
	if err := w.writeBytes(head); err != nil {
		return err
	}
	w.offset += size
	w.fileSize = max(w.fileSize, w.offset)
	return w.writeBytes(tail)
}

func (d *directWriter) closeFile() error {
	file := d.file
	if d.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
