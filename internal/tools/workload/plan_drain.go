package workload

import (
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// planDrain sets the nodes of a drain. For spec.AnyNode it spreads them over the zones, and avoids nodes that hold nothing,
// the system bucket, or a bucket that another event names. It takes a node of such a bucket only if that is split, and no
// other node is left.
func (p *planner) planDrain(event *plannedEvent, workload *spec.Workload) error {
	if event.Node != spec.AnyNode {
		event.drainedNodes = []string{event.node}
		return nil
	}
	var excluded, avoided []string
	for _, other := range workload.Events {
		if other.Bucket == "" {
			continue
		}
		if named := p.catalog.findBucket(other.Bucket); len(named.listPartitions()) == 1 {
			excluded = append(excluded, p.listBucketNodes(named)...)
		} else {
			avoided = append(avoided, p.listBucketNodes(named)...)
		}
	}
	for range max(event.Count, 1) {
		availableCounts := map[string]float64{}
		for _, node := range p.nodes {
			availableCounts[node.Zone] += convertBool(!p.isSpared[node.ID])
		}
		chosen := p.selectBest(p.nodeIDs, func(node *clusterfile.Node) float64 {
			if p.isSpared[node.ID] || slices.Contains(excluded, node.ID) {
				return -1
			}
			return 8*convertBool(!slices.Contains(avoided, node.ID)) + 4*convertBool(p.weights[node.ID] > 0) + 2*convertBool(!p.isSystemSource[node.ID]) + availableCounts[node.Zone]/float64(len(p.nodes))
		})
		if chosen == "" {
			return fmt.Errorf("found %d nodes to drain that take no part in another event; expected %d", len(event.drainedNodes), max(event.Count, 1))
		}
		event.drainedNodes, p.isSpared[chosen], p.isLeaving[chosen] = append(event.drainedNodes, chosen), true, true
	}
	return nil
}
