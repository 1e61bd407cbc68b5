package placer

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// maxSettlingDelay bounds how long a new move waits for a committed split to settle. A move suspends the settling.
const maxSettlingDelay = 10 * time.Second

// maxYieldedAbortCount bounds the repetitions of a split that a new move waits for. The move may be what lets it succeed.
const maxYieldedAbortCount = 3

// splitPoint identifies a requested split.
type splitPoint struct {
	bucketID routing.PartitionID
	point    string
}

// ShouldYieldToSplit reports whether a new move of the partition of config must wait for a requested split, which
// consecutive moves would otherwise starve. It is false if that split cannot start or settle now. pollNodes fetches
// load reports, which a node has only if it leads.
func (p *Placer) ShouldYieldToSplit(ctx context.Context, config *routing.Config, pollNodes func()) bool {
	record, isFound := p.options.Splits.Get(config.GetBucketID().String())
	if !isFound {
		return false
	}
	if len(record.listInnerPoints(config)) == 0 && (config.GetCarriedChild() == nil || !slices.Contains(record.Points, config.Split.Point)) {
		return false
	}
	pollNodes()
	return p.canSplitAdvance(config, record) && p.refreshDirectory(ctx)
}

// canSplitAdvance plans the split of config at one of the points of record on trial.
func (p *Placer) canSplitAdvance(config *routing.Config, record *SplitRecord) bool {
	snapshot := p.TakeSnapshot()
	if index := slices.IndexFunc(snapshot.Configs, func(known *routing.Config) bool { return known.PartitionID == config.PartitionID }); index >= 0 {
		snapshot.Configs[index] = config // The directory may still show the previous move.
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A proposal that has timed out is repeated shortly, so no partition counts as deferred.
	trial := newPass(snapshot, p.GetLimits(), &p.memory, func(routing.PartitionID) bool { return false })
	if config.GetCarriedChild() != nil {
		return trial.hasEndedWithin(config.Split.Record, maxSettlingDelay)
	}
	if config.Split != nil && config.Split.Record.AbortReason != "" && p.recordAbort(config) <= maxYieldedAbortCount {
		config = new(*config)
		config.Split = nil // The trial skips the delay before the repetition.
	}
	trial.planEvacuations()
	trial.countMoves()
	actionCount := len(trial.actions)
	trial.startRequestedSplit(config, record) // The action is not proposed.
	return len(trial.actions) > actionCount
}

// recordAbort adds the aborted split of config, and returns how many aborts at its point moves have met on this node.
// The caller holds p.mutex.
func (p *Placer) recordAbort(config *routing.Config) (abortCount int) {
	maps.DeleteFunc(p.abortedChildIDs, func(key splitPoint, _ []routing.PartitionID) bool {
		record, isFound := p.options.Splits.Get(key.bucketID.String())
		return !isFound || !slices.Contains(record.Points, key.point)
	})
	key := splitPoint{config.GetBucketID(), config.Split.Point}
	if childIDs := p.abortedChildIDs[key]; !slices.Contains(childIDs, config.Split.ChildID) {
		p.abortedChildIDs[key] = append(childIDs, config.Split.ChildID)
	}
	return len(p.abortedChildIDs[key])
}
