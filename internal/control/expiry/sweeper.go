// Package expiry applies the lifecycle rules of buckets to their objects and versions (docs/reference/lifecycle.md).
package expiry

import (
	"context"
	"log/slog"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

const maxPollInterval = time.Minute

// Sweeper sweeps the partitions of which its node is a source. The sources take turns, so each sweeps once a day, and the
// next one takes the turn of one that is down. Concurrent sweeps are harmless (B1).
type Sweeper struct {
	NodeID      routing.NodeID
	Replicas    *replica.Registry
	Coordinator *coordinator.Coordinator
	Logger      *slog.Logger
	Day         time.Duration

	finished map[routing.PartitionID]turn
}

// turn is a period in which one source sweeps a partition. A change of the bucket's settings starts another.
type turn struct{ number, stateVersion uint64 }

// Run sweeps until ctx ends.
func (s *Sweeper) Run(ctx context.Context) {
	for clock.Sleep(ctx, min(s.Day/20, maxPollInterval)) == nil {
		s.sweepDuePartitions(ctx)
	}
}

func (s *Sweeper) sweepDuePartitions(ctx context.Context) {
	finished := map[routing.PartitionID]turn{}
	for _, local := range s.Replicas.ListReplicas() {
		config := local.GetConfig()
		if config.Settings.Lifecycle == "" || config.Status != routing.StatusOpen || config.Settings.Site.Role != routing.RolePrimary || config.IsView() {
			continue
		}
		current := s.findTurn(config)
		if s.finished[config.PartitionID] != current && s.isOwnTurn(ctx, config, current) {
			if err := s.SweepPartition(ctx, config); err != nil {
				if ctx.Err() == nil {
					s.Logger.Warn("a lifecycle sweep failed and will be retried", "bucket", config.Name, "interval", config.Interval.String(), "error", err)
				}
				continue
			}
		}
		finished[config.PartitionID] = current
	}
	s.finished = finished
}

// findTurn offsets the turns by the partition's ID, which spreads a node's sweeps over the day.
func (s *Sweeper) findTurn(config *routing.Config) turn {
	now := uint64(s.Coordinator.ClusterClock.GetTime().UnixNano())
	return turn{(now + uint64(config.PartitionID)%uint64(s.Day)) / uint64(s.Day/routing.CopyCount), config.StateVersion}
}

// isOwnTurn reports whether this node is the first source, from that of current on, that serves clients and answers.
func (s *Sweeper) isOwnTurn(ctx context.Context, config *routing.Config, current turn) bool {
	var preceding routing.Set
	for offset := range uint64(len(config.Sources)) {
		index := int((current.number + offset) % uint64(len(config.Sources)))
		if source := &config.Sources[index]; !source.ServesClients() {
			continue
		} else if source.NodeID == s.NodeID {
			return s.Coordinator.Caller.SelectResponsive(ctx, config, preceding) == 0
		}
		preceding |= routing.NewSet(index)
	}
	return false
}

// SweepPartition deletes what the rules of config have expired in its interval (B2).
func (s *Sweeper) SweepPartition(ctx context.Context, config *routing.Config) error {
	history, err := s.Coordinator.ReadClockHistory(ctx, config)
	if err != nil {
		return err
	}
	sweep := partitionSweep{coordinator: s.Coordinator, config: config, rules: lifecycle.Decode(config.Settings.Lifecycle), history: history, day: s.Day}
	err = sweep.expireKeys(ctx)
	if deletedCount, removedCount := sweep.deletedCount.Load(), sweep.removedCount.Load(); deletedCount+removedCount > 0 {
		s.Logger.Info("lifecycle rules applied", "bucket", config.Name, "interval", config.Interval.String(), "deleted_objects", deletedCount, "removed_versions", removedCount)
	}
	return err
}
