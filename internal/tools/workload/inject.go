package workload

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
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

// injectFaults waits for shard 0's plan, and performs its faults with Options.FaultCommand.
func (r *run) injectFaults(runCtx context.Context) error {
	start, err := r.receivePlan(runCtx, faultPlanKey, r.StartAt)
	if err != nil {
		return err
	}
	r.loadStart.Store(&start)
	ctx, cancel := context.WithDeadline(runCtx, r.getCompletionDeadline())
	r.events = slices.DeleteFunc(r.events, func(event *plannedEvent) bool {
		return !event.IsFault() || r.FaultNodeID != "" && event.node != r.FaultNodeID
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
			move.prepared = make(chan struct{})
			r.watchMove(ctx, move, &observers)
			observers.Go(func() { r.followInterruptedMove(ctx, move) })
		}
	}
	r.runTimeline(ctx, nil)
	cancel()
	return r.injectOutage(runCtx)
}
