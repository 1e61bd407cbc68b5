//go:build !linux

package storage

import "io/fs"

// getChangeTime returns the modification time of a file in Unix nanoseconds, in place of its ctime.
func getChangeTime(info fs.FileInfo) int64 { return info.ModTime().UnixNano() }
