package seglog

import (
	"syscall"
	_ "unsafe" // For go:linkname.

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The runtime keeps these two linkable for other modules.

//go:linkname enterBlockingSyscall runtime.entersyscallblock
func enterBlockingSyscall()

//go:linkname exitSyscall runtime.exitsyscall
func exitSyscall()

// invokeBlocking gives the processor to another thread before it blocks. An ordinary system call keeps it until the
// runtime's monitor notices, which on a machine with one core stalls every read (journal/measurements/hot-path.md).
//
//go:nosplit
//go:norace
func invokeBlocking(trap, descriptor, address, length, offset uintptr) (uintptr, syscall.Errno) {
	enterBlockingSyscall()
	result, _, errno := syscall.RawSyscall6(trap, descriptor, address, length, offset, 0, 0)
	exitSyscall()
	return result, errno
}

// syncData is file.SyncData, for a file of l.fs.
func (l *Log) syncData(file vfs.File) error {
	if l.fs != vfs.Default {
		return file.SyncData()
	}
	for {
		if _, errno := invokeBlocking(syscall.SYS_FDATASYNC, file.Fd(), 0, 0, 0); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}
