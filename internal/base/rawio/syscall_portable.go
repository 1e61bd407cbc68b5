//go:build !linux || race

package rawio

import "syscall"

// Unlike raw system calls, these tell the race detector that a read happens after the matching write.

// Read is read(2), with a count of 0 on an error.
func Read(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), buffer)
	return max(count, 0), err
}

// Write is write(2), with a count of 0 on an error.
func Write(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), buffer)
	return max(count, 0), err
}
