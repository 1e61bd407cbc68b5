package seglog

import (
	"io"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/reelhouse/reelstore/internal/base/hugepage"
)

// directFile is a segment file that is open with O_DIRECT.
type directFile struct {
	*os.File
	vectors []unix.Iovec // On the heap, so that their address is stable during a system call.
}

func openDirectFile(path string) (vectorWriter, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_DIRECT, 0)
	if err != nil {
		return nil, err
	}
	return &directFile{File: file}, nil
}

func openDirectReader(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
}

// WriteVectorsAt releases the processor while the disk works.
func (f *directFile) WriteVectorsAt(vectors [][]byte, offset int64) (size int64, err error) {
	defer func() { clear(f.vectors) }()
	for {
		if f.selectUnwritten(vectors, size); len(f.vectors) == 0 {
			return size, nil
		}
		// The kernel accesses only f.vectors and the bytes of vectors. Offsets within a segment fit the low word.
		count, errno := invokeBlocking(unix.SYS_PWRITEV, f.Fd(), uintptr(unsafe.Pointer(&f.vectors[0])), uintptr(len(f.vectors)), uintptr(offset+size))
		switch {
		case errno == syscall.EINTR:
		case errno != 0:
			return size, errno
		case count == 0:
			return size, io.ErrShortWrite
		default:
			size += int64(count)
		}
	}
}

// selectUnwritten sets f.vectors to at most maxVectorCount pieces of vectors that follow their first writtenSize bytes.
func (f *directFile) selectUnwritten(vectors [][]byte, writtenSize int64) {
	clear(f.vectors)
	f.vectors = f.vectors[:0]
	for _, data := range vectors {
		skipped := min(writtenSize, int64(len(data)))
		if data, writtenSize = data[skipped:], writtenSize-skipped; len(data) > 0 && len(f.vectors) < maxVectorCount {
			vector := unix.Iovec{Base: &data[0]}
			vector.SetLen(len(data))
			f.vectors = append(f.vectors, vector)
		}
	}
}

// allocateAligned returns size bytes that start at a huge page, which the kernel pins and submits in one piece.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+hugepage.Size)
	buffer = buffer[-uintptr(unsafe.Pointer(&buffer[0]))%hugepage.Size:][:size:size]
	hugepage.Request(buffer)
	return buffer
}
