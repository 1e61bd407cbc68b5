package seglog

import (
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GetUncachedBufferSize returns the size of a buffer with which ReadUncached can read length bytes.
func GetUncachedBufferSize(length int) int { return length + 3*int(directAlignment) }

// ReadUncached reads length bytes at position past the page cache, into a part of buffer. It returns nil after any failure,
// also if the filesystem has no direct reads. The caller then uses ReadAt, which tells the failures apart.
func (l *Log) ReadUncached(buffer []byte, position Position, length int) []byte {
	if l.fs != vfs.Default || len(buffer) < GetUncachedBufferSize(length) {
		return nil
	}
	file, err := openDirectReader(l.GetPath(position.GetSegment()))
	if err != nil {
		return nil
	}
	defer file.Close()
	skippedCount := position.GetOffset() % directAlignment
	end := skippedCount + int64(length)
	blocks := buffer[-uintptr(unsafe.Pointer(&buffer[0]))%uintptr(directAlignment):][:roundUp(end, directAlignment)]
	if _, err := file.Seek(position.GetOffset()-skippedCount, io.SeekStart); err != nil {
		return nil
	}
	// File.ReadAt would follow a short read at the end of the file with an unaligned one.
	if count, _ := file.Read(blocks); int64(count) < end {
		return nil
	}
	return blocks[skippedCount:end:end]
}
