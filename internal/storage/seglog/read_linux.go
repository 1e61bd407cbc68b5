package seglog

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// readPageCache fills buffer from the page cache, and fails instead of waiting for the disk. Since it cannot block, it
// bypasses the scheduler's system call accounting, which would wake the runtime's monitor thread.
func readPageCache(descriptor uintptr, buffer []byte, offset int64) bool {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	// The kernel accesses only vector and the bytes of buffer. Offsets within a segment fit the low word.
	count, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return errno == 0 && int(count) == len(buffer)
}

func evictPageCache(descriptor uintptr) error {
	return unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
}
