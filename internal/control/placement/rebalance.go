package placement

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Tolerance is the deviation from the mean beyond which a rebalance corrects a node.
const Tolerance = 0.10

const (
	// A correction continues until targetDeviation, so that noise in the request rates does not trigger the next rebalance.
	targetDeviation = 0.085
	// penaltyThreshold is the deviation at which the penalty starts. It is below targetDeviation so that the last moves
	// of a correction still have a gain.
	penaltyThreshold = 0.07
	// bytesPriority weights the penalty of bytes against that of requests, where a node cannot have both.
	bytesPriority = 8
	// minEfficiency is the gain per cost below which a move is not worth its traffic.
	minEfficiency = 0.002
	// fixedMoveCost is the cost of a move beside its bytes, as a fraction of the mean size of a copy.
	fixedMoveCost = 0.1
	// maxIterationCount bounds how often the planner alternates between cells and balance, each of which can make room for the other.
	maxIterationCount = 4
)

// searchWidths are tried in order until one finds a move.
var searchWidths = []struct{ partnerCount, copyCount int }{{3, 64}, {24, 1024}}

// Bounds of the search for an exchange, which is the last resort.
const (
	swapPartnerCount = 2
	swapCopyCount    = 32
	maxSwapCount     = 2 // Per node.
)

// Bucket is a bucket's sources and load.
type Bucket struct {
	ID          routing.PartitionID
	Sources     []routing.Destination // After the move in progress, if there is one.
	ByteCount   int64                 // Of one copy.
	RequestRate float64               // Of all copies together.
	IsPinned    bool                  // The bucket counts toward the load of its nodes, but must not move.
}

// Move replaces one source. The moves of one bucket must run in the order of the plan.
type Move struct {
	PartitionID routing.PartitionID
	From, To    routing.NodeID
	ByteCount   int64
}

// Imbalance is the largest deviation of any node from the mean, as a fraction of the mean. In a cluster of exactly
// three zones it is the mean of the node's zone.
type Imbalance struct{ Bytes, Requests float64 }

// Plan is the result of PlanRebalance.
type Plan struct {
	Moves         []Move
	Before, After Imbalance
	// PairedCount is the rise in the number of buckets that have two copies in one cell.
	PairedCount int
}

// PlanRebalance returns moves that first spread each bucket over as many zones and hosts as possible, then put two of its copies into
// one cell, and then bring the bytes and request load of nodes, per byte of capacity, within Tolerance of the mean, as far as bucket
// sizes allow. It gives up a cell only for the balance of bytes. It moves no
// copy twice and exceeds no node's SpareBytes. Sources on other nodes than nodes stay. Equal input gives an equal plan,
// and repeated plans end, because each lowers computeScore.
func PlanRebalance(nodes []*Node, buckets []Bucket) Plan {
	current := &planner{layout: newLayout(nodes, buckets), random: rand.New(rand.NewPCG(1, 1))}
	plan := Plan{Before: current.measureImbalance()}
	pairedCount := current.countPairedBuckets()
	initialScore := current.computeScore()
	current.spreadCopies()
	current.computeDeviations(true)
	for iteration := range maxIterationCount {
		stepCount := current.stepCount
		if current.pairCopies(); iteration > 0 && current.stepCount == stepCount {
			break
		}
		current.balanceNodes(false)
		if current.countPairedBuckets() > 0 {
			current.balanceNodes(true)
		}
	}
	if slices.Compare(current.computeScore(), initialScore) >= 0 {
		return Plan{Before: plan.Before, After: plan.Before}
	}
	plan.Moves, plan.After, plan.PairedCount = current.listMoves(), current.measureImbalance(), current.countPairedBuckets()-pairedCount
	return plan
}

