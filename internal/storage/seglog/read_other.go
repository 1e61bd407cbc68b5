//go:build !linux

package seglog

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewFileReader returns file.
func NewFileReader(_ vfs.FS, _ string, file vfs.File) io.ReaderAt { return file }

func readPageCache(uintptr, []byte, int64) bool { return false }

func evictPageCache(uintptr) error { return nil }
