package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The dimensions that a rebalance evens out.
const (
	bytesDimension = iota
	requestsDimension
	dimensionCount
)

// minRequestRate is the mean requests per second and node below which request load is noise and is not balanced.
const minRequestRate = 1

// vector holds one value per dimension, as a fraction of the mean of a pool.
type vector [dimensionCount]float64

func (v vector) add(other vector, factor float64) vector {
	return vector{v[0] + factor*other[0], v[1] + factor*other[1]}
}

// getMagnitude returns the largest absolute value in v.
func (v vector) getMagnitude() float64 { return max(v[0], -v[0], v[1], -v[1]) }

// layout is the planner's model of the cluster. Nodes are grouped into pools, and each is compared with its pool's
// mean, scaled by the node's capacity. With exactly as many zones as copies each zone holds one copy of everything, so each zone is a pool. Otherwise
// there is one pool.
type layout struct {
	nodes     []*layoutNode
	buckets   []*layoutBucket
	pools     []*pool
	zoneCount int
}

type pool struct {
	nodes     []*layoutNode
	shares    []float64 // Of the nodes, in descending order.
	means     vector    // Per node of share 1, in bytes and in requests per second. 0 if the dimension is not balanced.
	maxWeight float64   // Of one copy.
}

type layoutNode struct {
	id            routing.NodeID
	location      Location
	cell          routing.CellID
	cellmates     []*layoutNode
	pool          *pool
	spareBytes    int64
	capacityBytes int64
	share         float64 // The capacity, as a multiple of the pool's mean capacity.
	deviation     vector  // From share times the pool's mean.
	swapCount     int
	copies        []*layoutCopy // Those that are not pinned.
}

// getDeviationWith returns the node's deviation after factor times weight is added to it.
func (n *layoutNode) getDeviationWith(weight vector, factor float64) vector {
	return n.deviation.add(weight, factor/n.share)
}

// computeShares sets the shares of the pool's nodes. A node of unknown capacity has share 1.
func (p *pool) computeShares() {
	var totalBytes, knownCount float64
	for _, node := range p.nodes {
		if node.capacityBytes > 0 {
			totalBytes, knownCount = totalBytes+float64(node.capacityBytes), knownCount+1
		}
	}
	for _, node := range p.nodes {
		if node.share = 1; node.capacityBytes > 0 {
			node.share = float64(node.capacityBytes) * knownCount / totalBytes
		}
		p.shares = append(p.shares, node.share)
	}
	slices.Sort(p.shares)
	slices.Reverse(p.shares)
}

type layoutBucket struct {
	*Bucket
	locations []Location // Of each source, after the moves planned so far.
	copies    []*layoutCopy
}

type layoutCopy struct {
	bucket *layoutBucket
	index  int // Into bucket.locations.
	origin *layoutNode
	node   *layoutNode // After the moves planned so far.
	weight vector
	step   int // The planner's step that last took the copy from its origin.
}

func newLayout(nodes []*Node, buckets []Bucket) *layout {
	result := &layout{}
	nodesByID, zones := map[routing.NodeID]*layoutNode{}, map[string][]*layoutNode{}
	for _, node := range nodes {
		added := &layoutNode{id: node.NodeID, location: node.GetLocation(), cell: node.Cell, spareBytes: node.SpareBytes, capacityBytes: node.CapacityBytes}
		result.nodes, nodesByID[node.NodeID], zones[node.Zone] = append(result.nodes, added), added, append(zones[node.Zone], added)
	}
	for _, members := range groupByCell(nodes) {
		for _, node := range members {
			for _, other := range members {
				if added := nodesByID[node.NodeID]; other != node {
					added.cellmates = append(added.cellmates, nodesByID[other.NodeID])
				}
			}
		}
	}
	if result.zoneCount = len(zones); len(zones) != routing.CopyCount {
		zones = map[string][]*layoutNode{"": result.nodes}
	}
	for _, zone := range slices.Sorted(maps.Keys(zones)) {
		added := &pool{nodes: zones[zone]}
		result.pools = append(result.pools, added)
		for _, node := range added.nodes {
			node.pool = added
		}
		added.computeShares()
	}
	for index := range buckets {
		bucket := &layoutBucket{Bucket: &buckets[index]}
		for sourceIndex, source := range bucket.Sources {
			bucket.locations = append(bucket.locations, GetLocation(source.Zone, source.Address))
			if node := nodesByID[source.NodeID]; node != nil {
				bucket.copies = append(bucket.copies, &layoutCopy{bucket: bucket, index: sourceIndex, origin: node, node: node})
			}
		}
		result.buckets = append(result.buckets, bucket)
	}
	return result
}

// getSize returns what the mean copy of the bucket adds to a node. An empty bucket counts as one byte, so that a cluster
// without data is balanced by its number of sources.
func (b *layoutBucket) getSize() vector {
	return vector{float64(b.ByteCount + 1), b.RequestRate / float64(len(b.Sources))}
}

