package dispatch

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The burst exceeds the retry budget.
func TestHedgeRefusedAfterAConnectionLossDoesNotFailARead(t *testing.T) {
	const readCount, closeDelay = 200, 300 * time.Millisecond
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{})
		measureGet(t, dispatcher)
		closedAt := time.Now().Add(closeDelay)
		cluster.script = func(sent sentRequest) scriptedAnswer {
			switch {
			case sent.Method != wire.MethodGet || !sent.sentAt.Before(closedAt):
				return scriptedAnswer{}
			case sent.IsRetry:
				return scriptedAnswer{status: &wire.Status{Code: wire.CodeOverloaded}, delay: time.Until(closedAt) + 10*time.Millisecond}
			}
			return scriptedAnswer{transportErr: io.EOF, delay: time.Until(closedAt)}
		}
		var reads errgroup.Group
		for range readCount {
			reads.Go(func() error {
				_, err := dispatcher.Get(t.Context(), testBucket, "key", GetOptions{})
				return err
			})
		}
		require.NoError(t, reads.Wait())
	})
}
