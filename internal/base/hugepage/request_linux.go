package hugepage

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Request asks for huge pages on data, and on its neighbors in the same huge pages. Memory that has already been touched
// changes only later, if at all.
func Request(data []byte) {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	start, end := address&^(Size-1), (address+uintptr(len(data))+Size-1)&^(Size-1)
	// The advice changes no content. A kernel without huge pages refuses it, which costs only speed.
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
