//go:build !linux

package hugepage

// Request does nothing.
func Request([]byte) {}
