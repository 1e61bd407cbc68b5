// Package placement decides which nodes hold a bucket's sources. It performs no I/O.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Errors of the functions that choose nodes.
var (
	ErrTooFewNodes = errors.New("too few nodes can take a source")
	ErrBusy        = errors.New("every suitable node is down or at its limit of concurrent moves")
)

// Node is a node that may receive sources.
type Node struct {
	routing.Destination
	SourceCount int
	ByteCount   int64
	Load        float64 // In small reads per second, with ComputeLoadShare of each partition's.
	SpareBytes  int64   // What the node may still receive; see ComputeSpareBytes. Negative if it may receive nothing.
	// CapacityBytes is the space that the node's store can use, the part that it occupies included. It is 0 if unknown.
	CapacityBytes int64
	IsDown        bool // The node does not answer, but is expected to return.
	IsBusy        bool // The node is at its limit of concurrent moves.

	cellSourceCounts map[routing.CellID]int
}

// reservedShare is the part of a disk that no move may fill.
const reservedShare = 0.15

// ComputeSpareBytes returns how many bytes moves may add to a store that occupies usedBytes of a disk with freeBytes left.
func ComputeSpareBytes(usedBytes, freeBytes int64) int64 {
	return freeBytes - int64(reservedShare*float64(usedBytes+freeBytes))
}

// AddSource accounts for a new source of byteCount bytes.
func (n *Node) AddSource(byteCount int64) {
	n.SourceCount++
	n.ByteCount += byteCount
	n.SpareBytes -= byteCount
}

// getWeight returns the node's share of new sources, relative to other nodes.
func (n *Node) getWeight() float64 { return float64(max(n.SpareBytes, 1)) }

// computeCreationCost returns the node's sources per spare byte, a new source included.
func (n *Node) computeCreationCost() float64 { return float64(n.SourceCount+1) / n.getWeight() }

func compareForCreation(left, right *Node) int {
	return cmp.Compare(left.computeCreationCost(), right.computeCreationCost())
}

// For the sake of its cell, a node may hold cellSurplusCount more sources than the nodes that would be chosen otherwise,
// plus cellSurplusShare of theirs. Beyond that, even disks matter more.
const (
	cellSurplusCount = 3
	cellSurplusShare = 0.05
)

// sampleCount is the number of random candidates among which a new source takes the emptiest. Sampling keeps nodes
// that create buckets concurrently, each from its own counts, from all choosing the same node.
const sampleCount = 4

// Chooser places new buckets in proportion to the nodes' spare bytes, in time that is independent of the number of
// buckets. It is not safe for concurrent use.
type Chooser struct {
	random     *rand.Rand
	nodes      []*Node
	upZone     map[string][]*Node // The nodes of each zone that are up and have spare bytes.
	up         []*Node
	maxWeights map[string]float64 // By zone.
	upCell     map[routing.CellID][]*Node
}

// NewChooser returns a Chooser that updates the counts in nodes as it places buckets.
func NewChooser(nodes []*Node, random *rand.Rand) *Chooser {
	chooser := &Chooser{random: random, nodes: nodes, upZone: map[string][]*Node{}, maxWeights: map[string]float64{}}
	for _, node := range nodes {
		if !node.IsDown && node.SpareBytes >= 0 {
			chooser.up = append(chooser.up, node)
			chooser.upZone[node.Zone] = append(chooser.upZone[node.Zone], node)
			chooser.maxWeights[node.Zone] = max(chooser.maxWeights[node.Zone], node.getWeight())
		}
	}
	chooser.upCell = groupByCell(chooser.up)
	return chooser
}

// ChooseSources returns routing.CopyCount distinct nodes, in distinct zones, or else hosts, where there are enough. It takes at most one
// node that is down, and only to reach another zone or host, or the number of copies. Two of them share a cell if that costs no
// zone or host, and keeps the disks even.
func (c *Chooser) ChooseSources() ([]routing.Destination, error) {
	var chosen []*Node
	for len(chosen) < routing.CopyCount {
		node := c.sampleNewZone(chosen)
		if node == nil {
			node = c.scanNodes(chosen)
		}
		if node == nil {
			return nil, fmt.Errorf("%w: a bucket needs %d nodes that are not draining, at most one of them down; found %d",
				ErrTooFewNodes, routing.CopyCount, len(chosen))
		}
		chosen = append(chosen, node)
	}
	costliest := slices.MaxFunc(chosen, compareForCreation)
	chosen = pairSearch{members: c.upCell, computeCost: func(node *Node, _ float64) float64 { return node.computeCreationCost() },
		maxIncrease: (cellSurplusCount + cellSurplusShare*float64(costliest.SourceCount)) / costliest.getWeight()}.improveChoice(chosen, chosen)
	destinations := make([]routing.Destination, len(chosen))
	for index, node := range chosen {
		node.AddSource(0)
		destinations[index] = node.Destination
	}
	return destinations, nil
}

// sampleNewZone returns the emptiest of a random sample of the nodes in zones that chosen does not use, or nil.
func (c *Chooser) sampleNewZone(chosen []*Node) *Node {
	candidateCount := len(c.up)
	for index, node := range chosen {
		if countInZone(chosen[:index], node.Zone) == 0 {
			candidateCount -= len(c.upZone[node.Zone])
		}
	}
	var best *Node
	for sampledCount := 0; candidateCount > 0 && sampledCount < sampleCount; {
		if node := c.up[c.random.IntN(len(c.up))]; countInZone(chosen, node.Zone) == 0 && c.acceptSample(node) {
			if sampledCount++; best == nil || compareForCreation(node, best) < 0 {
				best = node
			}
		}
	}
	return best
}

