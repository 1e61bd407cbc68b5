package storage

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// getBirthTime returns the btime of the file at path in Unix nanoseconds, or its ctime on a filesystem without one.
// For a file in a vfs.MemFS it returns the modification time.
func getBirthTime(path string, info fs.FileInfo) int64 {
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	if !hasStatus {
		return info.ModTime().UnixNano()
	}
	var extended unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended) != nil || extended.Mask&unix.STATX_BTIME == 0 {
		return status.Ctim.Nano()
	}
	return extended.Btime.Sec*1e9 + int64(extended.Btime.Nsec)
}
