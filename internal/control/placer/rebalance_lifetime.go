package placer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/monitor"
)

// A placer takes over because another node has failed, so a plan at that moment would leave that node and its partitions
// out. It therefore plans once the cluster has recovered. What a rebalance has skipped nevertheless is stored as its result.

// RebalanceResult is the directory's record of how the last rebalance has ended.
type RebalanceResult struct {
	Failure string // Why it is incomplete, or "".
}

// adoptRebalance returns the execution of the rebalance that the directory records, or nil. It plans one that another
// node started, as soon as no outage restricts the plan, and at the latest after the dead timeout.
func (p *Placer) adoptRebalance(snapshot *monitor.Snapshot) *rebalance {
	record, isFound := p.options.Rebalances.Get(singletonID)
	current, adoptedAt := p.rebalance, time.Now() // Only holders of passLock change it.
	switch {
	case !isFound:
		return nil
	case current == nil || current.record != *record:
	case current.planWaitReason == "":
		return current
	default:
		adoptedAt = current.adoptedAt
	}
	if outage := describeOutage(snapshot); outage != "" && time.Since(adoptedAt) < snapshot.DeadTimeout {
		current = &rebalance{record: *record, moves: listStartedMoves(snapshot), adoptedAt: adoptedAt, planWaitReason: "the remaining moves are not planned while " + outage}
	} else {
		current = newRebalance(*record, snapshot, PlanRebalance(snapshot))
		evacuations := findEvacuations(snapshot)
		for _, config := range snapshot.Configs {
			if isPinned(snapshot, config, evacuations) {
				current.omittedCount++
			}
		}
	}
	p.setRebalance(current)
	return current
}

// describeOutage names a node or a bucket that a plan for snapshot would leave out although it may recover, or returns "".
func describeOutage(snapshot *monitor.Snapshot) string {
	for _, record := range snapshot.Nodes {
		if !record.IsRemoved && !record.IsDraining && snapshot.GetNode(record.NodeID).IsDown() && !snapshot.IsDead(record.NodeID) {
			return fmt.Sprintf("node %s is down", record.NodeID)
		}
	}
	for _, config := range snapshot.Configs {
		if health := snapshot.GetHealth(config); health.IsWorseThan(adminapi.HealthMoving) {
			return fmt.Sprintf("bucket %s is %s", config.Name, health)
		}
	}
	return ""
}

func (r *rebalance) isComplete() bool {
	return r.planWaitReason == "" && len(r.moves) == 0 && !r.hasCellUpdates
}

func (r *rebalance) describeFailure() string {
	switch {
	case r.skippedCount > 0:
		return fmt.Sprintf("%d of its moves were aborted or became impossible, such as %s", r.skippedCount, r.skippedExample)
	case r.omittedCount > 0:
		return fmt.Sprintf("another placer took over, and left out %d partitions that were degraded, moving or being drained", r.omittedCount)
	}
	return ""
}

var errSuperseded = errors.New("another rebalance has started")

func (p *Placer) finishRebalance(ctx context.Context, finished *rebalance) {
	ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
	defer cancel()
	err := p.options.Rebalances.Update(ctx, singletonID, func(current *RebalanceRecord) (*RebalanceRecord, error) {
		if current != nil && *current != finished.record {
			return nil, errSuperseded
		}
		return nil, p.recordRebalanceResult(ctx, current, finished.describeFailure())
	})
	if err != nil && !errors.Is(err, errSuperseded) && ctx.Err() == nil {
		p.options.Logger.Warn("placer could not record the end of the rebalance", "error", err)
	}
}

// recordRebalanceResult precedes the deletion of ended, so that whoever misses that record finds its result. It does
// nothing if ended is nil.
func (p *Placer) recordRebalanceResult(ctx context.Context, ended *RebalanceRecord, failure string) error {
	if ended == nil || p.options.GetClusterVersion() < version.Cluster5 {
		return nil
	}
	return p.options.RebalanceResults.Update(ctx, singletonID, func(*RebalanceResult) (*RebalanceResult, error) { return &RebalanceResult{failure}, nil })
}

// GetRebalanceFailure returns why the last rebalance that has ended is incomplete, or "".
func (p *Placer) GetRebalanceFailure() string {
	if result, isFound := p.options.RebalanceResults.Get(singletonID); isFound {
		return result.Failure
	}
	return ""
}
