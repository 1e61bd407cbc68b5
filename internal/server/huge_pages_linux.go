package server

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for transparent huge pages on the first byteCount bytes of the heap, which most distributions
// grant only on request (journal/hot-path.md). The Go runtime has no option for this, but it never unmaps heap memory
// and reuses low addresses first, so advice on one untouched allocation outlives that allocation.
func requestHugePages(byteCount int64) {
	_ = unix.Madvise(make([]byte, byteCount), unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, which is harmless.
	debug.FreeOSMemory()
}
