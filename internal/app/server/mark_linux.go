package server

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// checkVolatileFilesystem returns an error unless a reboot empties directory.
func checkVolatileFilesystem(directory string) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return fmt.Errorf("inspect the filesystem of %s: %w", directory, err)
	}
	if kind := uint32(filesystem.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not on tmpfs", directory)
	}
	return nil
}
