package workload

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// plannedEvent is an event whose buckets and nodes have been chosen.
type plannedEvent struct {
	*spec.Event
	node         string
	moves        []*plannedMove // For a fault of a backfill source, the one move that it interrupts.
	drainedNodes []string
	eventOutcome
}

// listNodes returns the nodes that the event stops or drains.
func (e *plannedEvent) listNodes() []string {
	if e.IsFault() {
		return []string{e.node}
	}
	return e.drainedNodes
}

// eventOutcome is set by the event's goroutine. Times are on the history's clock.
type eventOutcome struct {
	Start, End         int64
	DownFrom, DownUpTo int64 // The part of a fault in which the node was certainly down.
	Detail             string
	// RecoveryTimes holds, when each copy on a rebooted or wiped node voted again.
	RecoveryTimes map[routing.PartitionID]int64
	SplitKeys     []routing.Interval // Of the partitions that a split divided.
}

// plannedMove is the move of one copy of one partition.
type plannedMove struct {
	bucket   *bucket
	keys     routing.Interval
	from, to string
	at       time.Duration
	previous *plannedMove  // Of the same partition.
	ended    chan struct{} // Closed by shard 0.
	// prepared is nil unless a fault interrupts the move. It is closed once no earlier move can be mistaken for this one.
	prepared chan struct{}
	moveOutcome
}

func (m *plannedMove) getPartition() *partition { return m.bucket.findPartition(m.keys.Start) }

func (m *plannedMove) String() string { return formatPartition(m.bucket, m.keys) }

// moveOutcome is set by the move's goroutine.
type moveOutcome struct {
	RequestedAt, EndedAt int64 // On the history's clock. EndedAt is 0 unless the end was seen.
	AcceptedAt           int64 // The routing.MoveRecord.RequestedAt that identifies the move.
}

// planner resolves the timeline without I/O. Its choices depend only on the seed, the nodes and the configs, so the
// plan phase and the run phase make the same ones unless the cluster splits or moves partitions in between.
type planner struct {
	mutex            sync.Mutex // Of replanMoves.
	catalog          *catalog
	nodes            map[string]*clusterfile.Node
	nodeIDs          []string
	weights          map[string]float64 // The share of all requests that goes to each node.
	partitionWeights map[*partition]float64
	random           *rand.Rand
	sources          map[*partition][]string // As they will be after the moves planned so far.
	lastMoves        map[*partition]*plannedMove
	isSpared         map[string]bool // Nodes that fail or drain, which moves avoid.
	isLeaving        map[string]bool // Nodes whose buckets the cluster moves by itself.
	isSystemSource   map[string]bool
	faultZone        string
}

func newPlanner(workload *spec.Workload, data *catalog, nodes []clusterfile.Node, states []adminapi.Node) *planner {
	p := &planner{catalog: data, nodes: map[string]*clusterfile.Node{}, weights: map[string]float64{}, random: rand.New(rand.NewPCG(workload.Seed, 0)),
		partitionWeights: map[*partition]float64{},
		sources:          map[*partition][]string{}, lastMoves: map[*partition]*plannedMove{}, isSpared: map[string]bool{"": true},
		isLeaving: map[string]bool{}, isSystemSource: map[string]bool{}}
	for index, node := range nodes {
		p.nodes[node.ID], p.nodeIDs = &nodes[index], append(p.nodeIDs, node.ID)
	}
	for _, current := range data.buckets {
		current.estimateWeights(&workload.Mix, p.partitionWeights)
	}
	for _, current := range listPartitions(data.buckets) {
		p.sources[current] = listNewSources(current)
		for _, nodeID := range p.sources[current] {
			p.weights[nodeID] += p.partitionWeights[current] * estimateShare(current, nodeID)
		}
	}
	for _, state := range states {
		nodeID := string(state.ID)
		// A large cluster keeps other buckets off the system bucket's nodes.
		isReserved := state.IsSystemSource && state.SourceCount == 1 && len(data.buckets) >= len(nodes)
		p.isSpared[nodeID] = state.IsDraining || state.State != adminapi.NodeUp || isReserved
		p.isLeaving[nodeID], p.isSystemSource[nodeID] = state.IsDraining, state.IsSystemSource
	}
	return p
}

