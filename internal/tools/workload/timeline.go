package workload

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

const (
	defaultCompletionTimeout = 5 * time.Minute
	movingPollInterval       = 25 * time.Millisecond
	idlePollInterval         = time.Second
	// remotePollInterval replaces shorter intervals in a run on several machines, where a poll takes capacity from the load.
	remotePollInterval = 100 * time.Millisecond
	// idlePollSpacing is the least time between two polls of the partitions whose moves have ended, on average.
	idlePollSpacing = 100 * time.Millisecond
	// drainPollIntervalPerNode spaces the requests for a drain's progress, each of which polls all nodes.
	drainPollIntervalPerNode = 10 * time.Millisecond
)

// runTimeline performs the events and returns when all have ended. Every shard performs the client events, and only
// shard 0 the others.
func (r *run) runTimeline(runCtx context.Context, groups [][]*client) {
	ctx, cancel := context.WithDeadline(runCtx, r.getCompletionDeadline())
	defer cancel()
	var events sync.WaitGroup
	for _, event := range r.events {
		event.Start = r.convertOffset(event.At.Duration)
		event.End = r.convertOffset(r.getPlannedEnd(event))
		events.Go(func() {
			if err := r.performEvent(ctx, event, groups); err != nil {
				r.addProblem("event %q: %v", event.Name, err)
			} else if event.NeedsRecovery() && r.Shard.Index == 0 && !r.hasPhase(PhaseInject) {
				// The time that promise 5 allows starts when the timeline ends, so the timeline must not wait for a recovery.
				r.recoveries.Go(func() { r.measureRecovery(runCtx, event) })
			}
		})
	}
	events.Wait()
	cancel()
	r.watchers.Wait()
}

func (r *run) getCompletionDeadline() time.Time {
	return r.loadStart.Load().Add(r.workload.Duration.Duration + cmp.Or(r.workload.CompletionTimeout.Duration, defaultCompletionTimeout))
}

// getPlannedEnd returns the end of an event. Without a duration, most last to the end of the load.
func (r *run) getPlannedEnd(event *plannedEvent) time.Duration {
	if event.Duration.Duration > 0 || event.Action == spec.ActionRestart || event.Action == spec.ActionReconnect {
		return event.At.Duration + event.Duration.Duration
	}
	return r.workload.Duration.Duration
}

func (r *run) sleepUntil(ctx context.Context, offset time.Duration) error {
	return clock.Sleep(ctx, time.Until(r.loadStart.Load().Add(offset)))
}

func (r *run) performEvent(ctx context.Context, event *plannedEvent, groups [][]*client) error {
	if err := r.sleepUntil(ctx, event.At.Duration); err != nil {
		return err
	}
	switch {
	case event.IsFault():
		return r.performFault(ctx, event)
	case event.Action == spec.ActionReconnect:
		r.logf("All clients drop their connections.")
		for _, dropped := range slices.Concat(groups...) {
			dropped.DropConnections()
		}
	case event.Action == spec.ActionRate:
		event.Detail = fmt.Sprintf("%g times the rate", event.Factor)
		r.logf("The load changes to %s.", event.Detail)
	case event.Action == spec.ActionViral:
		event.Detail = fmt.Sprintf("%g%% of the requests read one key", 100*event.Fraction)
		r.logf("%s.", event.Detail)
	case r.Shard.Index > 0:
	case event.Action == spec.ActionDrain:
		return r.performDrain(ctx, event)
	case event.Action == spec.ActionSplit:
		return r.performSplit(ctx, event)
	default:
		return r.performMoves(ctx, event)
	}
	return nil
}

// performDrain returns when every source has left the nodes. Their bytes may stay for the discard grace period.
func (r *run) performDrain(ctx context.Context, event *plannedEvent) error {
	event.Detail = strings.Join(event.drainedNodes, " ")
	r.logf("Draining %s.", event.Detail)
	for _, nodeID := range event.drainedNodes {
		if _, err := r.admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: routing.NodeID(nodeID)}); err != nil {
			return fmt.Errorf("drain %s: %w", nodeID, err)
		}
	}
	for _, nodeID := range event.drainedNodes {
		if err := r.waitForDrain(ctx, routing.NodeID(nodeID)); err != nil {
			return fmt.Errorf("wait for the drain of %s: %w", nodeID, err)
		}
	}
	r.logf("Drained %s.", event.Detail)
	return nil
}

func (r *run) waitForDrain(ctx context.Context, nodeID routing.NodeID) error {
	for {
		progress, err := r.admin.GetDrain(ctx, nodeID)
		if err == nil && progress.RemainingCount == 0 {
			return nil
		} else if err == nil {
			err = fmt.Errorf("%d sources remain", progress.RemainingCount)
		}
		if clock.Sleep(ctx, max(idlePollInterval/4, time.Duration(len(r.nodes))*drainPollIntervalPerNode)) != nil {
			return err
		}
	}
}

// limitPollRate returns interval, or a longer one if the run has several processes.
func (r *run) limitPollRate(interval time.Duration) time.Duration {
	if r.control != nil {
		return max(interval, remotePollInterval)
	}
	return interval
}

// watchCopy records the config of one copy from the offset start until ctx ends, and often until ended is closed.
func (r *run) watchCopy(ctx context.Context, target *partition, address string, start time.Duration, ended <-chan struct{}) {
	_ = r.sleepUntil(ctx, start) // The loop condition handles a cancellation.
	for idleInterval := idlePollInterval; ctx.Err() == nil; {
		_, _ = r.inspectCopy(ctx, target, address) // A copy that is down or not created yet reports nothing.
		select {
		case <-ended:
			_ = clock.Sleep(ctx, idleInterval)
			idleInterval = max(min(2*idleInterval, time.Duration(r.requestedMoveCount.Load())*idlePollSpacing), idlePollInterval)
		default:
			_ = clock.Sleep(ctx, r.limitPollRate(movingPollInterval))
		}
	}
}
