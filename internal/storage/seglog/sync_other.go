//go:build !linux

package seglog

import "github.com/cockroachdb/pebble/v2/vfs"

func (*Log) syncData(file vfs.File) error { return file.SyncData() }
