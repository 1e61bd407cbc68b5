package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// step moves one copy of a bucket, or both of its copies in one cell to another cell.
type step struct {
	held, companion                   *layoutCopy // companion is nil in a single move.
	destination, companionDestination *layoutNode
}

// getNode returns the node of held after the step. The zero step moves nothing.
func (s step) getNode(held *layoutCopy) *layoutNode {
	switch held {
	case s.held:
		return s.destination
	case s.companion:
		return s.companionDestination
	}
	return held.node
}

// selectCellmates returns the sources of the bucket that share their cell with another after planned.
func (b *layoutBucket) selectCellmates(planned step) (cellmates routing.Set) {
	for index, held := range b.copies {
		for _, other := range b.copies[:index] {
			if cell := planned.getNode(held).cell; cell != 0 && cell == planned.getNode(other).cell {
				cellmates |= routing.NewSet(held.index) | routing.NewSet(other.index)
			}
		}
	}
	return cellmates
}

// computeGain returns how much the step lowers the penalty. A new pair of cellmates also shifts requests between the copies that stay.
func (s step) computeGain() (gain float64) {
	cellmates := s.held.bucket.selectCellmates(s)
	for _, held := range s.held.bucket.copies {
		origin, destination, weight := held.node, s.getNode(held), held.computeWeight(cellmates)
		if origin == destination {
			gain += origin.computeGain(weight.add(held.weight, -1))
		} else {
			gain += origin.computeGain(vector{}.add(held.weight, -1)) + destination.computeGain(weight)
		}
	}
	return gain
}

// computeBytesGain returns how much the step lowers the squared deviations in bytes beyond Tolerance. No step may raise them, and only
// one that lowers them may take a pair of cellmates apart.
func (s step) computeBytesGain() (gain float64) {
	for _, held := range s.held.bucket.copies {
		if destination := s.getNode(held); destination != held.node {
			gain += computeTransferBytesGain(held.node, destination, held.weight)
		}
	}
	return gain
}

// computeTransferBytesGain is computeBytesGain for the move of weight from origin to destination.
func computeTransferBytesGain(origin, destination *layoutNode, weight vector) float64 {
	return origin.computeBytesExcess(origin.deviation) - origin.computeBytesExcess(origin.getDeviationWith(weight, -1)) +
		(destination.computeBytesExcess(destination.deviation) - destination.computeBytesExcess(destination.getDeviationWith(weight, 1)))
}

func (n *layoutNode) computeBytesExcess(deviation vector) float64 {
	excess := max(math.Abs(deviation[bytesDimension])-Tolerance, 0)
	return n.share * excess * excess
}

// computeGain returns how much the node's penalty falls if weight is added to it.
func (n *layoutNode) computeGain(weight vector) float64 {
	return n.share * (computePenalty(n.deviation) - computePenalty(n.getDeviationWith(weight, 1)))
}

// keepCell returns single if it leaves its bucket two copies in one cell or the bucket has none. Otherwise it adds the move of the
// other copy in the cell, and returns false if that is impossible.
func keepCell(single step) (_ step, isPossible bool) {
	bucket := single.held.bucket
	if bucket.selectCellmates(single) != 0 || bucket.selectCellmates(step{}) == 0 {
		return single, true
	}
	for _, companion := range bucket.copies {
		for _, node := range single.destination.cellmates {
			if companion != single.held && companion.node.cell == single.held.node.cell && companion.canMoveTo(node) {
				single.companion, single.companionDestination = companion, node
				return single, true
			}
		}
	}
	return single, false
}

// keepsShares reports whether moving the copy to node leaves each copy of its bucket the same share of the requests.
func (c *layoutCopy) keepsShares(node *layoutNode) bool {
	return c.bucket.selectCellmates(step{held: c, destination: node}) == c.bucket.selectCellmates(step{})
}

// pairCopies moves one copy of each bucket into the cell of another, the busiest bucket first. A bucket whose only such moves
// would worsen an imbalance of bytes is tried again after the others.
func (p *planner) pairCopies() {
	unpaired := slices.DeleteFunc(slices.Clone(p.buckets), func(bucket *layoutBucket) bool { return bucket.IsPinned || bucket.selectCellmates(step{}) != 0 })
	slices.SortStableFunc(unpaired, func(left, right *layoutBucket) int { return cmp.Compare(right.RequestRate, left.RequestRate) })
	for previousCount := 0; len(unpaired) != previousCount; {
		previousCount, unpaired = len(unpaired), slices.DeleteFunc(unpaired, p.pairBucket)
	}
}

// pairBucket plans the best move that puts two copies of bucket into one cell, and reports whether there is one.
func (p *planner) pairBucket(bucket *layoutBucket) bool {
	var best step
	var bestGain, bestSlope float64
	for _, held := range bucket.copies {
		for _, anchor := range bucket.copies {
			for _, node := range anchor.node.cellmates {
				planned := step{held: held, destination: node}
				if anchor == held || planned.computeBytesGain() < 0 || !held.canMoveTo(node) {
					continue
				}
				from, to := held.node.deviation[bytesDimension], node.deviation[bytesDimension]
				if gain := planned.computeGain(); best.held == nil || cmp.Or(cmp.Compare(gain, bestGain), cmp.Compare(from-to, bestSlope)) > 0 {
					best, bestGain, bestSlope = planned, gain, from-to
				}
			}
		}
	}
	if best.held != nil {
		p.applyStep(best)
	}
	return best.held != nil
}

// countPairedBuckets returns the number of buckets that have two copies in one cell.
func (l *layout) countPairedBuckets() (count int) {
	for _, bucket := range l.buckets {
		if bucket.selectCellmates(step{}) != 0 {
			count++
		}
	}
	return count
}
