package storage

import (
	"io/fs"
	"syscall"
)

// getChangeTime returns the ctime of a file in Unix nanoseconds, or the modification time of a file in a vfs.MemFS.
func getChangeTime(info fs.FileInfo) int64 {
	if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
		return status.Ctim.Nano()
	}
	return info.ModTime().UnixNano()
}
