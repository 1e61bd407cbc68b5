package admin

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const defaultStatusBucketLimit = 100

func (s *Service) getStatus(ctx context.Context, _ caller, request *adminapi.StatusRequest) (*adminapi.Status, error) {
	snapshot, isDirectoryAvailable, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	status := &adminapi.Status{ObservedAt: snapshot.Now.UTC(), ObservedBy: s.options.Self.NodeID, IsDirectoryAvailable: isDirectoryAvailable,
		SystemNodeIDs: listSourceNodes(s.options.Directory.GetSystemConfig()), Nodes: summarizeNodes(snapshot),
		Rebalance: s.placer.MeasureRebalance(snapshot), Limits: s.placer.GetLimits(), ClusterVersion: s.options.Directory.GetClusterVersion()}
	summarizeBuckets(status, snapshot, min(cmp.Or(max(request.BucketLimit, 0), defaultStatusBucketLimit), adminapi.MaxPageSize))
	if request.BusiestLimit > 0 {
		status.BusiestBuckets = listBusiestBuckets(snapshot, request.BusiestNodeID, min(request.BusiestLimit, defaultStatusBucketLimit))
	}
	if request.UsageLimit > 0 {
		status.Usages = listTopUsages(snapshot, min(request.UsageLimit, defaultStatusBucketLimit))
	}
	status.Standbys = s.options.Standbys.ListStandbys(ctx, defaultStatusBucketLimit)
	draining := slices.DeleteFunc(slices.Clone(snapshot.Nodes), func(record *directory.NodeRecord) bool { return !record.IsDraining })
	status.Drains = s.placer.MeasureDrains(snapshot, draining, isDirectoryAvailable)
	summarizeColocation(status, snapshot)
	for _, node := range status.Nodes {
		status.RequestRate += node.RequestRate
		if node.State != adminapi.NodeUp && status.Health != adminapi.HealthWaiting {
			status.Health = adminapi.HealthDegraded
		}
	}
	return status, nil
}

// summarizeBuckets sets the health, the totals and the limit worst buckets of status.
func summarizeBuckets(status *adminapi.Status, snapshot *monitor.Snapshot, limit int) {
	var total monitor.Load
	byHealth := map[adminapi.Health][][]*routing.Config{}
	for _, partitions := range groupByBucket(snapshot.Configs) {
		worst := adminapi.HealthOK
		for _, config := range partitions {
			if health := snapshot.GetHealth(config); health.IsWorseThan(worst) {
				worst = health
			}
			if config.IsSplitting() {
				status.SplittingCount++
			}
			if config.PartitionID != routing.SystemBucketID {
				load := snapshot.GetLoad(config)
				status.PartitionCount++
				status.ObjectCount += load.ObjectCount
				status.ByteCount += load.ByteCount
				total.RequestRate += load.RequestRate
				total.StaleRequestRate += load.StaleRequestRate
			}
		}
		if worst != adminapi.HealthOK {
			byHealth[worst] = append(byHealth[worst], partitions)
		}
		if slices.ContainsFunc(partitions, (*routing.Config).IsMoving) {
			status.MovingCount++
		}
		if partitions[0].PartitionID != routing.SystemBucketID {
			status.BucketCount++
		}
	}
	status.StaleShare, status.Buckets = total.GetStaleShare(), []adminapi.BucketSummary{}
	status.WaitingCount, status.DegradedCount = len(byHealth[adminapi.HealthWaiting]), len(byHealth[adminapi.HealthDegraded])
	for _, health := range adminapi.HealthOrder {
		buckets := byHealth[health]
		slices.SortFunc(buckets, func(left, right []*routing.Config) int { return cmp.Compare(getSortKey(left[0]), getSortKey(right[0])) })
		for _, partitions := range buckets[:min(len(buckets), limit-len(status.Buckets))] {
			status.Buckets = append(status.Buckets, summarizeBucket(snapshot, partitions))
		}
	}
	if status.Health = adminapi.HealthOK; len(status.Buckets) > 0 {
		status.Health = status.Buckets[0].Health
	}
}

