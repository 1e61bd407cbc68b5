package seglog

import (
	"io"
	"io/fs"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// NewFileReader returns the reader of file, which filesystem has opened at path. In a process with one processor, it gives
// that processor to another thread before it waits for the disk.
func NewFileReader(filesystem vfs.FS, path string, file vfs.File) io.ReaderAt {
	if filesystem != vfs.Default || runtime.GOMAXPROCS(0) > 1 {
		return file
	}
	return blockingReader{path, file}
}

type blockingReader struct {
	path string
	file vfs.File
}

// ReadAt implements io.ReaderAt.
func (r blockingReader) ReadAt(buffer []byte, offset int64) (total int, err error) {
	if len(buffer) == 0 || readPageCache(r.file.Fd(), buffer, offset) {
		return len(buffer), nil
	}
	defer runtime.KeepAlive(r.file)
	var pinner runtime.Pinner // It moves vector to the heap, where growth of the stack leaves its address valid.
	vector := new(unix.Iovec)
	pinner.Pin(vector)
	defer pinner.Unpin()
	for total < len(buffer) {
		vector.Base = &buffer[total]
		vector.SetLen(len(buffer) - total)
		// The kernel accesses only vector and the bytes of buffer. Offsets within a segment or a table fit the low word.
		count, errno := invokeBlocking(unix.SYS_PREADV, r.file.Fd(), uintptr(unsafe.Pointer(vector)), 1, uintptr(offset)+uintptr(total))
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return total, &fs.PathError{Op: "read", Path: r.path, Err: errno}
		case count == 0:
			return total, io.EOF
		default:
			total += int(count)
		}
	}
	return total, nil
}
