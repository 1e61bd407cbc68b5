package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/clustertime"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// lastClockTimeout is how long a quorum's readings wait for the others.
const lastClockTimeout = 10 * time.Millisecond

// ClockBounds enclose the real time, unless two of the sources' clocks are wrong.
type ClockBounds struct {
	Earliest, Latest time.Time
	Slowest          time.Time // The lowest reading, which may be wrong.
}

// RegisterClock adds the handler that ReadClocks calls.
func (c *Coordinator) RegisterClock(mux *wire.Mux) {
	replica.RegisterFenced(c.Replicas, mux, wire.MethodReadClock, func(context.Context, replica.FencedCall, *wire.Fence) (replica.FencedReply, []byte, error) {
		return &wire.ClockReply{Time: c.Clock().UnixNano()}, nil, nil
	})
}

// ReadClocks asks the sources of config, and needs a quorum.
func (c *Coordinator) ReadClocks(ctx context.Context, config *routing.Config) (ClockBounds, error) {
	readings, err := c.gatherReadings(ctx, config)
	if err != nil {
		return ClockBounds{}, err
	}
	slices.SortFunc(readings, func(first, second clustertime.Reading) int { return first.Time.Compare(second.Time) })
	return ClockBounds{Earliest: readings[max(len(readings)-2, 0)].Time, Latest: readings[min(len(readings)-1, 1)].Time, Slowest: readings[0].Time}, nil
}

func (c *Coordinator) gatherReadings(ctx context.Context, config *routing.Config) (readings []clustertime.Reading, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var timer *time.Timer
	targets, sentAt := config.GetMembers(), c.ClusterClock.GetUptime()
	replies, err := peer.Gather(ctx, c.Caller, peer.Request{Config: config, Targets: targets, Method: wire.MethodReadClock, Message: new(wire.NewFence(config))},
		func(replies *peer.Replies[wire.ClockReply]) bool {
			if timer == nil && config.HasQuorum(replies.Voters) {
				timer = time.AfterFunc(lastClockTimeout, cancel)
			}
			return timer != nil && replies.Responders|replies.Failed == targets
		})
	if timer == nil {
		return nil, err
	}
	receivedAt := c.ClusterClock.GetUptime()
	for index := range replies.Responders.All() {
		readings = append(readings, clustertime.Reading{Time: time.Unix(0, replies.Messages[index].Time), SentAt: sentAt, ReceivedAt: receivedAt})
	}
	return readings, nil
}

// needsClockSample reports whether a write must call refreshClockSample before createDraftToken. That is rare, because
// the node samples in the background. The system bucket has no rules and no versions, and is written before that can start.
func (c *Coordinator) needsClockSample(config *routing.Config) bool {
	return config.PartitionID != routing.SystemBucketID && c.ClusterClock.NeedsSample()
}

// refreshClockSample takes a sample from the sources of config if the background has failed to, so that no partition
// depends on the sources of another.
func (c *Coordinator) refreshClockSample(ctx context.Context, config *routing.Config) error {
	if !c.needsClockSample(config) {
		return nil
	}
	readings, err := c.gatherReadings(ctx, config)
	if err == nil {
		c.ClusterClock.AddSample(readings)
	}
	return err
}

// ReadClockHistory returns the History by which a sweep of config decides what is due.
func (c *Coordinator) ReadClockHistory(ctx context.Context, config *routing.Config) (clustertime.History, error) {
	err := c.refreshClockSample(ctx, config)
	return c.ClusterClock.GetHistory(), err
}

// ReadClusterTime returns the date of a proposal of the successor of config.
func (c *Coordinator) ReadClusterTime(ctx context.Context, config *routing.Config) time.Time {
	_ = c.refreshClockSample(ctx, config) // If config is outdated or has no quorum, the proposal meets that too.
	return c.ClusterClock.GetTime()
}

// getWriteTime returns the date of a write in the partition of config.
func (c *Coordinator) getWriteTime(config *routing.Config) int64 {
	if config.PartitionID == routing.SystemBucketID {
		return c.Clock().UnixNano()
	}
	return c.ClusterClock.GetTime().UnixNano()
}
