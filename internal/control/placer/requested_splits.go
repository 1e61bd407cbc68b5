package placer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// SplitRecord holds the splits of one bucket that operators have requested. It stays in the directory, under the
// bucket's ID, until they have all settled.
type SplitRecord struct {
	BucketID routing.PartitionID `json:"bucket_id"`
	Revision uint64              `json:"revision"` // Drawn at random for each change.
	Points   []string            `json:"points"`   // In key order.
	// PartitionCount is 0 unless a request needs more points than a record holds. Further ones are added once Points serve.
	PartitionCount int `json:"parts,omitempty"`
}

// SplitTable is the directory's table of SplitRecords.
type SplitTable interface {
	Table[SplitRecord]
	List() []*SplitRecord
}

// listInnerPoints returns the points at which the partition of config has yet to split.
func (r *SplitRecord) listInnerPoints(config *routing.Config) []string {
	first, isStart := slices.BinarySearch(r.Points, config.Interval.Start)
	if isStart {
		first++
	}
	if config.Interval.End == "" {
		return r.Points[first:]
	}
	end, _ := slices.BinarySearch(r.Points, config.Interval.End)
	return r.Points[first:end]
}

// ListServingStarts returns the sorted starts of the bucket's partitions, without those whose split has not settled.
func ListServingStarts(snapshot *monitor.Snapshot, bucketID routing.PartitionID) (starts []string) {
	isUnsettled := map[routing.PartitionID]bool{}
	for _, config := range snapshot.Configs {
		if config.GetSplitStep() != routing.SplitNone {
			isUnsettled[config.Split.ChildID] = true
		}
	}
	for _, config := range snapshot.Configs {
		if config.GetBucketID() == bucketID && !isUnsettled[config.PartitionID] {
			starts = append(starts, config.Interval.Start)
		}
	}
	slices.Sort(starts)
	return starts
}

// CountQueued returns the number of points in the partition of config at which no split has started.
func (r *SplitRecord) CountQueued(config *routing.Config) int {
	points := r.listInnerPoints(config)
	if config.IsSplitting() && slices.Contains(points, config.Split.Point) {
		return len(points) - 1
	}
	return len(points)
}

// CountMissing returns how many splits the record needs beyond starts, which is sorted.
func (r *SplitRecord) CountMissing(starts []string) int {
	return max(r.countMissingPoints(starts), r.PartitionCount-len(starts))
}

// NeedsPoints reports whether all points are in starts, which is sorted, and PartitionCount has not been reached.
func (r *SplitRecord) NeedsPoints(starts []string) bool {
	return len(starts) < r.PartitionCount && r.countMissingPoints(starts) == 0
}

func (r *SplitRecord) countMissingPoints(starts []string) (missingCount int) {
	for _, point := range r.Points {
		if _, isFound := slices.BinarySearch(starts, point); !isFound {
			missingCount++
		}
	}
	return missingCount
}

// takeSnapshotWithSplits also returns the records that the directory held both before and after the snapshot. A
// cancellation deletes its record and then changes every config, so no split of that record starts afterwards.
func (p *Placer) takeSnapshotWithSplits(ctx context.Context) (*monitor.Snapshot, []*SplitRecord) {
	if p.options.Splits == nil {
		return p.TakeSnapshot(), nil
	}
	records, snapshot := p.options.Splits.List(), p.TakeSnapshot()
	if len(records) == 0 || !p.refreshDirectory(ctx) {
		return snapshot, nil
	}
	return snapshot, slices.DeleteFunc(records, func(record *SplitRecord) bool { return !p.isUnchanged(record) })
}

// refreshDirectory reports whether the system bucket has answered within the timeout of a proposal.
func (p *Placer) refreshDirectory(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	return p.options.RefreshDirectory(ctx) == nil
}

// isUnchanged reports whether this node's copy of the directory still holds record.
func (p *Placer) isUnchanged(record *SplitRecord) bool {
	current, isFound := p.options.Splits.Get(record.BucketID.String())
	return isFound && current.Revision == record.Revision
}