// computeDeviations sets the means of the pools, the weights of the copies and the deviations of the nodes. If
// shouldClamp is set, a copy that exceeds the largest node's target by itself counts as exactly that, because no plan can split it.
func (l *layout) computeDeviations(shouldClamp bool) {
	sizes := map[*pool][]vector{}
	for _, bucket := range l.buckets {
		for _, held := range bucket.copies {
			sizes[held.node.pool] = append(sizes[held.node.pool], bucket.getSize())
		}
	}
	for _, current := range l.pools {
		var emptyDeviation vector
		for dimension := range dimensionCount {
			mean := computeMean(sizes[current], dimension, current.shares, shouldClamp)
			if dimension == requestsDimension && mean < minRequestRate {
				mean = 0
			}
			if current.means[dimension] = mean; mean > 0 {
				emptyDeviation[dimension] = -1
			}
		}
		for _, node := range current.nodes {
			node.deviation = emptyDeviation
		}
		if current.maxWeight = math.Inf(1); shouldClamp && len(current.shares) > 0 {
			current.maxWeight = current.shares[0]
		}
	}
	for _, bucket := range l.buckets {
		for _, held := range bucket.copies {
			held.weight = vector{}
		}
		bucket.updateWeights()
	}
}

// updateWeights sets the weights of the bucket's copies, and applies their changes to the nodes.
func (b *layoutBucket) updateWeights() {
	cellmates := b.selectCellmates(step{})
	for _, held := range b.copies {
		weight := held.computeWeight(cellmates)
		held.node.deviation, held.weight = held.node.getDeviationWith(weight.add(held.weight, -1), 1), weight
	}
}

// computeWeight returns what the copy adds to a node of its pool, if the sources in cellmates share a cell.
func (c *layoutCopy) computeWeight(cellmates routing.Set) (weight vector) {
	sizes := c.bucket.getSize()
	sizes[requestsDimension] = c.bucket.RequestRate * ComputeLoadShare(c.index, len(c.bucket.Sources), cellmates)
	for dimension, size := range sizes {
		if mean := c.node.pool.means[dimension]; mean > 0 {
			weight[dimension] = min(size/mean, c.node.pool.maxWeight)
		}
	}
	return weight
}

// computeMean returns the mean per share of one dimension of sizes. If shouldClamp is set, each size above the largest
// node's target takes that node for itself and is left out, together with that node.
func computeMean(sizes []vector, dimension int, shares []float64, shouldClamp bool) float64 {
	slices.SortFunc(sizes, func(left, right vector) int { return cmp.Compare(right[dimension], left[dimension]) })
	total, shareSum := 0.0, float64(len(shares))
	for _, size := range sizes {
		total += size[dimension]
	}
	for _, size := range sizes {
		if !shouldClamp || len(shares) <= 1 || size[dimension] <= shares[0]*total/shareSum {
			break
		}
		total, shareSum, shares = total-size[dimension], shareSum-shares[0], shares[1:]
	}
	if total <= 0 {
		return 0
	}
	return total / shareSum
}

// measureImbalance returns the largest deviation of any node from its pool's mean.
func (l *layout) measureImbalance() Imbalance {
	l.computeDeviations(false)
	var worst vector
	for _, node := range l.nodes {
		for dimension, deviation := range node.deviation {
			worst[dimension] = max(worst[dimension], deviation, -deviation)
		}
	}
	return Imbalance{Bytes: worst[bytesDimension], Requests: worst[requestsDimension]}
}

// measureOverlap returns the overlap that the copy would have on node with the other sources of its bucket.
func (c *layoutCopy) measureOverlap(node *layoutNode) (overlap int) {
	for index, other := range c.bucket.locations {
		if index != c.index {
			overlap += node.location.measureOverlap(other)
		}
	}
	return overlap
}

// isEquivalent reports whether the copy may be on node instead of its present one whatever the order of its bucket's moves:
// node is on the same host, or in the same zone and on a host that no other source has before or after the plan.
func (c *layoutCopy) isEquivalent(node *layoutNode) bool {
	return node.location == c.node.location || node.location.Zone == c.node.location.Zone && !sharesHost(c.measureOverlap(node)) &&
		!slices.ContainsFunc(c.bucket.copies, func(other *layoutCopy) bool { return other != c && other.origin.location == node.location })
}

// canMoveTo reports whether node has room for the copy, and taking it raises no overlap. A copy that the plan already
// moves may be redirected, or sent back, only to an equivalent node: the bucket's other moves rely on it.
func (c *layoutCopy) canMoveTo(node *layoutNode) bool {
	if node == c.origin {
		return c.isEquivalent(node)
	}
	return node.spareBytes >= c.bucket.ByteCount &&
		!slices.ContainsFunc(c.bucket.copies, func(other *layoutCopy) bool { return other.node == node || other.origin == node }) &&
		(c.isEquivalent(node) || c.node == c.origin && c.measureOverlap(node) <= c.measureOverlap(c.node))
}

// moveTo applies a move. The origin's spare bytes do not rise, because it keeps the data until the discard (R10).
func (c *layoutCopy) moveTo(node *layoutNode) {
	previous := c.node
	previous.deviation, node.deviation = previous.getDeviationWith(c.weight, -1), node.getDeviationWith(c.weight, 1)
	index := slices.Index(previous.copies, c)
	previous.copies, node.copies = slices.Delete(previous.copies, index, index+1), append(node.copies, c)
	if previous != c.origin {
		previous.spareBytes += c.bucket.ByteCount
	}
	if node != c.origin {
		node.spareBytes -= c.bucket.ByteCount
	}
	c.node, c.bucket.locations[c.index] = node, node.location
	c.bucket.updateWeights()
}
