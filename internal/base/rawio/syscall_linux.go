//go:build !race

package rawio

import (
	"syscall"
	"unsafe"
)

// The descriptors are non-blocking, so these calls bypass the scheduler's system call accounting, which would wake the
// runtime's monitor thread and hand the processor to another thread during a long write (journal/designs/transport.md).

// Read is read(2), with a count of 0 on an error.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	return invokeRaw(syscall.SYS_READ, descriptor, buffer)
}

// Write is write(2), with a count of 0 on an error.
func Write(descriptor uintptr, buffer []byte) (int, error) {
	return invokeRaw(syscall.SYS_WRITE, descriptor, buffer)
}

func invokeRaw(trap, descriptor uintptr, buffer []byte) (int, error) {
	// The kernel accesses only the bytes of buffer.
	count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
