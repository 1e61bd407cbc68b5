package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/workload/spec"
)

const (
	// completionTimeout is how long after the end of the load a move or drain may take.
	completionTimeout  = 5 * time.Minute
	movingPollInterval = 25 * time.Millisecond
	idlePollInterval   = time.Second
)

// runTimeline performs the events and returns when all have ended. Every shard performs the client events, and only
// shard 0 the others.
func (r *run) runTimeline(ctx context.Context, groups [][]*client) {
	ctx, cancel := context.WithDeadline(ctx, r.loadStart.Load().Add(r.workload.Duration.Duration+completionTimeout))
	defer cancel()
	var events sync.WaitGroup
	for _, event := range r.events {
		event.start = r.convertOffset(event.At.Duration)
		event.end = r.convertOffset(r.getPlannedEnd(event))
		events.Go(func() {
			if err := r.performEvent(ctx, event, groups); err != nil {
				r.addProblem("event %q: %v", event.Name, err)
			}
		})
	}
	events.Wait()
	cancel()
	r.watchers.Wait()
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
		event.detail = fmt.Sprintf("%g times the rate", event.Factor)
		r.logf("The load changes to %s.", event.detail)
	case event.Action == spec.ActionViral:
		event.detail = fmt.Sprintf("%g%% of the requests read one key", 100*event.Fraction)
		r.logf("%s.", event.detail)
	case r.Shard.Index > 0:
	case event.Action == spec.ActionDrain:
		return r.performDrain(ctx, event)
	default:
		return r.performMoves(ctx, event)
	}
	return nil
}

// performDrain returns when every source has left the node. Their bytes may stay for the discard grace period.
func (r *run) performDrain(ctx context.Context, event *plannedEvent) error {
	event.detail = event.node
	r.logf("Draining %s.", event.node)
	nodeID := routing.NodeID(event.node)
	progress, err := r.admin.DrainNode(ctx, adminapi.DrainRequest{NodeID: nodeID})
	for err == nil && progress.RemainingCount > 0 {
		if err = clock.Sleep(ctx, idlePollInterval/4); err == nil {
			err = retryUntilTimeout(ctx, func() (err error) {
				progress, err = r.admin.GetDrain(ctx, nodeID)
				return err
			})
		}
	}
	return err
}

func (r *run) performMoves(ctx context.Context, event *plannedEvent) error {
	if event.detail = fmt.Sprintf("%d buckets", len(event.moves)); len(event.moves) == 1 {
		event.detail = fmt.Sprintf("%s from %s to %s", event.moves[0].bucket.shortName, event.moves[0].from, event.moves[0].to)
	}
	r.logf("Moving %s.", event.detail)
	errs := make([]error, len(event.moves))
	var moves sync.WaitGroup
	for index, move := range event.moves {
		moves.Go(func() {
			defer close(move.ended)
			if err := r.performMove(ctx, move, event.ScheduleAfter.Duration); err != nil {
				errs[index] = fmt.Errorf("move %s from %s to %s: %w", move.bucket.shortName, move.from, move.to, err)
			}
		})
	}
	moves.Wait()
	return errors.Join(errs...)
}

func (r *run) performMove(ctx context.Context, move *plannedMove, scheduleAfter time.Duration) error {
	if move.previous != nil {
		<-move.previous.ended
	}
	if err := r.sleepUntil(ctx, move.at); err != nil {
		return err
	}
	before := move.bucket.configs.getNewest()
	request := adminapi.MoveRequest{Name: move.bucket.name, From: routing.NodeID(move.from), To: routing.NodeID(move.to)}
	if scheduleAfter > 0 {
		request.At = time.Now().Add(scheduleAfter)
	}
	addresses := []string{findNode(r.nodes, move.to).Address}
	for _, source := range before.Sources {
		addresses = append(addresses, source.Address)
	}
	for _, address := range addresses {
		r.watchers.Go(func() { r.watchCopy(ctx, move, address) })
	}
	started, err := r.admin.MoveBucket(ctx, request)
	for ; err == nil; err = clock.Sleep(ctx, movingPollInterval) {
		if newest := move.bucket.configs.getNewest(); newest.Version >= started.Version && !newest.IsMoving() {
			if newest.Move.AbortReason != "" {
				return fmt.Errorf("aborted: %s", newest.Move.AbortReason)
			}
			return nil
		}
	}
	return err
}

// watchCopy records the config of one copy until ctx ends, and often while the bucket moves.
func (r *run) watchCopy(ctx context.Context, move *plannedMove, address string) {
	for ctx.Err() == nil {
		_, _ = r.inspectCopy(ctx, move.bucket, address) // A copy that is down or not created yet reports nothing.
		select {
		case <-move.ended:
			_ = clock.Sleep(ctx, idlePollInterval)
		default:
			_ = clock.Sleep(ctx, movingPollInterval)
		}
	}
}
