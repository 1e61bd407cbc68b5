package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const drainCheckInterval = 20 * time.Millisecond

// drainNodes drains one random node after another until deadline, and cancels each drain. The operator's other commands
// ignore drains, as a placer with an old view does.
func (r *run) drainNodes(stream random, deadline time.Time) {
	transport := &endpoint{network: r.network, name: "drainer", principal: rpc.Principal{AccessKey: accessKeyID}}
	for sleepUntil(deadline, stream.drawUniform(200*time.Millisecond)) {
		// Under faults, the drain of a node with few sources is the one that ends.
		candidates := r.drawNames(stream, len(r.names))[:pickValue(stream, 1, len(r.names), len(r.names))]
		request := adminapi.DrainRequest{NodeID: routing.NodeID(slices.MinFunc(candidates, func(first, second string) int {
			return len(r.monitor.listPartitionsOf(routing.NodeID(first))) - len(r.monitor.listPartitionsOf(routing.NodeID(second)))
		}))}
		admin := adminapi.NewClient(transport, r.drawNames(stream, len(r.names)))
		updateDrain := func() (*adminapi.DrainProgress, error) {
			ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
			defer cancel()
			progress, err := admin.DrainNode(ctx, request)
			r.trace.addEvent("operator: drain %+v: %+v, %v", request, progress, err)
			return progress, err
		}
		for cancelAt := time.Now().Add(stream.drawUniform(8 * time.Second)); time.Now().Before(cancelAt) && sleepUntil(deadline, 100*time.Millisecond); {
			if progress, err := updateDrain(); err == nil && progress.IsDone {
				r.monitor.countEvent("node drained")
				r.startOutdatedMove(stream, request.NodeID)
				r.checkStaysDrained(request.NodeID, deadline)
			}
		}
		request.ShouldCancel = true
		_ = waitUntil(time.Until(deadline)+progressTimeout/2, func() error { // The node may never have registered.
			_, err := updateDrain()
			return err
		})
	}
}

// startOutdatedMove starts a move to nodeID that was planned before its drain.
func (r *run) startOutdatedMove(stream random, nodeID routing.NodeID) {
	config := r.pickPartition(stream, mainBucket)
	_, err := r.startMove(pickValue(stream, r.names...), config.PartitionID, pickValue(stream, config.Sources...).Address, string(nodeID), 0)
	r.trace.addEvent("operator: move of %v to the drained node %s: %v", config, nodeID, err)
}

// checkStaysDrained reports a violation if a config makes a voter of nodeID within a few seconds (R13).
func (r *run) checkStaysDrained(nodeID routing.NodeID, deadline time.Time) {
	for end := time.Now().Add(3 * time.Second); time.Now().Before(end) && sleepUntil(deadline, drainCheckInterval); {
		for _, config := range r.monitor.listNewestConfigs() {
			for _, listed := range []*routing.Config{config, config.GetChildView()} {
				if listed != nil && listed.GetMembers().Contains(listed.FindIndex(nodeID)) {
					r.monitor.reportViolation("the drain of node %s has ended, and it is a member of %v", nodeID, listed)
				}
			}
		}
	}
}
