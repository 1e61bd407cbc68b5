package storage

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// The sleep stands for a read of the index that blocks under the append lock.
func TestCommitDurationIncludesBlockedTransaction(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		f := newFixture(t)
		f.putObject("key", 1, nil)
		time.Sleep(time.Hour + time.Second/2) // Background work, which would wait for the lock, has ended.
		var duration time.Duration
		f.runUpdate(func(*Transaction) error {
			time.Sleep(100 * time.Millisecond)
			duration = f.GetCommitDuration()
			return nil
		})
		require.Equal(t, 100*time.Millisecond, duration)
		synctest.Wait()
		require.Zero(t, f.GetCommitDuration())
	})
}
