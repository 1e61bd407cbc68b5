package bulk

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Nodes x, y and z have lost their link to the sources. They answer pings, and hold every other request.
func TestFullPoolLeavesPartitionedNodes(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		c := startCluster(t)
		partitioned := []string{"x:1", "y:1", "z:1"}
		var isPartitioned atomic.Bool
		var destinations []routing.Destination
		for _, address := range partitioned {
			destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(address[:1]), Address: address})
			c.startServer(address, rpc.ServerOptions{Handler: handlerFunc(func(call *rpc.Call) {
				if call.Method == wire.MethodPing || !isPartitioned.Load() {
					call.Respond(wire.EncodeResponse(c.createReply(call), nil))
				}
			})})
		}
		other, err := routing.NewConfig(8, "other", 1, destinations, 0)
		require.NoError(t, err)
		client := c.createDispatcher(dispatch.Options{ConnectionLimit: len(partitioned), Seeds: slices.Concat(partitioned, sourceAddresses)})
		client.AdvanceConfig(other)
		_, err = client.Get(t.Context(), other.Name, "key", dispatch.GetOptions{})
		require.NoError(t, err)

		isPartitioned.Store(true)
		var reads sync.WaitGroup
		var failureCount atomic.Int64
		for index := range 400 {
			reads.Go(func() { _, _ = client.Get(t.Context(), other.Name, "key", dispatch.GetOptions{}) }) // This bucket has no quorum.
			if index >= 200 {
				reads.Go(func() {
					if _, err := client.Get(t.Context(), bucketName, "key", dispatch.GetOptions{}); err != nil {
						failureCount.Add(1)
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
		}
		reads.Wait()
		require.Zero(t, failureCount.Load(), "failed reads of the healthy bucket")
	})
}

// Six nodes share one processor, half of which the reads use. The nodes have room for 1.08 connections per phone.
func TestPhonesRecoverNearTheConnectionLimit(t *testing.T) {
	t.Parallel()
	const (
		phoneCount, connectionLimit   = 340, 61
		readTime, handshakeTime       = 3500 * time.Microsecond, 35 * time.Millisecond
		readInterval, onset, duration = 2400 * time.Millisecond, 30 * time.Second, 15 * time.Second
	)
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Hour) }) // The processor finishes its queue.
		c := createCluster(t)
		processor := make(chan struct{}, 1)
		useProcessor := func(duration time.Duration) {
			processor <- struct{}{}
			time.Sleep(duration)
			<-processor
		}
		seeds := slices.Concat(sourceAddresses, []string{"d:1", "e:1", "f:1"})
		for _, address := range seeds {
			c.startServer(address, rpc.ServerOptions{MaxConnections: connectionLimit, Handler: handlerFunc(func(call *rpc.Call) {
				go func() {
					if call.Method == wire.MethodGet {
						useProcessor(readTime)
					}
					call.Respond(wire.EncodeResponse(c.createReply(call), nil))
				}()
			})})
		}
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.dialSource(ctx, address)
			if err != nil {
				return nil, err
			}
			select {
			case processor <- struct{}{}:
				time.Sleep(handshakeTime)
				<-processor
				return conn, nil
			case <-ctx.Done():
				return nil, errors.Join(ctx.Err(), conn.Close())
			}
		}
		var phones sync.WaitGroup
		var readCount, failureCount atomic.Int64
		start := time.Now()
		for range phoneCount {
			phone := c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 4, Seeds: seeds}, dial)
			phones.Go(func() {
				for time.Sleep(rand.N(readInterval)); time.Since(start) < onset+duration; time.Sleep(rand.N(2 * readInterval)) {
					_, err := phone.Get(t.Context(), bucketName, "key", dispatch.GetOptions{})
					if time.Since(start) > onset {
						readCount.Add(1)
						if err != nil {
							failureCount.Add(1)
						}
					}
				}
			})
		}
		phones.Wait()
		require.Positive(t, readCount.Load())
		require.Less(t, failureCount.Load(), readCount.Load()/100, "failures of %d reads", readCount.Load())
	})
}

// The phone's node answers late but is not silent, as under load.
func TestHedgeThatDialsReplacesThePhonesConnection(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // The late answers are sent.
		c := createCluster(t)
		var shouldDelay atomic.Bool
		for _, address := range sourceAddresses {
			c.startServer(address, rpc.ServerOptions{Handler: handlerFunc(func(call *rpc.Call) {
				if call.Method == wire.MethodGet && shouldDelay.Swap(false) {
					time.AfterFunc(2*time.Second, func() { c.serveZeros(call) })
				} else {
					c.serveZeros(call)
				}
			})})
		}
		dialed := make(chan net.Conn, 100)
		phone := c.createDispatcherWithDialer(dispatch.Options{ConnectionLimit: 4, Seeds: sourceAddresses}, func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := c.dialSource(ctx, address)
			if err == nil {
				dialed <- conn
			}
			return conn, err
		})
		for _, isDelayed := range []bool{false, true} {
			shouldDelay.Store(isDelayed)
			require.NoError(t, readInlineRange(t.Context(), phone, 1))
			time.Sleep(5 * time.Second)
		}
		require.Greater(t, len(dialed), 1)
		openCount := 0
		for range len(dialed) {
			if (<-dialed).SetDeadline(time.Time{}) == nil { // It fails for a closed pipe.
				openCount++
			}
		}
		require.Equal(t, 1, openCount)
	})
}
