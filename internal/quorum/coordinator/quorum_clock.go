package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Lifecycle rules compare times, so one wrong clock must decide neither an object's time nor that of its expiry (B2).

const (
	// lastClockTimeout is how long a quorum's readings wait for the others.
	lastClockTimeout = 10 * time.Millisecond
	// clockSampleLifetime bounds the drift of the monotonic clock by which a sample advances.
	clockSampleLifetime = time.Minute
)

// ClockBounds enclose the real time, unless two of the sources' clocks are wrong.
type ClockBounds struct {
	Earliest, Latest time.Time
	Slowest          time.Time // The lowest reading, which may be wrong.
}

type clockSample struct {
	latest    int64
	sampledAt time.Time // Only its monotonic reading counts.
}

// RegisterClock adds the handler that ReadClocks calls.
func (c *Coordinator) RegisterClock(mux *wire.Mux) {
	replica.RegisterFenced(c.Replicas, mux, wire.MethodReadClock, func(context.Context, replica.FencedCall, *wire.Fence) (replica.FencedReply, []byte, error) {
		return &wire.ClockReply{Time: c.Clock().UnixNano()}, nil, nil
	})
}

// ReadClocks asks the sources of config, and needs a quorum.
func (c *Coordinator) ReadClocks(ctx context.Context, config *routing.Config) (ClockBounds, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	targets := config.GetMembers()
	replies, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: targets, Method: wire.MethodReadClock, Message: new(wire.NewFence(config))},
		func(replies *peer.Replies[wire.ClockReply]) bool {
			if timer == nil && config.HasQuorum(replies.Voters) {
				timer = time.AfterFunc(lastClockTimeout, cancel)
			}
			return timer != nil && replies.Responders|replies.Failed == targets
		})
	if timer == nil {
		return ClockBounds{}, err
	}
	var times []int64
	for index := range replies.Responders.All() {
		times = append(times, replies.Messages[index].Time)
	}
	slices.Sort(times)
	return ClockBounds{Earliest: time.Unix(0, times[max(len(times)-2, 0)]), Latest: time.Unix(0, times[min(len(times)-1, 1)]),
		Slowest: time.Unix(0, times[0])}, nil
}

func (c *Coordinator) findClockSample(config *routing.Config) (sample clockSample, isFound bool) {
	stored, _ := c.clockSamples.Load(config.PartitionID)
	sample, isFound = stored.(clockSample)
	return sample, isFound
}

// needsClockSample reports whether a write must call refreshClockSample before createDraftToken.
func (c *Coordinator) needsClockSample(config *routing.Config) bool {
	if config.Settings.Lifecycle == "" {
		return false
	}
	sample, isFound := c.findClockSample(config)
	return !isFound || time.Since(sample.sampledAt) > clockSampleLifetime
}

func (c *Coordinator) refreshClockSample(ctx context.Context, config *routing.Config) error {
	if !c.needsClockSample(config) {
		return nil
	}
	bounds, err := c.ReadClocks(ctx, config)
	if err == nil {
		c.clockSamples.Store(config.PartitionID, clockSample{bounds.Latest.UnixNano(), time.Now()})
	}
	return err
}

// getWriteTime returns this node's time, unless the bucket has lifecycle rules and the other sources show that to be slow.
func (c *Coordinator) getWriteTime(config *routing.Config) int64 {
	now := c.Clock().UnixNano()
	if config.Settings.Lifecycle == "" {
		return now
	} else if sample, isFound := c.findClockSample(config); isFound {
		return max(now, sample.latest+int64(time.Since(sample.sampledAt)))
	}
	return now
}