// summarizeColocation counts the partitions that a rebalance could spread over more zones or servers. Copies that share a server degrade the cluster.
func summarizeColocation(status *adminapi.Status, snapshot *monitor.Snapshot) {
	var locations []placement.Location
	for _, record := range directory.SelectDataNodes(snapshot.Nodes, snapshot.SystemConfig) {
		if !snapshot.IsDead(record.NodeID) {
			locations = append(locations, placement.GetLocation(record.Zone, record.Address))
		}
	}
	possible := placement.MeasureSpread(locations)
	for _, config := range snapshot.Configs {
		spread := placement.MeasureSpread(placement.ListSourceLocations(config, monitor.SelectFinalSources(config)))
		if !spread.IsBelow(possible) {
			continue
		}
		if status.ColocatedCount++; status.ColocatedBucket == "" || config.Name < status.ColocatedBucket {
			status.ColocatedBucket = config.Name
		}
		if spread.HasFewerHosts(possible) && adminapi.HealthDegraded.IsWorseThan(status.Health) {
			status.Health = adminapi.HealthDegraded
		}
	}
}

// getSortKey orders the system bucket first, because other buckets may wait for it.
func getSortKey(config *routing.Config) string {
	if config.PartitionID == routing.SystemBucketID {
		return ""
	}
	return config.Name
}

func (s *Service) listNodes(ctx context.Context, _ caller, request *adminapi.PageRequest) (*adminapi.Page[adminapi.Node], error) {
	snapshot, _, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	return selectPage(summarizeNodes(snapshot), request, func(node adminapi.Node) string { return string(node.ID) },
		func(node adminapi.Node) adminapi.Node { return node }), nil
}

func newNodeIdentity(record *directory.NodeRecord) adminapi.NodeIdentity {
	return adminapi.NodeIdentity{ID: record.NodeID, Address: record.Address, Zone: record.Zone, S3Endpoint: record.S3Endpoint}
}

// summarizeNodes returns the nodes that have not been removed, ordered by ID.
func summarizeNodes(snapshot *monitor.Snapshot) []adminapi.Node {
	nodes, byID := make([]adminapi.Node, 0, len(snapshot.Nodes)), map[routing.NodeID]*adminapi.Node{}
	for _, record := range snapshot.Nodes {
		if !record.IsRemoved {
			nodes = append(nodes, newNode(snapshot, record))
			byID[record.NodeID] = &nodes[len(nodes)-1]
		}
	}
	for _, config := range snapshot.Configs {
		recovering := config.GetMembers() &^ snapshot.SelectVoters(config) &^ snapshot.SelectDown(config)
		lagging := snapshot.SelectLagging(config)
		if child := config.GetChildView(); child != nil {
			for _, source := range child.Sources {
				if node := byID[source.NodeID]; node != nil {
					node.MoveCount++
				}
			}
		}
		for index := range config.Sources {
			node := byID[config.Sources[index].NodeID]
			if node == nil {
				continue
			}
			node.SourceCount++
			if recovering.Contains(index) {
				node.RecoveringCount++
			}
			if lagging.Contains(index) {
				node.LaggingCount++
			}
			if config.IsMoving() && (config.Move.From == node.ID || config.Move.To == node.ID) {
				node.MoveCount++
			}
			if config.PartitionID == routing.SystemBucketID {
				node.IsSystemSource = true
				continue
			}
			report := snapshot.GetNode(node.ID).Copies[config.PartitionID]
			node.ObjectCount += report.ObjectCount
			node.ByteCount += report.ByteCount
		}
	}
	return nodes
}

func newNode(snapshot *monitor.Snapshot, record *directory.NodeRecord) adminapi.Node {
	view := snapshot.GetNode(record.NodeID)
	node := adminapi.Node{NodeIdentity: newNodeIdentity(record), State: adminapi.NodeUp, IsDraining: record.IsDraining,
		IsNearlyFull: view.Report.IsNearlyFull, DiskTotalBytes: view.Report.DiskTotalBytes, DiskFreeBytes: view.Report.DiskFreeBytes,
		UnerasedSeconds: int64(view.Report.DeadBodyAge.Seconds()), IsErasureOverdue: view.Report.IsErasureOverdue,
		UnreferencedBytes: view.Report.UnreferencedBytes, Build: view.Report.Build, Versions: version.Range{Min: view.Report.MinVersion, Max: view.Report.MaxVersion}}
	if !view.IsDown() {
		node.RequestRate, node.Traffic = view.Report.RequestRate, adminapi.Traffic(view.Report.Traffic)
		return node
	}
	if node.State, node.DownSince = adminapi.NodeDown, snapshot.Now.Add(-time.Since(view.DownSince)).UTC(); snapshot.IsDead(record.NodeID) {
		node.State = adminapi.NodeDead
	}
	return node
}
