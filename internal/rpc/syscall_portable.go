//go:build !linux || race

package rpc

import "syscall"

// Unlike raw system calls, these tell the race detector that a read happens after the matching write.

func readDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Read(int(descriptor), buffer)
	return max(count, 0), err
}

func writeDescriptor(descriptor uintptr, buffer []byte) (int, error) {
	count, err := syscall.Write(int(descriptor), buffer)
	return max(count, 0), err
}
