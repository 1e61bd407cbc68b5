package workload

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

func (p *planner) planMoves(event *plannedEvent, workload *spec.Workload, crashedSources map[*partition]string) error {
	targets := []*bucket{p.catalog.findBucket(event.Bucket)}
	if event.Bucket == "" {
		targets = slices.DeleteFunc(slices.Clone(p.catalog.buckets), func(candidate *bucket) bool {
			return slices.ContainsFunc(p.listBucketNodes(candidate), func(nodeID string) bool { return p.isLeaving[nodeID] })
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
		at := event.At.Duration + event.Duration.Duration*time.Duration(index)/time.Duration(len(targets))
		moves, err := p.planPartitionMoves(event, target.listPartitions(), at, crashedSources)
		if err != nil {
			return err
		} else if len(moves) == 0 {
			return fmt.Errorf("bucket %s has no copy on node %q, only on %v", target.shortName, event.node, p.listBucketNodes(target))
		}
		event.moves = append(event.moves, moves...)
	}
	return nil
}

// replanMoves returns moves for the partitions of move's bucket that start in keys, by their newest configs. It is
// safe for concurrent use.
func (p *planner) replanMoves(event *plannedEvent, move *plannedMove, keys routing.Interval) ([]*plannedMove, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var partitions []*partition
	for _, current := range move.bucket.listPartitions() {
		if keys.Contains(current.start) {
			partitions, p.sources[current] = append(partitions, current), listNewSources(current)
			delete(p.lastMoves, current)
		}
	}
	return p.planPartitionMoves(event, partitions, move.at, nil)
}

// planPartitionMoves moves one copy of each of partitions, or only those on the event's node if it names one. It spreads the
// moves over the nodes.
func (p *planner) planPartitionMoves(event *plannedEvent, partitions []*partition, at time.Duration, crashedSources map[*partition]string) ([]*plannedMove, error) {
	var moves []*plannedMove
	moveCounts := map[string]float64{}
	scoreIdleness := func(node *clusterfile.Node) float64 { return 0.4 / (1 + moveCounts[node.ID]) }
	for _, target := range partitions {
		sources := p.sources[target]
		move := &plannedMove{bucket: target.bucket, keys: target.getKeys(), previous: p.lastMoves[target], ended: make(chan struct{}), at: at}
		move.from = cmp.Or(event.node, crashedSources[target], p.selectBest(sources, func(node *clusterfile.Node) float64 {
			// Moving the newest copy again could restore the first config's nodes, and so end the staleness of its clients.
			isNewest := move.previous != nil && move.previous.to == node.ID
			// Clients avoid the copy outside the cell, so the stale ones might never write to it.
			config := target.configs.getNewest()
			isInCell := config != nil && config.SelectCellSources().Contains(config.FindIndex(routing.NodeID(node.ID)))
			return convertBool(!p.isSpared[node.ID]) + convertBool(node.Zone != p.faultZone) + 3*convertBool(!isNewest) + scoreIdleness(node) + convertBool(isInCell)/100
		}))
		if delete(crashedSources, target); !slices.Contains(sources, move.from) {
			continue
		}
		zone := p.findNode(move.from).Zone
		move.to = p.selectBest(p.nodeIDs, func(node *clusterfile.Node) float64 {
			if slices.Contains(sources, node.ID) || p.isLeaving[node.ID] {
				return -1
			}
			return 2*convertBool(node.Zone == zone) + convertBool(!p.isSpared[node.ID]) + convertBool(event.To == spec.IdlestNode)*(1-p.weights[node.ID])/2 +
				scoreIdleness(node)
		})
		if event.To == spec.IdlestNode {
			p.weights[move.to] += p.partitionWeights[target] / routing.CopyCount
		} else if event.To != "" && (move.keys.IsWhole() || !slices.Contains(sources, event.To)) {
			move.to = event.To
		}
		if move.to == "" || slices.Contains(sources, move.to) {
			return nil, fmt.Errorf("bucket %s, with copies on %v, has no destination", move, sources)
		}
		sources[slices.Index(sources, move.from)] = move.to
		moveCounts[move.from]++
		moveCounts[move.to]++
		moves, p.lastMoves[target] = append(moves, move), move
	}
	return moves, nil
}
