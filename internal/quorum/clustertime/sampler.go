package clustertime

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	sampleInterval = 10 * time.Second
	pollInterval   = time.Second
	readTimeout    = time.Second
	// saveInterval bounds the running time that a restart removes from the History.
	saveInterval = time.Minute
)

// Sampler keeps the sample of a Clock recent, so that no write waits for one, and stores its History.
type Sampler struct {
	Clock  *Clock
	Caller *peer.Caller
	Store  *storage.Store
	Logger *slog.Logger
	// ListSources returns the nodes to read, or none. No machine may have most of them.
	ListSources func() []routing.Source

	requests chan struct{}
}

// Register adds the handler that the Samplers of other nodes call. It precedes the other methods.
func (s *Sampler) Register(mux *wire.Mux) {
	s.requests = make(chan struct{}, 1)
	mux.RegisterNonBlocking(wire.MethodReadNodeClock, func(call *rpc.Call, _ func(*rpc.Call)) bool {
		call.Respond(wire.EncodeResponse(&wire.Reply{Message: &wire.ClockReply{Time: s.Clock.wall().UnixNano()}}, nil))
		return true
	})
}

// RequestSample makes Run sample at once if the Clock needs it. It does not block.
func (s *Sampler) RequestSample() {
	select {
	case s.requests <- struct{}{}:
	default:
	}
}

// Run samples and saves until ctx ends.
func (s *Sampler) Run(ctx context.Context) {
	for sampledAt, savedAt := time.Now(), time.Now(); ; {
		isDue := time.Since(sampledAt) >= sampleInterval
		if isDue || s.Clock.NeedsSample() {
			s.sampleClocks(ctx)
		}
		if isDue {
			sampledAt = time.Now()
			isPeriodic := time.Since(savedAt) >= saveInterval
			if isPeriodic {
				savedAt = sampledAt
			}
			if err := s.Clock.saveHistory(s.Store, isPeriodic); err != nil {
				s.Logger.Warn("the history of the cluster's time was not saved", "error", err)
			}
		}
		select {
		case <-time.After(pollInterval):
		case <-s.requests:
		case <-ctx.Done():
			return
		}
	}
}

// sampleClocks adds a sample if most sources answer.
func (s *Sampler) sampleClocks(ctx context.Context) {
	sources := s.ListSources()
	readings := make([]Reading, len(sources))
	var readers sync.WaitGroup
	for index := range sources {
		readers.Go(func() { readings[index] = s.readClock(ctx, &sources[index]) })
	}
	readers.Wait()
	if readings = slices.DeleteFunc(readings, func(reading Reading) bool { return reading.Time.IsZero() }); 2*len(readings) > len(sources) {
		s.Clock.AddSample(readings)
	}
}

// readClock returns the zero Reading after a failure. It bypasses Caller.Health, which would take its latency for that of a write.
func (s *Sampler) readClock(ctx context.Context, source *routing.Source) Reading {
	sentAt := s.Clock.GetUptime()
	var reply wire.ClockReply
	request := rpc.Request{Method: wire.MethodReadNodeClock, Timeout: readTimeout}
	request.Recipient.NodeHash = wire.HashNodeID(source.NodeID)
	response, err := wire.Call(ctx, s.Caller.Transport, s.Caller.Addresses.Resolve(source.NodeID, source.Address), request)
	if err == nil {
		_, err = wire.DecodeResponse(response, &reply)
	}
	if err != nil {
		return Reading{}
	}
	return Reading{Time: time.Unix(0, reply.Time), SentAt: sentAt, ReceivedAt: s.Clock.GetUptime()}
}