// computeScore updates the deviations, and returns what a plan lowers, in the order of priority. A single step is judged by the means from
// before it, which it may change, and so can be undone by the next plan. The score depends only on the layout.
func (l *layout) computeScore() []float64 {
	l.computeDeviations(true)
	var overlap, bytesExcess, penalty float64
	for _, bucket := range l.buckets {
		for index, location := range bucket.locations {
			for _, other := range bucket.locations[:index] {
				overlap += float64(location.measureOverlap(other))
			}
		}
	}
	for _, node := range l.nodes {
		bytesExcess += node.computeBytesExcess(node.deviation)
		penalty += node.share * computePenalty(node.deviation)
	}
	const resolution = 1e-9 // Above the rounding errors, which depend on the order of the sums.
	return []float64{overlap, math.Round(bytesExcess / resolution), -float64(l.countPairedBuckets()), math.Round(penalty / resolution)}
}

type planner struct {
	*layout
	random        *rand.Rand
	stepCount     int
	fixedCost     float64
	mayLeaveCells bool // A move may take a bucket's pair of cellmates apart.
}

func (p *planner) applyStep(planned step) {
	if p.applyMove(planned.held, planned.destination); planned.companion != nil {
		p.applyMove(planned.companion, planned.companionDestination)
	}
}

func (p *planner) applyMove(held *layoutCopy, destination *layoutNode) {
	if p.stepCount++; held.node == held.origin {
		held.step = p.stepCount
	}
	held.moveTo(destination)
}

// listMoves returns one move for each copy that ends on another node than its origin, in the order of the steps.
func (p *planner) listMoves() []Move {
	var moved []*layoutCopy
	for _, node := range p.nodes {
		for _, held := range node.copies {
			if held.origin != node {
				moved = append(moved, held)
			}
		}
	}
	slices.SortFunc(moved, func(left, right *layoutCopy) int { return cmp.Compare(left.step, right.step) })
	moves := make([]Move, len(moved))
	for index, held := range moved {
		moves[index] = Move{PartitionID: held.bucket.ID, From: held.origin.id, To: held.node.id, ByteCount: held.bucket.ByteCount}
	}
	return moves
}

// spreadCopies lists the unpinned copies as movable, and moves those that share a zone or a host.
func (p *planner) spreadCopies() {
	copyCount := 0
	for _, bucket := range p.buckets {
		copyCount += len(bucket.copies)
		if bucket.IsPinned {
			continue
		}
		// Of two copies in one zone, the one on the fuller node moves.
		slices.SortStableFunc(bucket.copies, func(left, right *layoutCopy) int {
			return cmp.Compare(right.node.deviation[bytesDimension], left.node.deviation[bytesDimension])
		})
		for _, held := range bucket.copies {
			held.node.copies = append(held.node.copies, held)
			if destination := p.findLessOverlap(held); destination != nil {
				p.applyMove(held, destination)
			}
		}
	}
	p.fixedCost = fixedMoveCost * float64(len(p.nodes)) / float64(max(copyCount, 1))
}

// findLessOverlap returns the best node on which the copy has less overlap than on its own, or nil.
func (p *planner) findLessOverlap(held *layoutCopy) *layoutNode {
	bestOverlap := held.measureOverlap(held.node)
	if bestOverlap == 0 || p.zoneCount == 1 && !sharesHost(bestOverlap) {
		return nil
	}
	var best *layoutNode
	for _, node := range p.nodes {
		overlap := held.measureOverlap(node)
		if (overlap < bestOverlap || overlap == bestOverlap && best != nil && node.deviation[bytesDimension] < best.deviation[bytesDimension]) &&
			held.canMoveTo(node) {
			best, bestOverlap = node, overlap
		}
	}
	return best
}

