package placer

import (
	"slices"

	"github.com/reelhouse/reelstore/internal/control/placement"
)

// A partition that loses a copy of its cell keeps the pattern only on one or two nodes. Those partitions therefore choose first, and the
// others fill the remaining nodes. No node gets more than an even share of a repair for the sake of a cell, and none stays idle for it.

// startReplacements starts those of replacements, which are sorted by rank, that fit the limits.
func (p *pass) startReplacements(replacements []replacement) {
	evenCounts, failedSearchCount, failedCellSearchCount := p.computeEvenMoveCounts(replacements), 0, 0
	canStart := func(needed replacement) bool {
		return len(p.actions) < maxActionCount && failedSearchCount < maxFailedSearchCount && !p.isAtLimit(needed.from)
	}
	for len(replacements) > 0 {
		rank, unconstrained, displaced := replacements[0].rank, []replacement(nil), []replacement(nil)
		for ; len(replacements) > 0 && replacements[0].rank == rank; replacements = replacements[1:] {
			needed := replacements[0]
			if !canStart(needed) {
				continue
			} else if failedCellSearchCount >= maxFailedSearchCount {
				displaced = append(displaced, needed)
				continue
			}
			keepsCell := placement.CreateCellTest(p.candidates, needed.config, needed.from)
			if keepsCell(new(placement.Node)) {
				unconstrained = append(unconstrained, needed)
			} else if node, err := p.chooseDestination(needed, placement.ChooseReplacement); err == nil && keepsCell(node) &&
				(!needed.isRepair || p.moveCounts[node.NodeID] < evenCounts[node.Zone]) {
				p.startReplacement(needed, node)
			} else {
				displaced, failedCellSearchCount = append(displaced, needed), failedCellSearchCount+1
			}
		}
		for _, needed := range slices.Concat(unconstrained, displaced) {
			if canStart(needed) && !p.startReplacementOnEmptiest(needed) {
				failedSearchCount++
			}
		}
	}
}

// computeEvenMoveCounts returns, by zone, the moves of each node that is up if the running ones and replacements are spread evenly.
func (p *pass) computeEvenMoveCounts(replacements []replacement) map[string]int {
	moveCounts, nodeCounts := map[string]int{}, map[string]int{}
	for _, needed := range replacements {
		moveCounts[needed.config.FindSource(needed.from).Zone]++
	}
	for _, node := range p.candidates {
		if !node.IsDown {
			moveCounts[node.Zone] += p.moveCounts[node.NodeID]
			nodeCounts[node.Zone]++
		}
	}
	for zone, nodeCount := range nodeCounts {
		moveCounts[zone] = max((moveCounts[zone]+nodeCount-1)/nodeCount, 1)
	}
	return moveCounts
}
