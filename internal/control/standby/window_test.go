package standby

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestChunkWindowFillsLinkWithoutLongQueue(t *testing.T) {
	const chunkCount, roundTrip = 1000, 80 * time.Millisecond
	for _, chunkTime := range []time.Duration{2 * time.Millisecond, 50 * time.Millisecond, time.Second} {
		t.Run(chunkTime.String(), func(t *testing.T) {
			bubble.Run(t, func(t *testing.T) {
				window, link, transitTimes, startedAt := newChunkWindow(), make(chan struct{}, 1), make(chan time.Duration, chunkCount), time.Now()
				var transfers sync.WaitGroup
				for range chunkCount {
					transfers.Go(func() {
						assert.NoError(t, window.runTransfer(t.Context(), func() error {
							sentAt := time.Now()
							time.Sleep(roundTrip)
							link <- struct{}{}
							time.Sleep(chunkTime)
							<-link
							transitTimes <- time.Since(sentAt)
							return nil
						}))
					})
				}
				transfers.Wait()
				require.Less(t, time.Since(startedAt), chunkCount*chunkTime*11/10)
				for index := range chunkCount {
					if transitTime := <-transitTimes; index >= chunkCount/2 {
						require.Less(t, transitTime, 4*targetTransitTime)
					}
				}
			})
		})
	}
}