// listNewSources returns the sorted nodes of target's new set, or nil for another store.
func listNewSources(target *partition) (nodeIDs []string) {
	if config := target.configs.getNewest(); config != nil {
		for index := range config.GetNewSet().All() {
			nodeIDs = append(nodeIDs, string(config.Sources[index].NodeID))
		}
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// estimateShare returns the part of target's requests that nodeID serves, which is one of listNewSources.
func estimateShare(target *partition, nodeID string) float64 {
	config := target.configs.getNewest()
	return placement.ComputeLoadShare(config.FindIndex(routing.NodeID(nodeID)), config.GetNewSet().Count(), config.SelectCellSources())
}

// listBucketNodes returns the sorted nodes that hold any partition of target.
func (p *planner) listBucketNodes(target *bucket) (nodeIDs []string) {
	for _, current := range target.listPartitions() {
		nodeIDs = append(nodeIDs, p.sources[current]...)
	}
	slices.Sort(nodeIDs)
	return slices.Compact(nodeIDs)
}

// findLargestPartition returns the partition of the event's bucket whose backfill a fault interrupts.
func (p *planner) findLargestPartition(event *spec.Event) *partition {
	target := p.catalog.findBucket(event.Bucket)
	return slices.MaxFunc(target.listPartitions(), func(a, b *partition) int {
		return cmp.Compare(target.estimateObjectCount(a.getKeys()), target.estimateObjectCount(b.getKeys()))
	})
}

// listEvents returns the workload's events in the order of their times, with nothing chosen yet.
func listEvents(workload *spec.Workload) (events []*plannedEvent) {
	for index := range workload.Events {
		events = append(events, &plannedEvent{Event: &workload.Events[index], node: workload.Events[index].Node})
	}
	slices.SortStableFunc(events, func(a, b *plannedEvent) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return events
}

func (p *planner) planEvents(workload *spec.Workload) ([]*plannedEvent, error) {
	events, crashedSources := listEvents(workload), map[*partition]string{}
	for _, event := range events {
		if event.IsClientEvent() {
			continue
		}
		if len(p.nodes) == 0 {
			return nil, fmt.Errorf("event %q needs a reelstore cluster", event.Name)
		}
		if event.Node == spec.BusiestNode {
			event.node = p.selectBusiestSource(p.catalog.findBucket(event.Bucket), workload)
		}
		for _, nodeID := range []string{event.node, event.To} {
			if !slices.Contains([]string{"", spec.BackfillSource, spec.AnyNode, spec.IdlestNode}, nodeID) && p.findNode(nodeID) == nil {
				return nil, fmt.Errorf("event %q: the cluster file lists no node %q", event.Name, nodeID)
			}
		}
		if event.Action != spec.ActionMove && event.Action != spec.ActionSplit && event.node != spec.BackfillSource && event.node != spec.AnyNode {
			p.isSpared[event.node], p.faultZone = true, cmp.Or(p.faultZone, p.findNode(event.node).Zone)
		}
	}
	for _, event := range events {
		if event.Node == spec.BackfillSource {
			target := p.findLargestPartition(event.Event)
			// A pending copy pulls from the outgoing one. That one is chosen in the zone of the other faults.
			event.node = p.selectBest(p.sources[target], func(node *clusterfile.Node) float64 {
				return 2*convertBool(node.Zone == p.faultZone) + convertBool(!p.isSpared[node.ID])
			})
			p.isSpared[event.node], crashedSources[target] = true, event.node
		}
	}
	for _, event := range events {
		if event.Action == spec.ActionDrain {
			if err := p.planDrain(event, workload); err != nil {
				return nil, fmt.Errorf("event %q: %w", event.Name, err)
			}
		}
	}
	for _, event := range events {
		if event.Action == spec.ActionMove {
			if err := p.planMoves(event, workload, crashedSources); err != nil {
				return nil, fmt.Errorf("event %q: %w", event.Name, err)
			}
		}
	}
	for _, event := range events {
		if event.Node == spec.BackfillSource {
			move := p.lastMoves[p.findLargestPartition(event.Event)]
			if move == nil {
				return nil, fmt.Errorf("event %q: no event moves the largest partition of bucket %s", event.Name, event.Bucket)
			}
			for move.previous != nil {
				move = move.previous
			}
			event.moves, event.node, move.prepared = []*plannedMove{move}, move.from, make(chan struct{})
		}
	}
	return events, nil
}

func (p *planner) findNode(nodeID string) *clusterfile.Node { return p.nodes[nodeID] }

func findNode(nodes []clusterfile.Node, nodeID string) *clusterfile.Node {
	if index := slices.IndexFunc(nodes, func(node clusterfile.Node) bool { return node.ID == nodeID }); index >= 0 {
		return &nodes[index]
	}
	return nil
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}

// selectBest returns the candidate with the highest score that is not negative, or "". Ties are broken at random.
func (p *planner) selectBest(candidates []string, computeScore func(*clusterfile.Node) float64) string {
	best, bestScore := "", -1e-9
	for _, index := range p.random.Perm(len(candidates)) {
		if node := p.findNode(candidates[index]); node != nil {
			if score := computeScore(node); score > bestScore {
				best, bestScore = node.ID, score
			}
		}
	}
	return best
}

// selectBusiestSource returns the source of any partition of target that serves the largest share of all requests. It avoids
// the nodes of a partition whose backfill source will fail, so that the two faults hit different nodes, and then third copies, whose
// fault few requests of target would notice.
func (p *planner) selectBusiestSource(target *bucket, workload *spec.Workload) string {
	var avoided []string
	for index := range workload.Events {
		if event := &workload.Events[index]; event.Node == spec.BackfillSource {
			avoided = append(avoided, p.sources[p.findLargestPartition(event)]...)
		}
	}
	isPreferred := map[string]bool{}
	for _, current := range target.listPartitions() {
		for _, nodeID := range listNewSources(current) {
			isPreferred[nodeID] = isPreferred[nodeID] || estimateShare(current, nodeID) >= 1.0/routing.CopyCount
		}
	}
	return p.selectBest(p.listBucketNodes(target), func(node *clusterfile.Node) float64 {
		return 2*convertBool(!slices.Contains(avoided, node.ID)) + convertBool(isPreferred[node.ID]) + p.weights[node.ID]
	})
}

// describeEvent returns one line of the plan, from which an operator can inject the faults from outside.
func describeEvent(event *plannedEvent, nodes []clusterfile.Node) string {
	line := fmt.Sprintf("at %s for %s: %s", event.At, event.Duration, event.Action)
	switch {
	case event.Action == spec.ActionMove && len(event.moves) == 1:
		return fmt.Sprintf("%s %s from %s to %s", line, event.moves[0].bucket.name, event.moves[0].from, event.moves[0].to)
	case event.Action == spec.ActionMove:
		return line + " " + describeMoves(event.moves)
	case event.Action == spec.ActionSplit:
		return fmt.Sprintf("%s %s into %d parts", line, event.Bucket, event.PartitionCount)
	case event.Node == spec.AnyNode:
		return line + " " + strings.Join(event.drainedNodes, " ")
	case event.node != "":
		node := findNode(nodes, event.node)
		return fmt.Sprintf("%s %s (%s, zone %s)", line, node.ID, node.Address, node.Zone)
	}
	return line
}
