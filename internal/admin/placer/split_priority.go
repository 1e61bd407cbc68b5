package placer

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/routing"
)

// maxSettlingDelay bounds how long a new move waits for a committed split to settle. A move suspends the settling.
const maxSettlingDelay = 10 * time.Second

// ShouldYieldToSplit reports whether a new move of the partition of config must wait for a requested split, which
// consecutive moves would otherwise starve. It is false if that split cannot start or settle now.
func (p *Placer) ShouldYieldToSplit(config *routing.Config) bool {
	record, isFound := p.options.Splits.Get(config.GetBucketID().String())
	if !isFound {
		return false
	}
	points := record.listInnerPoints(config)
	isSettling := config.GetCarriedChild() != nil
	if len(points) == 0 && (!isSettling || !slices.Contains(record.Points, config.Split.Point)) {
		return false
	}
	snapshot := p.TakeSnapshot()
	if index := slices.IndexFunc(snapshot.Configs, func(known *routing.Config) bool { return known.PartitionID == config.PartitionID }); index >= 0 {
		snapshot.Configs[index] = config // The directory may still show the previous move.
	}

	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A pass omits the record while the system bucket does not answer.
	if _, isPlanned := p.splitWaitReasons[record.BucketID]; !isPlanned || time.Since(p.passedAt) > maxPassInterval {
		return false
	}
	trial := newPass(snapshot, p.GetLimits(), &p.memory, p.isDeferred)
	if isSettling {
		return trial.hasEndedWithin(config.Split.Record, maxSettlingDelay)
	}
	trial.planEvacuations()
	trial.countMoves()
	actionCount := len(trial.actions)
	trial.startRequestedSplit(config, points)
	return len(trial.actions) > actionCount
}