// balanceNodes gives each node that needs a correction one move per round, until a round finds no move. If mayLeaveCells
// is set, only bytes need a correction.
func (p *planner) balanceNodes(mayLeaveCells bool) {
	p.mayLeaveCells = mayLeaveCells
	isCorrecting, retryRounds, retrySteps := map[*layoutNode]bool{}, map[*layoutNode]int{}, map[*layoutNode]int{}
	for round, isFinal := 1, false; ; round++ {
		stepCount := p.stepCount
		for _, node := range p.nodes {
			deviation := node.deviation.getMagnitude()
			if mayLeaveCells {
				deviation = math.Abs(node.deviation[bytesDimension])
			}
			isCorrecting[node] = deviation > Tolerance || isCorrecting[node] && deviation > targetDeviation
			// A search that fails is the widest one, so the node then waits for twice the number of rounds so far, and
			// until the other nodes' moves can have changed its partners.
			if isCorrecting[node] && (isFinal || round >= retryRounds[node]) && p.stepCount >= retrySteps[node] && !p.correctNode(node) {
				retryRounds[node], retrySteps[node] = 2*round, p.stepCount+len(p.nodes)/2
			}
		}
		if isFinal && p.stepCount == stepCount {
			return
		}
		isFinal = p.stepCount == stepCount
	}
}

// correctNode plans the most efficient move between node and a partner, and reports whether it found one.
func (p *planner) correctNode(node *layoutNode) bool {
	for _, width := range searchWidths {
		best := candidate{efficiency: minEfficiency}
		for _, partner := range findPartners(node, width.partnerCount) {
			p.searchCopies(node, partner, width.copyCount, &best)
			p.searchCopies(partner, node, width.copyCount, &best)
		}
		if best.held != nil {
			p.applyStep(best.step)
			return true
		}
	}
	// Exchanges cost twice the traffic, so a node gets few, and only if it is just outside the tolerance.
	if deviation := node.deviation.getMagnitude(); node.swapCount == maxSwapCount || deviation <= Tolerance || deviation > 1.5*Tolerance {
		return false
	}
	return p.swapCopies(node)
}

// swapCopies plans the most efficient exchange of two copies between node and a partner, and reports whether it found
// one. It corrects a node whose busy copies are too large to leave without a replacement.
func (p *planner) swapCopies(node *layoutNode) bool {
	var bestOutgoing, bestIncoming *layoutCopy
	bestEfficiency := minEfficiency
	for _, partner := range findPartners(node, swapPartnerCount) {
		penalty := computeTransferPenalty(partner, node, vector{})
		incomingCopies := p.sampleCopies(partner, swapCopyCount)
		for _, outgoing := range p.sampleCopies(node, 16*swapCopyCount) {
			if !outgoing.canMoveTo(partner) || !outgoing.keepsShares(partner) {
				continue
			}
			for _, incoming := range incomingCopies {
				change := incoming.weight.add(outgoing.weight, -1)
				gain := penalty - computeTransferPenalty(partner, node, change)
				if gain > 0 && computeTransferBytesGain(partner, node, change) >= 0 && gain > bestEfficiency*(p.getCost(outgoing)+p.getCost(incoming)) && incoming.canMoveTo(node) && incoming.keepsShares(node) {
					bestOutgoing, bestIncoming, bestEfficiency = outgoing, incoming, gain/(p.getCost(outgoing)+p.getCost(incoming))
				}
			}
		}
	}
	if bestOutgoing == nil {
		return false
	}
	node.swapCount++
	p.applyMove(bestOutgoing, bestIncoming.node)
	p.applyMove(bestIncoming, node)
	return true
}

// sampleCopies returns up to count consecutive copies of node, from a random offset.
func (p *planner) sampleCopies(node *layoutNode, count int) []*layoutCopy {
	if len(node.copies) <= count {
		return node.copies
	}
	offset := p.random.IntN(len(node.copies)+count) - count // Both ends are sampled at least as often as the middle.
	offset = min(max(offset, 0), len(node.copies)-count)
	return node.copies[offset : offset+count]
}

// getCost returns the traffic that moving held adds to the plan. Redirecting a planned move adds no bytes.
func (p *planner) getCost(held *layoutCopy) float64 {
	if held.node != held.origin {
		return p.fixedCost
	}
	return p.fixedCost + held.weight[bytesDimension]
}