// acceptSample makes a uniform sample of a zone proportional to the weights, by rejection.
func (c *Chooser) acceptSample(node *Node) bool {
	probability := node.getWeight() / c.maxWeights[node.Zone]
	return probability == 1 || c.random.Float64() < probability
}

// scanNodes is the fallback of sampleNewZone, for a cluster that has no healthy node in another zone.
func (c *Chooser) scanNodes(chosen []*Node) *Node {
	hasDownNode := slices.ContainsFunc(chosen, func(node *Node) bool { return node.IsDown })
	var best *Node
	for _, node := range c.nodes {
		if slices.Contains(chosen, node) || node.IsDown && hasDownNode {
			continue
		}
		if best == nil || cmp.Or(compareBools(node.SpareBytes < 0, best.SpareBytes < 0),
			cmp.Compare(node.measureOverlap(chosen), best.measureOverlap(chosen)),
			compareBools(node.IsDown, best.IsDown), compareForCreation(node, best)) < 0 {
			best = node
		}
	}
	return best
}

func countInZone(nodes []*Node, zone string) int {
	count := 0
	for _, node := range nodes {
		if node.Zone == zone {
			count++
		}
	}
	return count
}

// compareBools orders false before true.
func compareBools(left, right bool) int {
	switch {
	case left == right:
		return 0
	case right:
		return -1
	}
	return 1
}

// Sizes of the system bucket.
const systemCopyCount = 5

// ChooseSystemSources returns five of candidates, or three if there are fewer than five, spread over as many zones and hosts as
// possible. The result always includes candidates[0].
func ChooseSystemSources(candidates []routing.Destination) ([]routing.Destination, error) {
	count := systemCopyCount
	if len(candidates) < systemCopyCount {
		count = routing.CopyCount
	}
	if len(candidates) < count {
		return nil, fmt.Errorf("%w: a cluster needs at least %d nodes; found %d", ErrTooFewNodes, count, len(candidates))
	}
	var remaining, chosen []*Node
	for _, candidate := range candidates {
		remaining = append(remaining, &Node{Destination: candidate})
	}
	destinations := make([]routing.Destination, count)
	for index := range destinations {
		next := slices.MinFunc(remaining, func(left, right *Node) int {
			return cmp.Compare(left.measureOverlap(chosen), right.measureOverlap(chosen))
		})
		chosen, destinations[index] = append(chosen, next), next.Destination
		remaining = slices.DeleteFunc(remaining, func(candidate *Node) bool { return candidate == next })
	}
	return destinations, nil
}

// ChooseReplacement returns the node that should take over the source of byteCount bytes that config has on from. It
// keeps the sources in as many zones and hosts as possible, and returns ErrBusy rather than give one up for a node that is
// available now. Among those it prefers one that leaves two sources in one cell, and then the disk that is least full after the move.
func ChooseReplacement(nodes []*Node, config *routing.Config, from routing.NodeID, byteCount int64) (*Node, error) {
	return chooseReplacement(nodes, config, from, byteCount, CreateCellTest(nodes, config, from))
}

// ChooseEmptiestReplacement is ChooseReplacement without regard to cells.
func ChooseEmptiestReplacement(nodes []*Node, config *routing.Config, from routing.NodeID, byteCount int64) (*Node, error) {
	return chooseReplacement(nodes, config, from, byteCount, func(*Node) bool { return true })
}

func chooseReplacement(nodes []*Node, config *routing.Config, from routing.NodeID, byteCount int64, keepsCell func(*Node) bool) (*Node, error) {
	var best *Node
	bestOverlap, maxSpareBytes := 0, int64(0)
	for _, node := range nodes {
		if config.FindSource(node.NodeID) != nil {
			continue
		}
		if maxSpareBytes = max(maxSpareBytes, node.SpareBytes); node.SpareBytes < byteCount {
			continue
		}
		overlap := MeasureOverlap(config, from, node.GetLocation())
		if best == nil || cmp.Or(cmp.Compare(overlap, bestOverlap), compareBools(node.IsDown || node.IsBusy, best.IsDown || best.IsBusy),
			compareBools(!keepsCell(node), !keepsCell(best)), compareFill(node, best, byteCount)) < 0 {
			best, bestOverlap = node, overlap
		}
	}
	switch {
	case !slices.ContainsFunc(nodes, func(node *Node) bool { return config.FindSource(node.NodeID) == nil }):
		return nil, fmt.Errorf("%w: each node that is alive and is not draining already holds a source of bucket %s; add a node", ErrTooFewNodes, config.Name)
	case best == nil:
		return nil, fmt.Errorf("%w: no node that is alive, is not draining and holds no source of bucket %s has room for %d bytes; the most is %d bytes",
			ErrTooFewNodes, config.Name, byteCount, maxSpareBytes)
	case best.IsDown || best.IsBusy:
		return nil, fmt.Errorf("%w, such as %s", ErrBusy, best.NodeID)
	}
	return best, nil
}

// compareFill orders nodes by bytes per capacity after a move of byteCount bytes, or by sources per capacity for an
// empty bucket, which would leave the bytes unchanged.
func compareFill(left, right *Node, byteCount int64) int {
	leftCapacity, rightCapacity := float64(max(left.CapacityBytes, 1)), float64(max(right.CapacityBytes, 1))
	bySources := cmp.Compare(float64(left.SourceCount+1)/leftCapacity, float64(right.SourceCount+1)/rightCapacity)
	if byteCount == 0 {
		return bySources
	}
	return cmp.Or(cmp.Compare(float64(left.ByteCount+byteCount)/leftCapacity, float64(right.ByteCount+byteCount)/rightCapacity), bySources)
}
