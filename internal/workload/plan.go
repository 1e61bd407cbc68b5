package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/clusterfile"
	"github.com/reelhouse/reelstore/internal/workload/spec"
)

// plannedEvent is an event whose buckets and nodes have been chosen.
type plannedEvent struct {
	*spec.Event
	node         string
	moves        []*plannedMove // For a fault of a backfill source, the one move that it interrupts.
	drainedNodes []string
	eventOutcome
}

// eventOutcome is set by the event's goroutine. Times are on the history's clock.
type eventOutcome struct {
	Start, End         int64
	DownFrom, DownUpTo int64 // The part of a fault in which the node was certainly down.
	Detail             string
	// RecoveryTimes holds, by bucket index, when the copy on a rebooted or wiped node voted again.
	RecoveryTimes map[int]int64
}

type plannedMove struct {
	bucket   *bucket
	from, to string
	at       time.Duration
	previous *plannedMove  // Of the same bucket.
	ended    chan struct{} // Closed by shard 0.
	moveOutcome
}

// moveOutcome is set by the move's goroutine.
type moveOutcome struct {
	RequestedAt, EndedAt int64 // On the history's clock. EndedAt is 0 unless the end was seen.
	AcceptedAt           int64 // The routing.MoveRecord.RequestedAt that identifies the move.
}

// planner resolves the timeline without I/O. Its choices depend only on the seed, the nodes and the configs from
// before the run, so the plan phase and the run phase make the same ones.
type planner struct {
	catalog        *catalog
	nodes          map[string]*clusterfile.Node
	nodeIDs        []string
	weights        map[string]float64 // The share of all requests that goes to the buckets of each node.
	random         *rand.Rand
	sources        map[*bucket][]string // As they will be after the moves planned so far.
	lastMoves      map[*bucket]*plannedMove
	isSpared       map[string]bool // Nodes that fail or drain, which moves avoid.
	isLeaving      map[string]bool // Nodes whose buckets the cluster moves by itself.
	isSystemSource map[string]bool
	faultZone      string
}

