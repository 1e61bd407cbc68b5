package dispatch

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// deepQueueLink is a limitedLink in one direction, on which each bulk request waits for a handshake once the pacing has
// dropped the connections.
type deepQueueLink struct {
	*limitedLink
	isUpload       bool
	handshakeDelay time.Duration // mutex guards it.
}

func (l *deepQueueLink) Send(address string, request rpc.Request, done func(rpc.Response, error)) {
	l.mutex.Lock()
	delay := l.handshakeDelay
	l.mutex.Unlock()
	if !request.IsBulk {
		delay = 0
	}
	time.AfterFunc(delay, func() { l.limitedLink.Send(address, request, done) })
}

func (l *deepQueueLink) DropBulkConnections() {
	l.limitedLink.DropBulkConnections()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.handshakeDelay = 2 * time.Second
}

func (l *deepQueueLink) DropBulkConnection(address string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range l.transits {
		current.isDropped = current.isDropped || current.address == address
	}
}

func (l *deepQueueLink) IsTransferringWith(address string, isUpload bool) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return isUpload == l.isUpload && slices.ContainsFunc(l.transits, func(current *transit) bool { return current.address == address })
}

func TestChunkCrossesASlowLinkWithADeepQueueOnce(t *testing.T) {
	const bytesPerSecond = 50_000
	const maxDuration = object.ChunkSize * time.Second / bytesPerSecond * 3 / 2
	runWithLink(t, bytesPerSecond, func(t *testing.T, _ *fakeCluster, link *limitedLink, _ *Dispatcher) {
		data, startedAt := createRandomBytes(object.ChunkSize), time.Now()
		entry, err := uploadBytes(t.Context(), New(Options{Transport: &deepQueueLink{limitedLink: link, isUpload: true}, Seeds: []string{"h"}}), data)
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), maxDuration)

		startedAt = time.Now()
		received, err := downloadRange(t, New(Options{Transport: &deepQueueLink{limitedLink: link}, Seeds: []string{"h"}}), entry, object.Range{})
		require.NoError(t, err)
		require.True(t, slices.Equal(data, received))
		require.Less(t, time.Since(startedAt), maxDuration)
	})
}
