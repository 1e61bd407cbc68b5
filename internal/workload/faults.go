package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/workload/spec"
)

const (
	backfillPollInterval = 2 * time.Millisecond
	// signalDelay is how long a process may still run after it has been sent a signal.
	signalDelay = 100 * time.Millisecond
	// externalFaultSlack is how far a fault that is injected from outside may be from its declared times.
	externalFaultSlack = 5 * time.Second
)

// performFault takes a node down and brings it back. Without a local cluster, it only waits for the declared times.
func (r *run) performFault(ctx context.Context, event *plannedEvent) error {
	cluster := r.Target.Local
	if cluster == nil {
		return r.awaitExternalFault(ctx, event)
	}
	event.detail = event.node
	if event.Node == spec.BackfillSource {
		if err := r.waitForHalfway(ctx, event); err != nil {
			event.end = event.start
			return err
		}
	}
	inject := map[string]func(string) error{spec.ActionKill: cluster.KillNode, spec.ActionPause: cluster.PauseNode,
		spec.ActionRestart: cluster.StopNode, spec.ActionReboot: cluster.RebootNode, spec.ActionWipe: cluster.WipeNode}[event.Action]
	event.start = r.getTime()
	if err := inject(event.node); err != nil {
		return err
	}
	event.downFrom = r.getTime() + int64(signalDelay)
	r.logf("Fault: %s %s.", event.Action, event.detail)
	switch {
	case event.Duration.Duration > 0:
		_ = clock.Sleep(ctx, event.Duration.Duration) // The node returns after a cancellation too.
	case event.Node == spec.BackfillSource:
		<-event.moves[0].ended
	default:
		_ = r.sleepUntil(ctx, r.getPlannedEnd(event))
	}
	heal := cluster.StartNode
	if event.downUpTo = r.getTime(); event.Action == spec.ActionPause {
		heal = cluster.ResumeNode
	}
	err := heal(event.node)
	event.end = r.getTime()
	r.logf("%s is back.", event.node)
	if err == nil && event.start > r.convertOffset(r.workload.Duration.Duration) {
		return errors.New("the fault came after the end of the load; raise duration")
	}
	return err
}

// waitForHalfway blocks until the pending copy holds half of the bucket, and sets event.node to the node it pulls from.
func (r *run) waitForHalfway(ctx context.Context, event *plannedEvent) error {
	move := event.moves[0]
	for {
		if source, fraction := r.readBackfillProgress(ctx, move); source != "" && fraction >= 0.5 {
			event.node, event.detail = source, fmt.Sprintf("%s, with %.0f%% of %s backfilled from it", source, 100*fraction, move.bucket.shortName)
			if fraction >= 1 {
				return errors.New("backfill had finished before its source could be interrupted")
			}
			return nil
		}
		select {
		case <-move.ended:
			return errors.New("the move ended before its backfill source could be interrupted")
		case <-time.After(backfillPollInterval):
		}
	}
}

// readBackfillProgress returns the node from which the move's destination pulls, or "", and how much it holds, as a
// fraction of the preloaded objects.
func (r *run) readBackfillProgress(ctx context.Context, move *plannedMove) (source string, fraction float64) {
	reply, err := r.inspectCopy(ctx, move.bucket, findNode(r.nodes, move.to).Address)
	if err != nil {
		return "", 0
	}
	return string(reply.Progress.BackfillSource), float64(reply.ObjectCount) / float64(max(move.bucket.group.ObjectCount, 1))
}

// awaitExternalFault lets shard 0 confirm that the declared fault happened, since a run without it would prove nothing.
func (r *run) awaitExternalFault(ctx context.Context, event *plannedEvent) error {
	event.downFrom, event.downUpTo = event.start+int64(externalFaultSlack), event.end-int64(externalFaultSlack)
	end := r.getPlannedEnd(event)
	if r.Shard.Index > 0 {
		return r.sleepUntil(ctx, end)
	}
	event.detail = event.node + ", injected from outside"
	for !r.isNodeDown(ctx, findNode(r.nodes, event.node).Address) {
		if clock.Sleep(ctx, movingPollInterval) != nil || r.getTime() > event.end+int64(externalFaultSlack) {
			event.downUpTo = event.downFrom
			return fmt.Errorf("node %s kept answering, so the fault was not injected", event.node)
		}
	}
	var err error
	if event.Node == spec.BackfillSource {
		_, fraction := r.readBackfillProgress(ctx, event.moves[0])
		event.detail += fmt.Sprintf(", with at most %.0f%% of %s backfilled", 100*fraction, event.moves[0].bucket.shortName)
		if fraction == 0 || fraction >= 1 {
			err = fmt.Errorf("node %s failed with %.0f%% backfilled, not during the backfill", event.node, 100*fraction)
		}
	}
	return errors.Join(err, r.sleepUntil(ctx, end))
}