// planRequestedSplits splits each partition at the middle one of its points, so that parent and child then continue in
// parallel. It returns why a partition waits, if one does.
func (p *pass) planRequestedSplits(record *SplitRecord) (waitReason string) {
	p.countMoves()
	var partitions []*routing.Config
	for _, config := range p.Configs {
		if config.GetBucketID() == record.BucketID && len(record.listInnerPoints(config)) > 0 {
			partitions = append(partitions, config)
		}
	}
	// The longest chains of splits start first.
	slices.SortFunc(partitions, func(left, right *routing.Config) int {
		return cmp.Or(cmp.Compare(len(record.listInnerPoints(right)), len(record.listInnerPoints(left))), cmp.Compare(left.Interval.Start, right.Interval.Start))
	})
	for _, config := range partitions {
		if reason := p.startRequestedSplit(config, record); reason != "" && waitReason == "" {
			waitReason = adminapi.DescribePartition(config.Name, config.Interval) + ": " + reason
		}
	}
	return waitReason
}

// startRequestedSplit returns the reason for a wait, unless that ends by itself shortly.
func (p *pass) startRequestedSplit(config *routing.Config, record *SplitRecord) (waitReason string) {
	child, points := config.GetChildView(), record.listInnerPoints(config)
	switch {
	case p.GetHealth(config) == adminapi.HealthWaiting || config.IsMoving() || child != nil && p.SelectDown(child) != 0:
		return p.DiagnoseBucket(config, p.Now, p.DeadTimeout).Reason
	case config.GetSplitStep() != routing.SplitNone || p.isDeferred(config.PartitionID) || len(p.actions) >= maxActionCount:
		return ""
	case p.limits.MovesPerNode == 0:
		return pausedReason
	case p.isTaken[config.PartitionID]:
		return "a copy on a dead or draining node moves first"
	case config.Split != nil && config.Split.Record.AbortReason != "" && p.hasEndedWithin(config.Split.Record, retryDelay):
		return "the split is repeated, because it was aborted: " + config.Split.Record.AbortReason
	case slices.ContainsFunc(config.Sources, func(source routing.Source) bool { return p.isAtLimit(source.NodeID) }):
		return ""
	}
	middle := len(points) / 2
	byteCount := p.GetLoad(config).EstimateDiskBytes() * int64(len(points)-middle) / int64(len(points)+1)
	destinations, err := placement.ChooseChildSources(p.candidates, config, placement.Child{ByteCount: byteCount, SiblingCounts: p.getSiblingCounts(config.GetBucketID())})
	if errors.Is(err, placement.ErrBusy) && !slices.ContainsFunc(p.candidates, func(node *placement.Node) bool { return node.IsDown }) {
		return ""
	} else if err != nil {
		return err.Error()
	}
	p.occupySplitNodes(config, destinations)
	p.isTaken[config.PartitionID] = true
	p.actions = append(p.actions, action{partitionID: config.PartitionID, splitRecord: record, plan: func(current *routing.Config) (*routing.Config, error) {
		if !canStartPlannedSplit(current, config) {
			return nil, nil
		}
		return current.StartSplit(points[middle], destinations, p.Now.UnixNano())
	}})
	return ""
}

func (p *pass) occupySplitNodes(parent *routing.Config, destinations []routing.Destination) {
	for _, source := range parent.Sources {
		p.occupyNodes(source.NodeID)
	}
	for _, destination := range destinations {
		p.occupyNodes(destination.NodeID)
	}
}

// finishSplitRecords deletes the records whose partitions all serve, or whose bucket is deleted.
func (p *Placer) finishSplitRecords(ctx context.Context, records []*SplitRecord, snapshot *monitor.Snapshot) {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	for _, record := range records {
		if starts := ListServingStarts(snapshot, record.BucketID); slices.Contains(starts, "") && record.CountMissing(starts) > 0 {
			continue
		}
		err := p.options.Splits.Update(ctx, record.BucketID.String(), func(current *SplitRecord) (*SplitRecord, error) {
			if current != nil && current.Revision != record.Revision {
				return current, nil
			}
			return nil, nil
		})
		if err != nil && ctx.Err() == nil {
			p.options.Logger.Warn("placer could not record the end of the requested splits", "bucket_id", record.BucketID, "error", err)
		}
	}
}

// GetSplitWaitReason returns why the requested splits of a bucket did not advance in the last pass, or "".
func (p *Placer) GetSplitWaitReason(bucketID routing.PartitionID) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.passedAt) > maxPassInterval {
		return fmt.Sprintf("the placer has not run for %s; another source of the system bucket takes over shortly", maxPassInterval)
	}
	return p.splitWaitReasons[bucketID]
}
