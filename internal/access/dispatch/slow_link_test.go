package dispatch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// limitedLink is a Transport whose chunks share a bandwidth equally. A chunk stays in transit after its call has timed out.
type limitedLink struct {
	rpc.Transport
	mutex          sync.Mutex
	bytesPerSecond int
	transits       []*transit
	maxCount       int // Of transits.
}

type transit struct {
	address   string
	isDropped bool
}

func (l *limitedLink) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	if !request.IsBulk {
		l.Transport.Send(address, request, done)
		return
	}
	var once sync.Once
	finish := func(response rpc.Response, err error) { once.Do(func() { done(response, err) }) }
	time.AfterFunc(request.Timeout, func() { finish(rpc.Response{}, rpc.ErrTimeout) })
	go func() {
		if l.carryChunk(address) {
			l.Transport.Send(address, request, finish)
		} else {
			finish(rpc.Response{}, errors.New("dropped"))
		}
	}()
}

func (l *limitedLink) carryChunk(address string) (isDelivered bool) {
	const stepsPerSecond = 200
	own := &transit{address: address}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.transits = append(l.transits, own)
	l.maxCount = max(l.maxCount, len(l.transits))
	for remaining := object.ChunkSize; remaining > 0 && !own.isDropped; {
		remaining -= l.bytesPerSecond / stepsPerSecond / len(l.transits)
		l.mutex.Unlock()
		time.Sleep(time.Second / stepsPerSecond)
		l.mutex.Lock()
	}
	l.transits = slices.DeleteFunc(l.transits, func(other *transit) bool { return other == own })
	return !own.isDropped
}

func (l *limitedLink) IsTransferring(bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.transits) > 0
}

func (*limitedLink) HasSlowResponseWithin(time.Duration) bool { return false }

func (*limitedLink) WasRecentlyThrottled() bool { return false }

func (*limitedLink) IsSendingRequests() bool { return false }

func (*limitedLink) IsTransferringWith(string, bool) bool { return false }

func (*limitedLink) HasInputWithin(time.Duration) bool { return false }

func (*limitedLink) DropSlowRequests() {}

func (*limitedLink) DropBulkConnection(string) {}

func (*limitedLink) DropSlowResponses() bool { return false }

func (l *limitedLink) DropBulkConnections() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, dropped := range l.transits {
		dropped.isDropped = true
	}
}

// setRate returns the most chunks that were in transit together since the last call.
func (l *limitedLink) setRate(bytesPerSecond int) (maxCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maxCount, l.maxCount, l.bytesPerSecond = l.maxCount, 0, bytesPerSecond
	return maxCount
}

func runWithLink(t *testing.T, bytesPerSecond int, test func(*testing.T, *fakeCluster, *limitedLink, *Dispatcher)) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		link := &limitedLink{Transport: &connection{cluster: cluster}, bytesPerSecond: bytesPerSecond}
		defer time.Sleep(time.Hour) // The remaining transits end.
		test(t, cluster, link, New(Options{Transport: link, Seeds: []string{"h"}}))
	})
}

func uploadBytes(ctx context.Context, dispatcher *Dispatcher, data []byte) (object.Entry, error) {
	entry, _, err := dispatcher.UploadBody(ctx, testBucket, "key", bytes.NewReader(data), -1)
	return entry, err
}

func TestTransfersSucceedOnSlowLinks(t *testing.T) {
	data := createRandomBytes(16 * object.ChunkSize)
	for _, bytesPerSecond := range []int{50e3, 250e3, 1e6, 2e6, 3e6, 5e6} {
		runWithLink(t, bytesPerSecond, func(t *testing.T, _ *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
			entry, err := uploadBytes(t.Context(), dispatcher, data)
			require.NoError(t, err, "%d bytes a second", bytesPerSecond)
			received, err := downloadRange(t, dispatcher, entry, object.Range{})
			require.NoError(t, err, "%d bytes a second", bytesPerSecond)
			require.True(t, bytes.Equal(data, received))
		})
	}
}

func TestSlowLinkCarriesOneChunkUntilItIsFast(t *testing.T) {
	runWithLink(t, 250e3, func(t *testing.T, cluster *fakeCluster, link *limitedLink, dispatcher *Dispatcher) {
		cluster.script = answerFrom(scriptedAnswer{delay: 300 * time.Millisecond}, "a", "b", "c") // Slow disks are no slow link.
		measureConcurrency := func(nextRate int) int {
			_, err := uploadBytes(t.Context(), dispatcher, make([]byte, 8*object.ChunkSize))
			require.NoError(t, err)
			return link.setRate(nextRate)
		}
		measureConcurrency(250e3)
		require.Equal(t, 1, measureConcurrency(100e6))
		require.GreaterOrEqual(t, measureConcurrency(100e6), uploadConcurrency)
	})
}

func TestOutageAndCancellationEndTransfersOnAnyLink(t *testing.T) {
	data := make([]byte, 8*object.ChunkSize)
	for bytesPerSecond, maxDuration := range map[int]time.Duration{1e9: DefaultTimeout, 1e6: 5 * DefaultTimeout} {
		runWithLink(t, bytesPerSecond, func(t *testing.T, cluster *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
			cluster.script = func(sent sentRequest) scriptedAnswer {
				return scriptedAnswer{isSilent: sent.Method == wire.MethodPutChunk}
			}
			start := time.Now()
			_, err := uploadBytes(t.Context(), dispatcher, data)
			require.Equal(t, wire.CodeUnavailable, wire.GetCode(err))
			require.LessOrEqual(t, time.Since(start), maxDuration)
		})
	}
	runWithLink(t, 50e3, func(t *testing.T, _ *fakeCluster, _ *limitedLink, dispatcher *Dispatcher) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		start := time.Now()
		_, err := uploadBytes(ctx, dispatcher, data)
		require.Error(t, err)
		require.Equal(t, 10*time.Second, time.Since(start))
	})
}
