package replication

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// chunkTransport answers every request with chunk.
type chunkTransport struct{ chunk []byte }

func (chunkTransport) IsConnected(string) bool { return true }

func (c chunkTransport) Send(address string, _ rpc.Request, done func(rpc.Response, error)) {
	reply := &wire.FetchChunkReply{Checksum: object.ComputeChecksum(c.chunk), Lifetime: time.Hour}
	reply.NodeID = routing.NodeID(address)
	go done(wire.EncodeResponse(&wire.Reply{Message: reply, Body: c.chunk}, nil), nil)
}

// blockedSink lacks every chunk, and stores none until isWritable is closed.
type blockedSink struct {
	Sink
	heldBytes  atomic.Int64
	isWritable chan struct{}
}

func (*blockedSink) IsLacking(*wire.FeedRow) (bool, error) { return true, nil }

func (s *blockedSink) ApplyChunk(_ uint64, _ object.ChunkID, _ uint32, body []byte, _ time.Duration) error {
	s.heldBytes.Add(int64(len(body)))
	<-s.isWritable
	return nil
}

func TestSourceWithSlowDiskBoundsItsFetchedChunks(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		config, err := routing.NewConfig(7, "clips", 1, []routing.Destination{{NodeID: "a", Address: "a"}, {NodeID: "b", Address: "b"}, {NodeID: "c", Address: "c"}}, 0)
		require.NoError(t, err)
		caller := &peer.Caller{NodeID: "a", Transport: chunkTransport{make([]byte, object.ChunkSize)}, Health: new(health.Tracker)}
		repair := NewPuller(caller, nil, slog.New(slog.DiscardHandler), nil).newRepair(nil, config, wire.MethodFetchChunk)
		sink := &blockedSink{isWritable: make(chan struct{})}
		repair.sink = sink
		var entries errgroup.Group
		for range 200 {
			results := []error{&storage.MissingChunksError{Chunks: make([]object.ChunkID, 5)}, nil}
			entries.Go(func() error {
				return repair.storeWithChunks(t.Context(), func() (err error) {
					err, results = results[0], results[1:]
					return err
				})
			})
		}
		synctest.Wait()
		heldBytes := sink.heldBytes.Load()
		close(sink.isWritable)
		require.NoError(t, entries.Wait())
		require.Positive(t, heldBytes)
		require.LessOrEqual(t, heldBytes, int64(2*maxFetchedBytes))
	})
}
