package seglog

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directFile is a segment file that is open with O_DIRECT.
type directFile struct {
	*os.File
	vector unix.Iovec // On the heap, so that its address is stable during a system call.
}

func openDirectFile(path string) (writerAtCloser, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	return &directFile{File: file}, nil
}

func openDirectReader(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
}

// WriteAt releases the processor while the disk works.
func (f *directFile) WriteAt(data []byte, offset int64) (total int, err error) {
	for total < len(data) {
		f.vector.Base = &data[total]
		f.vector.SetLen(len(data) - total)
		// The kernel accesses only f.vector and the bytes of data. Offsets within a segment fit the low word.
		count, errno := invokeBlocking(unix.SYS_PWRITEV, f.Fd(), uintptr(unsafe.Pointer(&f.vector)), 1, uintptr(offset)+uintptr(total))
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return total, errno
		case count == 0:
			return total, io.ErrShortWrite
		default:
			total += int(count)
		}
	}
	return total, nil
}

// allocateAligned returns size bytes that start at a huge page, which the kernel pins and submits in one piece.
func allocateAligned(size int) []byte {
	const hugePageSize = 2 << 20
	buffer := make([]byte, size+hugePageSize)
	buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%hugePageSize:][:size:size]
	_ = unix.Madvise(buffer, unix.MADV_HUGEPAGE) // Only speed depends on it.
	return buffer
}
