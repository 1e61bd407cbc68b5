package clock

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestWaitUntilReportsTheErrorFromBeforeTheTimeout(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		start := time.Now()
		err := WaitUntil(t.Context(), time.Second, 10*time.Millisecond, func(ctx context.Context) error {
			if time.Since(start) < 500*time.Millisecond {
				return errors.New("not ready")
			}
			return Sleep(ctx, time.Hour)
		})
		require.EqualError(t, err, "after 1s: not ready")
	})
}
