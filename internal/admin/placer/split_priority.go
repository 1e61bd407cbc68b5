package placer

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
)

// maxSettlingDelay bounds how long a new move waits for a committed split to settle. A move suspends the settling.
const maxSettlingDelay = 10 * time.Second

// ShouldYieldToSplit reports whether a new move of the partition of config must wait for a requested split, which
// consecutive moves would otherwise starve. It is false if that split cannot start or settle now. pollNodes fetches
// load reports, which a node has only if it leads.
func (p *Placer) ShouldYieldToSplit(ctx context.Context, config *routing.Config, pollNodes func()) bool {
	record, isFound := p.options.Splits.Get(config.GetBucketID().String())
	if !isFound {
		return false
	}
	points := record.listInnerPoints(config)
	if len(points) == 0 && (config.GetCarriedChild() == nil || !slices.Contains(record.Points, config.Split.Point)) {
		return false
	}
	pollNodes()
	return p.canSplitAdvance(config, points) && p.refreshDirectory(ctx)
}

// canSplitAdvance plans the split of config at one of points on trial.
func (p *Placer) canSplitAdvance(config *routing.Config, points []string) bool {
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
	trial.planEvacuations()
	trial.countMoves()
	actionCount := len(trial.actions)
	trial.startRequestedSplit(config, points, nil) // The action is not proposed.
	return len(trial.actions) > actionCount
}
