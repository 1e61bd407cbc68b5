// Package bubble runs tests on the simulated clock of testing/synctest, also under the race detector.
package bubble

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
)

// threadLimit keeps GOMAXPROCS at 1 while any bubble runs.
var threadLimit struct {
	sync.Mutex
	bubbleCount, previousThreadCount int
}

// Run is synctest.Test. Under the race detector it uses one thread: Go 1.26 gives all timers of a bubble one race context,
// and the process crashes if two threads fire timers at once (https://go.dev/issue/78156). The detector needs no parallelism,
// because it reports accesses without a happens-before relation.
func Run(t *testing.T, test func(t *testing.T)) {
	if HasRaceDetector {
		defer limitToOneThread()()
	}
	synctest.Test(t, test)
}

func limitToOneThread() (restore func()) {
	threadLimit.Lock()
	defer threadLimit.Unlock()
	if threadLimit.bubbleCount++; threadLimit.bubbleCount == 1 {
		threadLimit.previousThreadCount = runtime.GOMAXPROCS(1)
	}
	return func() {
		threadLimit.Lock()
		defer threadLimit.Unlock()
		if threadLimit.bubbleCount--; threadLimit.bubbleCount == 0 {
			runtime.GOMAXPROCS(threadLimit.previousThreadCount)
		}
	}
}
