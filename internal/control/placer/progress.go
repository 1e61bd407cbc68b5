package placer

import (
	"cmp"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// maxDiscardOutage is how long a drained node must be down before its drain is done without the discard (R10).
const maxDiscardOutage = 5 * time.Second

// maxPassInterval is the time without a pass after which this node is evidently not the placer.
const maxPassInterval = 30 * time.Second

// progressTracker estimates the time left from the rate since its first observation.
type progressTracker struct {
	startedAt  time.Time
	totalCount int
	totalBytes int64
}

// completeProgress sets the totals and the estimate of progress, whose last move switches no earlier than in delay.
func (t *progressTracker) completeProgress(progress *adminapi.WorkProgress, delay time.Duration) {
	if t.startedAt.IsZero() {
		t.startedAt = time.Now()
	}
	t.totalCount, t.totalBytes = max(t.totalCount, progress.RemainingCount), max(t.totalBytes, progress.RemainingBytes)
	progress.TotalCount, progress.TotalBytes, progress.SecondsLeft = t.totalCount, t.totalBytes, -1
	if remainingShare := progress.GetRemainingShare(); remainingShare < 1 {
		progress.SecondsLeft = time.Since(t.startedAt).Seconds() * remainingShare / (1 - remainingShare)
	}
	if delay > 0 && progress.RemainingCount > 0 {
		progress.SecondsLeft = max(progress.SecondsLeft, delay.Seconds())
	}
}

// addRemainingMove counts one move of the bucket that has not ended.
func addRemainingMove(progress *adminapi.WorkProgress, snapshot *monitor.Snapshot, config *routing.Config, isStarted bool) {
	progress.RemainingCount++
	byteCount := snapshot.GetLoad(config).ByteCount
	if isStarted {
		incoming := snapshot.GetIncomingCopy(config)
		progress.MovingCount++
		byteCount -= incoming.ByteCount
		if progress.WaitReason == "" && (incoming.WaitReason != "" || incoming.Phase == monitor.PhaseScheduled || snapshot.GetNode(config.Move.To).IsDown()) {
			progress.WaitReason = fmt.Sprintf("bucket %s: %s", config.Name, snapshot.DiagnoseBucket(config, snapshot.Now, snapshot.DeadTimeout).Reason)
		}
	}
	progress.RemainingBytes += byteCount
}

// MeasureDrains returns the progress of the drain of each of records, whether it is draining or not. No drain is done
// while the directory is unavailable, because the configs in snapshot may then be out of date.
func (p *Placer) MeasureDrains(snapshot *monitor.Snapshot, records []*directory.NodeRecord, isDirectoryAvailable bool) []adminapi.DrainProgress {
	drains, byID := make([]adminapi.DrainProgress, len(records)), map[routing.NodeID]*adminapi.DrainProgress{}
	if len(records) == 0 {
		return drains
	}
	for index, record := range records {
		drains[index] = adminapi.DrainProgress{NodeID: record.NodeID, IsDraining: record.IsDraining || record.IsRemoved, At: adminapi.DecodeTime(record.DrainAt)}
		byID[record.NodeID] = &drains[index]
	}
	for _, config := range snapshot.Configs {
		for index := range config.Sources {
			if drain := byID[config.Sources[index].NodeID]; drain != nil {
				addRemainingMove(&drain.WorkProgress, snapshot, config, config.IsMoving() && config.Move.From == drain.NodeID)
			}
		}
		if config.IsSplitting() { // The child's source remains until the split is aborted, or has committed and a move has replaced it.
			for index := range config.Split.Sources {
				if drain := byID[config.Split.Sources[index].NodeID]; drain != nil {
					drain.RemainingCount++
				}
			}
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, record := range records {
		drain, node, tracker := &drains[index], snapshot.GetNode(record.NodeID), p.drainTrackers[record.NodeID]
		tracker.completeProgress(&drain.WorkProgress, drain.At.Sub(snapshot.Now))
		if record.IsDraining {
			p.drainTrackers[record.NodeID] = tracker
		}
		isGone := record.IsRemoved || node.IsDownFor(min(maxDiscardOutage, snapshot.DeadTimeout))
		if !isGone {
			drain.DiscardCount = max(len(node.Copies)-drain.RemainingCount, 0)
		}
		drain.IsDone = isDirectoryAvailable && drain.RemainingCount == 0 && (isGone || drain.IsDraining && node.HasReport() && !node.IsDown() && drain.DiscardCount == 0)
		if !isDirectoryAvailable {
			drain.WaitReason = "the system bucket does not answer"
		} else if drain.RemainingCount > drain.MovingCount && time.Since(p.passedAt) > maxPassInterval {
			drain.WaitReason = "the placer does not answer; another source of the system bucket takes over shortly"
		} else if drain.RemainingCount > 0 {
			drain.WaitReason = cmp.Or(p.waitReasons[record.NodeID], drain.WaitReason)
		} else if !drain.IsDone {
			drain.SecondsLeft, drain.WaitReason = -1, describeDiscard(node, drain.DiscardCount)
		}
	}
	return drains
}

func describeDiscard(node *monitor.NodeView, discardCount int) string {
	if node.IsDown() || !node.HasReport() {
		return "every source is replaced; waiting briefly for the node, which does not answer"
	}
	description := fmt.Sprintf("every source is replaced; the node discards %d old copies after the grace period", discardCount)
	for _, report := range node.Copies {
		if report.WaitReason != "" {
			return description + " (" + report.WaitReason + ")"
		}
	}
	return description
}

// MeasureRebalance returns the progress of the rebalance in progress, or nil.
func (p *Placer) MeasureRebalance(snapshot *monitor.Snapshot) *adminapi.RebalanceProgress {
	record, isFound := p.options.Rebalances.Get(singletonID)
	if !isFound {
		return nil
	}
	progress := &adminapi.RebalanceProgress{At: adminapi.DecodeTime(record.SwitchAt)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.rebalance == nil || p.rebalance.record != *record {
		progress.SecondsLeft, progress.WaitReason = -1, "waiting for a source of the system bucket to plan it"
		return progress
	}
	configs := indexConfigs(snapshot.Configs)
	for _, move := range p.rebalance.moves {
		if config := configs[move.PartitionID]; config != nil {
			addRemainingMove(&progress.WorkProgress, snapshot, config, move.started != nil)
		}
	}
	progress.WaitReason = cmp.Or(p.waitReasons[""], progress.WaitReason)
	p.rebalance.tracker.completeProgress(&progress.WorkProgress, progress.At.Sub(snapshot.Now))
	return progress
}
