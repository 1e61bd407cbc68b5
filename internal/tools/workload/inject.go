package workload

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The actions that end a fault.
const (
	actionResume = "resume"
	actionStart  = "start"
)

// applyNodeAction performs a fault's action, actionResume or actionStart.
func (r *run) applyNodeAction(action, nodeID string) error {
	if cluster := r.Target.Local; cluster != nil {
		return map[string]func(string) error{spec.ActionKill: cluster.KillNode, spec.ActionPause: cluster.PauseNode,
			spec.ActionRestart: cluster.StopNode, spec.ActionReboot: cluster.RebootNode, spec.ActionWipe: cluster.WipeNode,
			actionResume: cluster.ResumeNode, actionStart: cluster.StartNode}[action](nodeID)
	}
	command := exec.Command(r.FaultCommand, action, nodeID)
	command.Stdout, command.Stderr = os.Stderr, os.Stderr // A pipe would stay open in a server that the command starts.
	if err := command.Run(); err != nil {
		return fmt.Errorf("run %s: %w", command, err)
	}
	return nil
}

// awaitInheritedFault reports whether this process's node has received the copy whose node event was planned to stop. The cluster
// may move that copy within its zone. It sleeps until shortly before the event, and then asks only its own node.
func (r *run) awaitInheritedFault(ctx context.Context, event *plannedEvent) bool {
	const leadTime = 2 * time.Second
	own := findNode(r.nodes, r.FaultNodeID)
	if planned := findNode(r.nodes, event.node); event.Node != spec.BackfillSource || planned == nil || planned.Zone != own.Zone ||
		event.moves[0].to == own.ID || r.sleepUntil(ctx, event.At.Duration-leadTime) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, leadTime)
	defer cancel()
	reply, err := dispatch.Inspect(ctx, r.pool, own.Address, wire.InspectRequest{PartitionID: event.moves[0].partitionID})
	return err == nil && reply.Config.FindSource(routing.NodeID(own.ID)) != nil
}

// injectFaults waits for shard 0's plan, and performs its faults with Options.FaultCommand.
func (r *run) injectFaults(runCtx context.Context) error {
	start, err := r.receivePlan(runCtx, faultPlanKey, r.StartAt)
	if err != nil {
		return err
	}
	r.loadStart.Store(&start)
	ctx, cancel := context.WithDeadline(runCtx, r.getCompletionDeadline())
	isForeign := func(event *plannedEvent) bool { return r.FaultNodeID != "" && event.node != r.FaultNodeID }
	hasOwnFault := slices.ContainsFunc(r.events, func(event *plannedEvent) bool { return event.IsFault() && !isForeign(event) })
	r.events = slices.DeleteFunc(r.events, func(event *plannedEvent) bool {
		return !event.IsFault() || isForeign(event) && (hasOwnFault || !r.awaitInheritedFault(ctx, event))
	})
	r.logf("The load starts at %d. This process injects %d faults.", start.Unix(), len(r.events))
	var observers sync.WaitGroup
	defer observers.Wait()
	defer cancel()
	for _, event := range r.events {
		if delay := time.Since(start) - event.At.Duration; delay > externalFaultSlack {
			return fmt.Errorf("event %q was due %s ago: pass the --round or --start-at of the shards", event.Name, delay.Round(time.Second))
		}
		for _, move := range event.moves {
			if err := r.waitForBuckets(ctx, []*bucket{move.bucket}); err != nil {
				return err
			}
			before := move.getPartition().configs.getNewest()
			r.watchMove(ctx, move, &observers)
			observers.Go(func() {
				defer close(move.ended)
				_ = waitForMoveEnd(ctx, move, before.Version+1) // Shard 0 reports a move that fails.
			})
		}
	}
	r.runTimeline(ctx, nil)
	cancel()
	return r.injectOutage(runCtx)
}
