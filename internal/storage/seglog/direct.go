package seglog

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/reelhouse/reelstore/internal/model/object"
)

const stagingSize = 8 << 20

// directAlignment is a multiple of the logical block size of common disks, and of the page size, so that no cached page
// overlaps a direct write.
var directAlignment = int64(max(4<<10, os.Getpagesize()))

type writerAtCloser interface {
	io.WriterAt
	io.Closer
}

// directWriter writes the whole blocks of large frames past the page cache, which would cost more CPU time than the rest
// of an upload and evict small objects (journal/designs/large-objects.md). The partial blocks at both ends go through the page
// cache, so no block of a frame is written both ways. The frame's fdatasync covers all of them.
type directWriter struct {
	file          writerAtCloser // nil until the segment's first large frame.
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

// writeDirectly writes the concatenation of parts at w.offset.
func (w *Writer) writeDirectly(parts [][]byte) error {
	if w.direct.staging == nil {
		w.direct.staging = allocateAligned(stagingSize)
	}
	// A byte has the same alignment in staging as in the file.
	staging, start := w.direct.staging, int(w.offset%directAlignment)
	end := start
	for _, part := range parts {
		for len(part) > 0 {
			count := copy(staging[end:], part)
			if part, end = part[count:], end+count; end < len(staging) {
				continue
			}
			if err := w.writeStaged(staging[start:]); err != nil {
				return err
			}
			start, end = 0, 0
		}
	}
	return w.writeStaged(staging[start:end])
}

// writeStaged writes the whole blocks of data first, because a direct write waits for the dirty pages next to it.
func (w *Writer) writeStaged(data []byte) error {
	blocksStart := min(int(-w.offset&(directAlignment-1)), len(data))
	blocks := data[blocksStart:][:int64(len(data)-blocksStart)/directAlignment*directAlignment]
	if _, err := w.direct.file.WriteAt(blocks, w.offset+int64(blocksStart)); errors.Is(err, syscall.EINVAL) {
		w.direct.isUnsupported = true // The filesystem requires a larger alignment.
		return w.writeBytes(data)
	} else if err != nil {
		return err
	}
	if err := w.writeBytes(data[:blocksStart]); err != nil {
		return err
	}
	w.offset += int64(len(blocks))
	w.fileSize = max(w.fileSize, w.offset)
	return w.writeBytes(data[blocksStart+len(blocks):])
}

func (d *directWriter) closeFile() error {
	file := d.file
	if d.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
