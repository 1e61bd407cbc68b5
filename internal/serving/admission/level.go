package admission

import "maps"

const (
	// minLevel bounds the time in which a level returns to 1.
	minLevel = 1.0 / 512
	// minLevelFactor bounds one decrease.
	minLevelFactor = 0.125
	// A flow with more than dominantShare of the arrivals is limited before all others.
	dominantShare = 0.25
	// The arrival counts are halved when their sum reaches maxArrivalCount.
	maxArrivalCount = 256
	// maxLimitedFlows is how many flows may have a level of their own.
	maxLimitedFlows = 8
)

// levelTable holds admission levels: the fractions of the connections that may send new requests. The level of a flow is
// the common level times the flow's own, if it has one.
type levelTable struct {
	commonLevel   float64
	flowLevels    map[uint64]float64
	arrivalCounts map[uint64]float64 // Recent arrivals within the levels, by flow.
	totalCount    float64
}

func newLevelTable() levelTable {
	return levelTable{commonLevel: 1, flowLevels: map[uint64]float64{}, arrivalCounts: map[uint64]float64{}}
}

func (t *levelTable) isLimiting() bool { return t.commonLevel < 1 || len(t.flowLevels) > 0 }

func (t *levelTable) getLevel(key uint64) float64 {
	if level, isLimited := t.flowLevels[key]; isLimited {
		return t.commonLevel * level
	}
	return t.commonLevel
}

func (t *levelTable) getLowestLevel() float64 {
	lowest := t.commonLevel
	for key := range t.flowLevels {
		lowest = min(lowest, t.getLevel(key))
	}
	return lowest
}

// findScope returns the throttle that is due for a request of the flow with key, from a connection at position.
func (t *levelTable) findScope(key uint64, position float64) throttleScope {
	switch {
	case position >= t.commonLevel:
		return scopeAllFlows
	case position >= t.getLevel(key):
		return scopeFlow
	}
	return scopeNone
}

func (t *levelTable) recordArrival(key uint64, weight float64) {
	t.arrivalCounts[key] += weight
	if t.totalCount += weight; t.totalCount < maxArrivalCount {
		return
	}
	t.totalCount /= 2
	maps.DeleteFunc(t.arrivalCounts, func(_ uint64, count float64) bool { return count <= 1 })
	for key := range t.arrivalCounts {
		t.arrivalCounts[key] /= 2
	}
}

// lowerLevels aims to multiply the arrivals by factor, which is below 1.
func (t *levelTable) lowerLevels(factor float64) {
	var dominantKey uint64
	var share float64
	for key, count := range t.arrivalCounts {
		if count/t.totalCount > share {
			dominantKey, share = key, count/t.totalCount
		}
	}
	level := t.getLevel(dominantKey) / t.commonLevel
	if share <= dominantShare || level <= minLevel || level == 1 && len(t.flowLevels) == maxLimitedFlows {
		t.commonLevel = max(t.commonLevel*max(factor, minLevelFactor), minLevel)
		return
	}
	flowFactor := max(1-(1-factor)/share, minLevelFactor)
	removedCount := t.arrivalCounts[dominantKey] * (1 - flowFactor)
	t.flowLevels[dominantKey] = max(level*flowFactor, minLevel)
	t.arrivalCounts[dominantKey] -= removedCount
	t.totalCount -= removedCount
}

// raiseLevels multiplies the common level by factor, which is above 1, or if that is 1 the levels of the flows.
func (t *levelTable) raiseLevels(factor float64) {
	if t.commonLevel < 1 {
		t.commonLevel = min(t.commonLevel*factor, 1)
		return
	}
	for key := range t.flowLevels {
		t.flowLevels[key] *= factor
	}
	maps.DeleteFunc(t.flowLevels, func(_ uint64, level float64) bool { return level >= 1 })
}
