package server

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// requestHugePages asks for transparent huge pages on the first byteCount bytes of the heap, which most distributions
// grant only on request (journal/measurements/hot-path.md). The Go runtime has no option for this, but it never unmaps heap memory
// and reuses low addresses first, so advice on untouched allocations outlives them.
func requestHugePages(byteCount int64) {
	const regionSize = 128 << 20 // The kernel may refuse one mapping of the whole size.
	var regions [][]byte
	for range byteCount / regionSize {
		region := make([]byte, regionSize)
		_ = unix.Madvise(region, unix.MADV_HUGEPAGE) // A kernel without huge pages refuses, which is harmless.
		regions = append(regions, region)
	}
	runtime.KeepAlive(regions)
	debug.FreeOSMemory()
}
