//go:build !linux

package server

import "fmt"

// checkVolatileFilesystem returns an error unless a reboot empties directory.
func checkVolatileFilesystem(directory string) error {
	return fmt.Errorf("%s is not on a Linux tmpfs", directory)
}