type candidate struct {
	step
	efficiency float64
}

// findPartners returns the count nodes of node's zone, and the count other nodes of its pool, whose deviation is most
// opposite to its excess. Nodes of the same zone can exchange any copy; others only copies that keep the zones distinct.
func findPartners(node *layoutNode, count int) []*layoutNode {
	type partner struct {
		node  *layoutNode
		score float64
	}
	excess := computeExcess(node.deviation)
	var ranked [2][]partner
	for _, other := range node.pool.nodes {
		group, score := 0, bytesPriority*excess[0]*other.deviation[0]+excess[1]*other.deviation[1]
		if other.location.Zone != node.location.Zone {
			group = 1
		}
		list := ranked[group]
		if other == node || len(list) == count && score >= list[count-1].score || !canExchange(node, other, excess) {
			continue
		}
		index, _ := slices.BinarySearchFunc(list, score, func(entry partner, score float64) int { return cmp.Compare(entry.score, score) })
		list = slices.Insert(list, index, partner{other, score})
		ranked[group] = list[:min(len(list), count)]
	}
	var partners []*layoutNode
	for _, entry := range slices.Concat(ranked[:]...) {
		partners = append(partners, entry.node)
	}
	return partners
}

// canExchange reports whether other can take a copy from node, if that has too much, or give one, if it has too little.
func canExchange(node, other *layoutNode, excess vector) bool {
	return max(excess[0], excess[1]) > 0 && other.spareBytes > 0 && len(node.copies) > 0 ||
		min(excess[0], excess[1]) < 0 && len(other.copies) > 0
}

// searchCopies improves best with the moves to destination of up to count copies of origin.
func (p *planner) searchCopies(origin, destination *layoutNode, count int, best *candidate) {
	originExcess, destinationExcess := computeExcess(origin.deviation), computeExcess(destination.deviation)
	if originExcess[0] <= destinationExcess[0] && originExcess[1] <= destinationExcess[1] {
		return // The penalty is convex, so no move in this direction lowers it.
	}
	penalty := computeTransferPenalty(origin, destination, vector{})
	for _, held := range p.sampleCopies(origin, count) {
		gain := penalty - computeTransferPenalty(origin, destination, held.weight)
		if gain/p.getCost(held) <= best.efficiency || !held.canMoveTo(destination) {
			continue
		}
		planned, isPossible := step{held: held, destination: destination}, true
		if !p.mayLeaveCells || planned.computeBytesGain() <= 0 {
			planned, isPossible = keepCell(planned)
		}
		cost := p.getCost(held)
		if planned.companion != nil {
			cost += p.getCost(planned.companion)
		}
		if efficiency := planned.computeGain() / cost; isPossible && efficiency > best.efficiency && planned.computeBytesGain() >= 0 {
			*best = candidate{planned, efficiency}
		}
	}
}

// computeExcess returns the part of deviation that lies beyond penaltyThreshold, with its sign.
func computeExcess(deviation vector) vector {
	return vector{subtractThreshold(deviation[0]), subtractThreshold(deviation[1])}
}

func subtractThreshold(deviation float64) float64 {
	if deviation > penaltyThreshold {
		return deviation - penaltyThreshold
	} else if deviation < -penaltyThreshold {
		return deviation + penaltyThreshold
	}
	return 0
}

// computeTransferPenalty returns the penalty of two nodes after weight has moved from origin to destination. Each node
// counts by its share, so that the minimum lies at equal deviations.
func computeTransferPenalty(origin, destination *layoutNode, weight vector) float64 {
	return origin.share*computePenalty(origin.getDeviationWith(weight, -1)) + destination.share*computePenalty(destination.getDeviationWith(weight, 1))
}

func computePenalty(deviation vector) float64 {
	bytes, requests := subtractThreshold(deviation[bytesDimension]), subtractThreshold(deviation[requestsDimension])
	return bytesPriority*bytes*bytes + requests*requests
}
