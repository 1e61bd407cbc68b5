//go:build !linux

package seglog

func readPageCache(uintptr, []byte, int64) bool { return false }

func evictPageCache(uintptr) error { return nil }
