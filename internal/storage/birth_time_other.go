//go:build !linux

package storage

import "io/fs"

// getBirthTime returns the modification time of a file in Unix nanoseconds, in place of its ctime.
func getBirthTime(_ string, info fs.FileInfo) int64 { return info.ModTime().UnixNano() }
