package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

const (
	backfillPollInterval = 2 * time.Millisecond
	// signalDelay is how long a process may still run after it has been sent a signal.
	signalDelay = 100 * time.Millisecond
	// externalFaultSlack is how far a fault that is injected from outside may be from its declared times.
	externalFaultSlack = 5 * time.Second
	// minProbeFailureCount consecutive probes without an answer tell a node that is down from a busy one.
	minProbeFailureCount = 3
	externalFaultDetail  = ", injected from outside"
)

// performFault takes a node down and brings it back. If another process does that, it only observes it.
func (r *run) performFault(ctx context.Context, event *plannedEvent) error {
	if r.Target.Local == nil && !r.hasPhase(PhaseInject) {
		return r.awaitExternalFault(ctx, event)
	}
	event.Detail = event.node
	if event.Node == spec.BackfillSource {
		if err := r.waitForHalfway(ctx, event); err != nil {
			event.End = event.Start
			return err
		}
	}
	event.Start = r.getTime()
	if err := r.applyNodeAction(event.Action, event.node); err != nil {
		return err
	}
	event.DownFrom = r.getTime() + int64(signalDelay)
	r.logf("Fault: %s %s.", event.Action, event.Detail)
	switch {
	case event.Duration.Duration > 0:
		_ = clock.Sleep(ctx, event.Duration.Duration) // The node returns after a cancellation too.
	case event.Node == spec.BackfillSource:
		<-event.moves[0].ended
	default:
		_ = r.sleepUntil(ctx, r.getPlannedEnd(event))
	}
	healAction := actionStart
	if event.DownUpTo = r.getTime(); event.Action == spec.ActionPause {
		healAction = actionResume
	}
	err := r.applyNodeAction(healAction, event.node)
	event.End = r.getTime()
	r.logf("%s is back.", event.node)
	if err == nil && event.Start > r.convertOffset(r.workload.Duration.Duration) {
		return errors.New("the fault came after the end of the load; raise duration")
	}
	return err
}

// waitForHalfway blocks until the pending copy holds half of the partition. On a local cluster it sets event.node to the
// node from which that copy pulls; elsewhere it keeps the outgoing one, on which the other processes rely.
func (r *run) waitForHalfway(ctx context.Context, event *plannedEvent) error {
	move := event.moves[0]
	select {
	case <-move.prepared:
	case <-move.ended:
	}
	for {
		if source, fraction := r.readBackfillProgress(ctx, move); source != "" && fraction >= 0.5 {
			if r.Target.Local != nil {
				event.node = source
			}
			event.Detail = fmt.Sprintf("%s, with %.0f%% of %s backfilled from %s", event.node, 100*fraction, move, source)
			if fraction >= 1 {
				return errors.New("backfill had finished before its source could be interrupted")
			}
			return nil
		}
		select {
		case <-move.ended:
			return errors.New("the move ended before its backfill source could be interrupted")
		case <-time.After(r.limitPollRate(backfillPollInterval)):
		}
	}
}

// readBackfillProgress returns the node from which the move's destination pulls, or "", and how much it holds, as a fraction
// of the preloaded objects.
func (r *run) readBackfillProgress(ctx context.Context, move *plannedMove) (source string, fraction float64) {
	reply, err := r.inspectCopy(ctx, move.getPartition(), findNode(r.nodes, move.to).Address)
	if err != nil {
		return "", 0
	}
	return string(reply.Progress.BackfillSource), float64(reply.ObjectCount) / float64(max(move.bucket.estimateObjectCount(reply.Config.Interval), 1))
}

// awaitExternalFault lets shard 0 confirm that the declared fault happened, since a run without it would prove nothing.
func (r *run) awaitExternalFault(ctx context.Context, event *plannedEvent) error {
	event.DownFrom, event.DownUpTo = event.Start+int64(externalFaultSlack), event.End-int64(externalFaultSlack)
	end := r.getPlannedEnd(event)
	if r.Shard.Index > 0 {
		return r.sleepUntil(ctx, end)
	}
	if event.Node == spec.BackfillSource {
		return r.observeBackfillFault(ctx, event)
	}
	event.Detail = event.node + externalFaultDetail
	for !r.isNodeDown(ctx, findNode(r.nodes, event.node).Address) {
		if clock.Sleep(ctx, remotePollInterval) != nil || r.getTime() > event.End+int64(externalFaultSlack) {
			event.DownUpTo = event.DownFrom
			return fmt.Errorf("node %s kept answering, so the fault was not injected", event.node)
		}
	}
	r.logf("%s does not answer.", event.node)
	return r.sleepUntil(ctx, end)
}

// observeBackfillFault measures the times of an external fault, which depend on the progress of the move.
func (r *run) observeBackfillFault(ctx context.Context, event *plannedEvent) error {
	move := event.moves[0]
	select {
	case <-move.prepared:
	case <-move.ended:
	}
	event.node, event.Detail = move.from, move.from+externalFaultDetail
	address, loadEnd := findNode(r.nodes, event.node).Address, r.convertOffset(r.workload.Duration.Duration)
	lastSource, fraction := "", 0.0
	for failureCount := 0; failureCount < minProbeFailureCount; {
		probedAt := r.getTime()
		source, progress := r.readBackfillProgress(ctx, move)
		if failureCount == 0 {
			fraction = max(fraction, progress)
		}
		if failureCount++; !r.isNodeDown(ctx, address) {
			failureCount, event.Start, lastSource = 0, probedAt, cmp.Or(source, lastSource)
		}
		if event.Start > loadEnd || clock.Sleep(ctx, remotePollInterval) != nil {
			event.End, event.DownUpTo = event.Start, event.DownFrom
			return fmt.Errorf("node %s kept answering, so the fault was not injected", event.node)
		}
	}
	event.DownFrom = r.getTime() + int64(externalFaultSlack)
	event.Detail += fmt.Sprintf(", with %.0f%% of %s backfilled", 100*fraction, move)
	r.logf("Fault: %s %s.", event.Action, event.Detail)
	for r.isNodeDown(ctx, address) && r.getTime() < loadEnd && ctx.Err() == nil {
		_ = clock.Sleep(ctx, remotePollInterval) // The loop condition handles a cancellation.
	}
	event.End = r.getTime()
	event.DownUpTo = event.End - int64(externalFaultSlack)
	switch {
	case fraction == 0 || fraction >= 1:
		return fmt.Errorf("node %s failed with %.0f%% backfilled, not during the backfill", event.node, 100*fraction)
	case lastSource != "" && lastSource != event.node:
		return fmt.Errorf("node %s failed, but the backfill source was %s", event.node, lastSource)
	}
	return nil
}
