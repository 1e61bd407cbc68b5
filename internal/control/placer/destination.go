package placer

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// A node is hot if its request rate is above hotRateFactor times the median, and among the highest of one in hotNodeDivisor.
const (
	hotRateFactor  = 1.5
	hotNodeDivisor = 20
)

// findHotNodes returns the set of the hot candidates.
func (p *pass) findHotNodes() map[routing.NodeID]bool {
	if len(p.candidates) < hotNodeDivisor {
		return nil
	}
	getRate := func(node *placement.Node) float64 { return p.GetNode(node.NodeID).Report.RequestRate }
	rates := make([]float64, len(p.candidates))
	for index, node := range p.candidates {
		rates[index] = getRate(node)
	}
	slices.Sort(rates)
	maxRate := max(hotRateFactor*rates[len(rates)/2], rates[len(rates)-1-len(rates)/hotNodeDivisor])
	isHot := map[routing.NodeID]bool{}
	for _, node := range p.candidates {
		isHot[node.NodeID] = getRate(node) > maxRate
	}
	return isHot
}

// chooseDestination calls choose, but takes a hot node only if no other node of its zone is available.
// A backfill there would delay the hottest buckets.
func (p *pass) chooseDestination(needed replacement, choose func([]*placement.Node, *routing.Config, routing.NodeID, int64) (*placement.Node, error)) (*placement.Node, error) {
	byteCount := p.GetLoad(needed.config).EstimateDiskBytes()
	emptiest, err := choose(p.candidates, needed.config, needed.from, byteCount)
	if err != nil || !p.isHot[emptiest.NodeID] {
		return emptiest, err
	}
	// The partition's own nodes stay in the list, because their cells guide the choice.
	unloaded := slices.DeleteFunc(slices.Clone(p.candidates), func(node *placement.Node) bool {
		return p.isHot[node.NodeID] && needed.config.FindSource(node.NodeID) == nil
	})
	if other, err := choose(unloaded, needed.config, needed.from, byteCount); err == nil && other.Zone == emptiest.Zone &&
		placement.MeasureOverlap(needed.config, needed.from, other.GetLocation()) <= placement.MeasureOverlap(needed.config, needed.from, emptiest.GetLocation()) {
		return other, nil
	}
	return emptiest, nil
}
