package replication

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

func TestChangedBandwidthLimitAppliesToWaitingBatches(t *testing.T) {
	const batchCount, batchBytes, changeDelay = 40, 1 << 20, time.Second
	for bytesPerSecond, expected := range map[int64]time.Duration{0: 0, 10 << 20: 4 * time.Second, 1 << 20: 38 * time.Second} {
		bubble.Run(t, func(t *testing.T) {
			backfill := transfer{Puller: NewPuller(nil, nil, nil, nil), config: &routing.Config{PartitionID: routing.SystemBucketID + 1}}
			backfill.SetBandwidthLimit(100 << 10)
			var group sync.WaitGroup
			for range batchCount {
				group.Go(func() { assert.NoError(t, backfill.waitForBandwidth(t.Context(), batchBytes)) })
			}
			time.Sleep(changeDelay)
			changedAt := time.Now()
			backfill.SetBandwidthLimit(bytesPerSecond)
			group.Wait()
			assert.InDelta(t, expected.Seconds(), time.Since(changedAt).Seconds(), 0.6, "limit %d", bytesPerSecond)
		})
	}
}
