package admin

import (
	"context"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	partitionConcurrency = 64
	deletionCheckTimeout = 500 * time.Millisecond
)

// polledPartition is the newest config that the sources of a partition know, and their reports.
type polledPartition struct {
	config *routing.Config
	view   monitor.View
}

func (s *Service) pollPartition(ctx context.Context, known *routing.Config) polledPartition {
	config, view := s.collector.PollBucket(ctx, known)
	s.options.Directory.AdvanceConfig(config)
	return polledPartition{config, view}
}

// pollRoot polls the root of the bucket that has name now, even if this node has not seen a re-creation yet.
func (s *Service) pollRoot(ctx context.Context, name string) (polledPartition, error) {
	for {
		known, err := s.options.Directory.LookupName(ctx, name)
		if err != nil { // A renaming needs a quorum, and so may wait for a forced recovery.
			if known = s.options.Directory.FindSuperseded(name); known != nil {
				err = nil
			}
		}
		if err != nil {
			return polledPartition{}, err
		}
		root := s.pollPartition(ctx, known)
		if root.config.Status == routing.StatusDeleted {
			continue
		}
		if root.view.GetHealth(root.config) != adminapi.HealthWaiting || !s.isDeletionRecorded(ctx, root.config.PartitionID) {
			return root, nil
		}
	}
}

// isDeletionRecorded is false if the system bucket does not answer, because an operator needs the report most in an outage.
func (s *Service) isDeletionRecorded(ctx context.Context, bucketID routing.PartitionID) bool {
	ctx, cancel := context.WithTimeout(ctx, deletionCheckTimeout)
	defer cancel()
	config, err := s.options.Directory.ReadConfig(ctx, bucketID)
	return err == nil && config.Status == routing.StatusDeleted
}

// pollPartitions polls up to limit consecutive partitions of the bucket called name, from the one that covers the
// routing key startAt. It returns at least one, and needs no quorum.
func (s *Service) pollPartitions(ctx context.Context, name, startAt string, limit int) ([]polledPartition, error) {
	root, err := s.pollRoot(ctx, name)
	if err != nil || root.config.Interval.Contains(startAt) && (limit == 1 || root.config.Interval.IsWhole()) {
		return []polledPartition{root}, err
	}
	s.refreshDirectory(ctx)
	polled := s.pollKnownPartitions(ctx, root, startAt, limit)
	var partitions []polledPartition
	for from := startAt; ; {
		known, err := s.options.Directory.Lookup(ctx, wire.LookupRequest{PartitionID: root.config.PartitionID, RoutingKey: from})
		if err != nil {
			return nil, err
		}
		partition, isPolled := polled[known.PartitionID]
		if !isPolled {
			partition = s.pollPartition(ctx, known)
		}
		switch delete(polled, known.PartitionID); {
		case partition.config.Status == routing.StatusDeleted:
			return nil, wire.NewError(wire.CodeUnavailable, "bucket %s was deleted during the request", name)
		case !partition.config.Interval.Contains(from): // It has split, which the node's copy of the directory now shows.
			continue
		}
		if partitions, from = append(partitions, partition), partition.config.Interval.End; from == "" || len(partitions) == limit {
			return partitions, nil
		}
	}
}

// pollKnownPartitions is pollPartitions for the partitions in this node's copy of the directory, in parallel.
func (s *Service) pollKnownPartitions(ctx context.Context, root polledPartition, startAt string, limit int) map[routing.PartitionID]polledPartition {
	known := slices.DeleteFunc(s.options.Directory.ListBucketPartitions(root.config)[1:], func(config *routing.Config) bool {
		return config.Interval.End != "" && config.Interval.End <= startAt
	})
	results := make([]polledPartition, min(len(known), limit))
	var group errgroup.Group
	group.SetLimit(partitionConcurrency)
	for index := range results {
		group.Go(func() error {
			results[index] = s.pollPartition(ctx, known[index])
			return nil
		})
	}
	_ = group.Wait() // No poll fails.
	polled := map[routing.PartitionID]polledPartition{root.config.PartitionID: root}
	for _, result := range results {
		polled[result.config.PartitionID] = result
	}
	return polled
}

// proposeToPartitions is proposeByName for the partitions that selectPartitions returns, in parallel. A bucket with one
// partition is always selected. A failure in one partition does not stop the others.
func (s *Service) proposeToPartitions(ctx context.Context, name string, selectPartitions func([]polledPartition) ([]*routing.Config, error),
	plan func(*routing.Config) (*routing.Config, error),
) ([]*routing.Config, error) {
	if known := s.options.Directory.GetConfigByName(name); known == nil || known.Interval.IsWhole() {
		root, err := s.proposeByName(ctx, name, func(current *routing.Config) (*routing.Config, error) {
			if !current.Interval.IsWhole() {
				return nil, nil
			}
			return plan(current)
		})
		if err != nil || root.Interval.IsWhole() {
			return []*routing.Config{root}, err
		}
	}
	partitions, err := s.pollPartitions(ctx, name, "", math.MaxInt)
	if err != nil {
		return nil, err
	}
	configs, err := selectPartitions(partitions)
	if err != nil {
		return nil, err
	}
	var group errgroup.Group
	group.SetLimit(partitionConcurrency)
	for index, config := range configs {
		group.Go(func() (err error) {
			configs[index], err = s.options.Reconfigurer.Propose(ctx, config.PartitionID, plan)
			return err
		})
	}
	return configs, group.Wait()
}
