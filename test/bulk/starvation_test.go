package bulk

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

// pipeline is one client's closed loop.
type pipeline struct{ successCount, failureCount atomic.Int64 }

func (p *pipeline) repeatReads(ctx context.Context, read func() error) {
	for consecutiveFailureCount := 0; ctx.Err() == nil; {
		if read() == nil {
			p.successCount.Add(1)
			consecutiveFailureCount = 0
			continue
		}
		p.failureCount.Add(1)
		_ = clock.Sleep(ctx, clock.ComputeBackoff(consecutiveFailureCount, 500*time.Millisecond, 4*time.Second)) // The loop checks ctx.
		consecutiveFailureCount++
	}
}

func TestDeepPipelinesKeepTheSourcesBusyAndStarveNoClient(t *testing.T) {
	const warmup, duration = 5 * time.Second, 15 * time.Second
	bulk := dispatch.Options{Timeout: 15 * time.Second, QueueingAllowance: 2 * time.Second}
	forwarder := dispatch.Options{LocalAddress: "forwarder:1"}
	for name, testCase := range map[string]struct {
		clientCount, depth int
		options            []dispatch.Options // The clients take these in turn.
	}{
		"bulk clients":       {6, 256, []dispatch.Options{bulk}},
		"long timeout alone": {22, 256, []dispatch.Options{{Timeout: 30 * time.Second}}},
		"default options":    {22, 256, []dispatch.Options{{}}},
		"forwarders":         {22, 256, []dispatch.Options{forwarder}},
		"mixed":              {21, 256, []dispatch.Options{bulk, {}, forwarder}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *testing.T) {
				c, pipelines := startCluster(t), make([]pipeline, testCase.clientCount)
				ctx, cancel := context.WithCancel(t.Context())
				var workers sync.WaitGroup
				defer workers.Wait()
				defer cancel()
				for index := range pipelines {
					options := testCase.options[index%len(testCase.options)]
					dispatcher := c.createDispatcher(options)
					read := func() (err error) {
						if options.LocalAddress == "" {
							_, err = dispatcher.Get(context.Background(), bucketName, "key", dispatch.GetOptions{})
						} else {
							_, err = dispatcher.GetFromSources(context.Background(), c.config, "key", dispatch.GetOptions{})
						}
						return err
					}
					for range testCase.depth {
						workerContext, stop := context.WithCancel(ctx) // Selects on one channel would contend for its lock.
						defer stop()
						workers.Go(func() { pipelines[index].repeatReads(workerContext, read) })
					}
				}
				time.Sleep(warmup)
				takeCounts(pipelines)
				time.Sleep(duration)
				successCounts, totalCount, failureCount := takeCounts(pipelines)
				capacity := int64(len(sourceAddresses)) * int64(duration/serviceTime)
				t.Logf("%d%% of the capacity, %d failures; reads of each client: %v", 100*totalCount/capacity, failureCount, successCounts)
				require.Greater(t, totalCount, capacity*9/10)
				require.Greater(t, slices.Min(successCounts), capacity/int64(len(pipelines))/10)
			})
		})
	}
}

// takeCounts returns the counts since its last call.
func takeCounts(pipelines []pipeline) (successCounts []int64, totalCount, failureCount int64) {
	for index := range pipelines {
		count := pipelines[index].successCount.Swap(0)
		successCounts, totalCount = append(successCounts, count), totalCount+count
		failureCount += pipelines[index].failureCount.Swap(0)
	}
	return successCounts, totalCount, failureCount
}
