package bubble

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// With -race and synctest.Test in place of Run, this test crashes the process.
func TestGoroutinesFireDueTimersConcurrently(t *testing.T) {
	threadCount := runtime.GOMAXPROCS(0)
	Run(t, func(*testing.T) {
		var goroutines sync.WaitGroup
		for range 8 {
			goroutines.Go(func() {
				for range 100_000 {
					<-time.After(0)
				}
			})
		}
		goroutines.Wait()
	})
	require.Equal(t, threadCount, runtime.GOMAXPROCS(0))
}