func newPlanner(seed uint64, data *catalog, nodes []clusterfile.Node, states []adminapi.Node) *planner {
	p := &planner{catalog: data, nodes: map[string]*clusterfile.Node{}, weights: map[string]float64{}, random: rand.New(rand.NewPCG(seed, 0)),
		sources: map[*bucket][]string{}, lastMoves: map[*bucket]*plannedMove{}, isSpared: map[string]bool{"": true},
		isLeaving: map[string]bool{}, isSystemSource: map[string]bool{}}
	for index, node := range nodes {
		p.nodes[node.ID], p.nodeIDs = &nodes[index], append(p.nodeIDs, node.ID)
	}
	for _, current := range data.buckets {
		if config := current.configs.getNewest(); config != nil {
			for index := range config.GetNewSet().All() {
				nodeID := string(config.Sources[index].NodeID)
				p.sources[current] = append(p.sources[current], nodeID)
				p.weights[nodeID] += current.weight
			}
			slices.Sort(p.sources[current])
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

// listEvents returns the workload's events in the order of their times, with nothing chosen yet.
func listEvents(workload *spec.Workload) (events []*plannedEvent) {
	for index := range workload.Events {
		events = append(events, &plannedEvent{Event: &workload.Events[index], node: workload.Events[index].Node})
	}
	slices.SortStableFunc(events, func(a, b *plannedEvent) int { return cmp.Compare(a.At.Duration, b.At.Duration) })
	return events
}

func planEvents(workload *spec.Workload, data *catalog, nodes []clusterfile.Node, states []adminapi.Node) ([]*plannedEvent, error) {
	p, events, crashedSources := newPlanner(workload.Seed, data, nodes, states), listEvents(workload), map[*bucket]string{}
	for _, event := range events {
		if event.IsClientEvent() {
			continue
		}
		if len(nodes) == 0 {
			return nil, fmt.Errorf("event %q needs a reelstore cluster", event.Name)
		}
		if event.Node == spec.BusiestNode {
			event.node = p.selectBusiestSource(data.findBucket(event.Bucket), workload)
		}
		for _, nodeID := range []string{event.node, event.To} {
			if !slices.Contains([]string{"", spec.BackfillSource, spec.AnyNode, spec.IdlestNode}, nodeID) && p.findNode(nodeID) == nil {
				return nil, fmt.Errorf("event %q: the cluster file lists no node %q", event.Name, nodeID)
			}
		}
		if event.Action != spec.ActionMove && event.node != spec.BackfillSource && event.node != spec.AnyNode {
			p.isSpared[event.node], p.faultZone = true, cmp.Or(p.faultZone, p.findNode(event.node).Zone)
		}
	}
	for _, event := range events {
		if target := data.findBucket(event.Bucket); event.Node == spec.BackfillSource {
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
			move := p.lastMoves[data.findBucket(event.Bucket)]
			for move.previous != nil {
				move = move.previous
			}
			event.moves, event.node = []*plannedMove{move}, move.from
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

// selectBusiestSource returns the source of target that holds the largest share of all requests. It avoids nodes that
// hold a bucket whose backfill source will fail, so that the two faults hit different nodes.
func (p *planner) selectBusiestSource(target *bucket, workload *spec.Workload) string {
	return p.selectBest(p.sources[target], func(node *clusterfile.Node) float64 {
		score := 2.0
		for _, event := range workload.Events {
			if event.Node == spec.BackfillSource && slices.Contains(p.sources[p.catalog.findBucket(event.Bucket)], node.ID) {
				score = 0
			}
		}
		return score + p.weights[node.ID]
	})
}

func (p *planner) planMoves(event *plannedEvent, workload *spec.Workload, crashedSources map[*bucket]string) error {
	targets := []*bucket{p.catalog.findBucket(event.Bucket)}
	if event.Bucket == "" {
		targets = slices.DeleteFunc(slices.Clone(p.catalog.buckets), func(candidate *bucket) bool {
			return slices.ContainsFunc(p.sources[candidate], func(nodeID string) bool { return p.isLeaving[nodeID] })
		})
		for _, other := range workload.Events {
			if other.Action == spec.ActionMove && other.Bucket != "" {
				named := p.catalog.findBucket(other.Bucket)
				targets = slices.DeleteFunc(targets, func(candidate *bucket) bool { return candidate == named })
			}
		}
		p.random.Shuffle(len(targets), func(i, j int) { targets[i], targets[j] = targets[j], targets[i] })
		targets = targets[:min(int(math.Ceil(event.Fraction*float64(len(p.catalog.buckets)))), len(targets))]
	}
	for index, target := range targets {
		sources := p.sources[target]
		move := &plannedMove{bucket: target, previous: p.lastMoves[target], ended: make(chan struct{}),
			at: event.At.Duration + event.Duration.Duration*time.Duration(index)/time.Duration(len(targets))}
		move.from = cmp.Or(event.node, crashedSources[target], p.selectBest(sources, func(node *clusterfile.Node) float64 {
			// Moving the newest copy again could restore the first config's nodes, and so end the staleness of its clients.
			isNewest := move.previous != nil && move.previous.to == node.ID
			return convertBool(!p.isSpared[node.ID]) + convertBool(node.Zone != p.faultZone) + 3*convertBool(!isNewest)
		}))
		delete(crashedSources, target)
		if !slices.Contains(sources, move.from) {
			return fmt.Errorf("bucket %s has no copy on node %q, only on %v", target.shortName, move.from, sources)
		}
		zone := p.findNode(move.from).Zone
		move.to = p.selectBest(p.nodeIDs, func(node *clusterfile.Node) float64 {
			if slices.Contains(sources, node.ID) || p.isLeaving[node.ID] {
				return -1
			}
			return 2*convertBool(node.Zone == zone) + convertBool(!p.isSpared[node.ID]) + convertBool(event.To == spec.IdlestNode)*(1-p.weights[node.ID])/2
		})
		if event.To == spec.IdlestNode {
			p.weights[move.to] += target.weight
		} else if event.To != "" {
			move.to = event.To
		}
		if move.to == "" || slices.Contains(sources, move.to) {
			return fmt.Errorf("bucket %s, with copies on %v, has no destination", target.shortName, sources)
		}
		sources[slices.Index(sources, move.from)] = move.to
		event.moves, p.lastMoves[target] = append(event.moves, move), move
	}
	return nil
}

// describeEvent returns one line of the plan, from which an operator can inject the faults from outside.
func describeEvent(event *plannedEvent, nodes []clusterfile.Node) string {
	line := fmt.Sprintf("at %s for %s: %s", event.At, event.Duration, event.Action)
	switch {
	case event.Action == spec.ActionMove && len(event.moves) == 1:
		return fmt.Sprintf("%s %s from %s to %s", line, event.moves[0].bucket.name, event.moves[0].from, event.moves[0].to)
	case event.Action == spec.ActionMove:
		return fmt.Sprintf("%s %d buckets", line, len(event.moves))
	case event.Node == spec.AnyNode:
		return line + " " + strings.Join(event.drainedNodes, " ")
	case event.node != "":
		node := findNode(nodes, event.node)
		return fmt.Sprintf("%s %s (%s, zone %s)", line, node.ID, node.Address, node.Zone)
	}
	return line
}
