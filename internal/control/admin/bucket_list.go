package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	listRefreshTimeout = 3 * time.Second
	// maxListReportAge is how long the later pages of a list reuse the nodes' reports.
	maxListReportAge = 2 * time.Second
)

func (s *Service) listBuckets(ctx context.Context, principal caller, request *adminapi.BucketPageRequest) (*adminapi.Page[adminapi.BucketSummary], error) {
	refreshContext, cancel := context.WithTimeout(ctx, listRefreshTimeout)
	defer cancel()
	if err := s.options.Directory.Refresh(refreshContext); err != nil {
		return nil, wire.NewError(wire.CodeUnavailable, "the list of buckets needs the system bucket, which does not answer: %v", err)
	}
	if err := s.options.Directory.CheckRestored(refreshContext, "further buckets"); err != nil {
		return nil, err
	}
	if polledAt := s.listPolledAt.Load(); request.StartAfter == "" || polledAt == nil || time.Since(*polledAt) > maxListReportAge {
		s.collector.PollNodes(ctx, true)
		s.listPolledAt.Store(new(time.Now()))
	}
	snapshot := s.placer.TakeSnapshot()
	buckets := slices.DeleteFunc(groupByBucket(snapshot.Configs), func(partitions []*routing.Config) bool {
		return !principal.canList(partitions[0]) || !strings.Contains(partitions[0].Name, request.Contains) || len(selectPartitionsOnNode(partitions, request.NodeID)) == 0
	})
	return selectPage(buckets, &request.PageRequest, func(partitions []*routing.Config) string { return partitions[0].Name },
		func(partitions []*routing.Config) adminapi.BucketSummary {
			return summarizeBucket(snapshot, partitions)
		}), nil
}

func (s *Service) listConfigs(ctx context.Context, principal caller, request *adminapi.PageRequest) (*adminapi.Page[[]byte], error) {
	if err := s.options.Directory.Refresh(ctx); err != nil { // After a failover, a later page may be this node's first.
		return nil, err
	}
	if err := s.options.Directory.CheckRestored(ctx, "further buckets"); err != nil {
		return nil, err
	}
	configs := slices.DeleteFunc(s.options.Directory.ListPartitions(), func(config *routing.Config) bool { return !principal.canList(config) })
	return selectPage(configs, request, func(config *routing.Config) string { return config.Name + object.KeySeparator + config.Interval.Start },
		func(config *routing.Config) []byte { return wire.Encode(config) }), nil
}

func (s *Service) listBucketNames(ctx context.Context, principal caller, request *adminapi.PageRequest) (*adminapi.Page[adminapi.BucketName], error) {
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	if err := s.options.Directory.CheckRestored(ctx, "further buckets"); err != nil {
		return nil, err
	}
	roots := slices.DeleteFunc(s.options.Directory.ListPartitions(), func(config *routing.Config) bool { return !config.IsRoot() || !principal.canList(config) })
	return selectPage(roots, request, func(root *routing.Config) string { return root.Name }, func(root *routing.Config) adminapi.BucketName {
		return adminapi.BucketName{Name: root.Name, CreatedAt: adminapi.DecodeTime(root.Settings.CreatedAt)}
	}), nil
}

// canList reports whether config is of a user's bucket that the caller may read.
func (c caller) canList(config *routing.Config) bool {
	return config.PartitionID != routing.SystemBucketID && c.hasRight(config, directory.RightRead)
}

// groupByBucket returns the partitions of each bucket whose root is in configs, in key order.
func groupByBucket(configs []*routing.Config) (buckets [][]*routing.Config) {
	children := map[routing.PartitionID][]*routing.Config{}
	for _, config := range configs {
		if config.IsRoot() {
			buckets = append(buckets, []*routing.Config{config})
		} else {
			children[config.RootID] = append(children[config.RootID], config)
		}
	}
	for index, partitions := range buckets {
		buckets[index] = append(partitions, children[partitions[0].PartitionID]...)
		slices.SortFunc(buckets[index], func(left, right *routing.Config) int {
			return strings.Compare(left.Interval.Start, right.Interval.Start)
		})
	}
	return buckets
}

// selectPartitionsOnNode returns the partitions of which nodeID is a source, or all if it is "".
func selectPartitionsOnNode(partitions []*routing.Config, nodeID routing.NodeID) []*routing.Config {
	if nodeID == "" {
		return partitions
	}
	return slices.DeleteFunc(slices.Clone(partitions), func(config *routing.Config) bool { return config.FindSource(nodeID) == nil })
}

// listBusiestBuckets returns up to limit buckets, by the request rates of their partitions on nodeID. It summarizes only those partitions.
func listBusiestBuckets(snapshot *monitor.Snapshot, nodeID routing.NodeID, limit int) (busiest []adminapi.BucketSummary) {
	type candidate struct {
		name        string // That of a child's config may be outdated.
		partitions  []*routing.Config
		requestRate float64
	}
	var candidates []candidate
	for _, partitions := range groupByBucket(snapshot.Configs) {
		added := candidate{name: partitions[0].Name, partitions: selectPartitionsOnNode(partitions, nodeID)}
		for _, config := range added.partitions {
			added.requestRate += snapshot.GetLoad(config).RequestRate
		}
		if len(added.partitions) > 0 && partitions[0].PartitionID != routing.SystemBucketID {
			candidates = append(candidates, added)
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.requestRate, left.requestRate), cmp.Compare(left.name, right.name))
	})
	for _, selected := range candidates[:min(len(candidates), limit)] {
		summary := summarizeBucket(snapshot, selected.partitions)
		summary.Name = selected.name
		busiest = append(busiest, summary)
	}
	return busiest
}

func summarizeBucket(snapshot *monitor.Snapshot, partitions []*routing.Config) adminapi.BucketSummary {
	root := partitions[0]
	summary := adminapi.BucketSummary{Name: root.Name, Version: root.Version, CreatedAt: adminapi.DecodeTime(root.Settings.CreatedAt), PartitionCount: len(partitions)}
	for _, config := range partitions {
		summary.AddPartition(config.Interval, new(snapshot.DiagnoseBucket(config, snapshot.Now, snapshot.DeadTimeout)))
		if summary.NodeIDs = append(summary.NodeIDs, listSourceNodes(config)...); config.IsMoving() && summary.Move == nil {
			summary.Move = adminapi.NewMove(config)
		}
		if config.IsSplitting() {
			summary.SplittingCount++
		}
	}
	if len(partitions) > 1 {
		slices.Sort(summary.NodeIDs)
		summary.NodeIDs = slices.Compact(summary.NodeIDs)
	}
	return summary
}
