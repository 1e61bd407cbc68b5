package bulk

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// relayWithLatency copies input to output through limiter, and delays each segment by latency. It closes both at the end.
func relayWithLatency(input, output net.Conn, limiter *rate.Limiter, latency time.Duration) {
	type segment struct {
		data      []byte
		arrivesAt time.Time
	}
	segments := make(chan segment, 256)
	go func() {
		defer output.Close()
		for next := range segments {
			time.Sleep(time.Until(next.arrivesAt))
			if _, err := output.Write(next.data); err != nil {
				input.Close() // As a reset would.
			}
		}
	}()
	defer input.Close()
	defer close(segments)
	for err := error(nil); err == nil; {
		data, count := make([]byte, segmentSize), 0
		count, err = io.ReadAtLeast(input, data, 1)
		waitForTransit(limiter, count)
		segments <- segment{data[:count], time.Now().Add(latency)}
	}
}

// createClientWithLatency is createLimitedClient with a round trip that also delays requests and handshakes.
func (c *cluster) createClientWithLatency(bytesPerSecond int, roundTrip time.Duration) *dispatch.Dispatcher {
	shared := link{rate.NewLimiter(rate.Limit(bytesPerSecond), dialSize), rate.NewLimiter(rate.Limit(bytesPerSecond), dialSize)}
	return c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 256, Seeds: sourceAddresses}, func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(2 * roundTrip) // TCP and TLS.
		far, err := c.dialSource(ctx, address)
		if err != nil {
			return nil, err
		}
		near, relayed := net.Pipe()
		go relayWithLatency(relayed, far, shared.upstream, roundTrip/2)
		go relayWithLatency(far, relayed, shared.downstream, roundTrip/2)
		return near, nil
	})
}

// countFailures repeats transfer in count goroutines for duration, at least once. It returns the count of each error.
func countFailures(ctx context.Context, client *dispatch.Dispatcher, transfer transferFunc, count int, duration time.Duration) map[string]int {
	var workers sync.WaitGroup
	var mutex sync.Mutex
	failureCounts, start := map[string]int{}, time.Now()
	for range count {
		workers.Go(func() {
			for isFirst := true; isFirst || time.Since(start) < duration; isFirst = false {
				if err := transfer(ctx, client, inlineSize); err != nil {
					mutex.Lock()
					failureCounts[err.Error()]++
					mutex.Unlock()
				}
			}
		})
	}
	workers.Wait()
	return failureCounts
}

func TestRepeatedInlineTransfersDoNotStarveInTheWindow(t *testing.T) {
	for name, transfer := range map[string]transferFunc{"get": readInlineBody, "put": writeInlineBody} {
		t.Run(name, func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				client := c.createClientWithLatency(4e6, 10*time.Millisecond)
				require.NoError(t, listPage(t.Context(), client, 1))
				require.Empty(t, countFailures(t.Context(), client, transfer, 24, 10*time.Second))
			})
		})
	}
}

func TestBurstOfNewClientCrossesADistantLink(t *testing.T) {
	for name, transfer := range map[string]transferFunc{"get": readInlineBody, "put": writeInlineBody} {
		t.Run(name, func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				require.Empty(t, countFailures(t.Context(), c.createClientWithLatency(1e6, 300*time.Millisecond), transfer, 32, 0))
			})
		})
	}
}

func readInlineRange(ctx context.Context, client *dispatch.Dispatcher, size int) error {
	_, err := client.Get(ctx, bucketName, "key", dispatch.GetOptions{Range: object.Range{Length: int64(size)}})
	return err
}

// requireThumbnailTransfers is countFailures for gets, and for puts, of 7,000 bytes at 2 Mbit/s.
func requireThumbnailTransfers(t *testing.T, count int, duration time.Duration) {
	for name, transfer := range map[string]transferFunc{"get": readInlineRange, "put": writeInlineBody} {
		t.Run(name, func(t *testing.T) {
			runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
				client := c.createClientWithLatency(250e3, 10*time.Millisecond)
				require.NoError(t, listPage(t.Context(), client, 1))
				require.Empty(t, countFailures(t.Context(), client, func(ctx context.Context, client *dispatch.Dispatcher, _ int) error {
					return transfer(ctx, client, 7000)
				}, count, duration))
			})
		})
	}
}

func TestRepeatedThumbnailTransfersDoNotStarveInTheWindow(t *testing.T) {
	requireThumbnailTransfers(t, 40, 15*time.Second)
}

func TestBurstOfThumbnailsOutlastsTheTimeout(t *testing.T) {
	requireThumbnailTransfers(t, 400, 0)
}

// The relay holds a segment of each connection, as a proxy does, so that the client's sockets show no backlog.
func TestSmallPutsCrossASlowLinkThatHidesItsQueue(t *testing.T) {
	runWithIdleSources(t, rpc.ServerOptions{}, func(t *testing.T, c *cluster) {
		for range 12 { // A client whose pacing has started no longer shows the failure.
			client := c.createClientWithLatency(40e3, 300*time.Millisecond)
			require.NoError(t, listPage(t.Context(), client, 1))
			require.Empty(t, countFailures(t.Context(), client, func(ctx context.Context, client *dispatch.Dispatcher, _ int) error {
				return writeInlineBody(ctx, client, 15_000)
			}, 3, 15*time.Second))
		}
	})
}
