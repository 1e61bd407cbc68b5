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

// invokeFdatasync gives the processor to another thread before it blocks. An ordinary system call keeps it until the
// runtime's monitor notices, which on a machine with one core stalls every read (journal/hot-path.md).
//
//go:nosplit
//go:norace
func invokeFdatasync(descriptor uintptr) syscall.Errno {
	enterBlockingSyscall()
	_, _, errno := syscall.RawSyscall(syscall.SYS_FDATASYNC, descriptor, 0, 0)
	exitSyscall()
	return errno
}

// syncData is file.SyncData, for a file of l.fs.
func (l *Log) syncData(file vfs.File) error {
	if l.fs != vfs.Default {
		return file.SyncData()
	}
	for {
		if errno := invokeFdatasync(file.Fd()); errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}
