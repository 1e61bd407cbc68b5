package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
	"github.com/reelhouse/reelstore/internal/workload/spec"
)

// Shard 0 plans and performs the events. It tells the other processes the plan, the end of the events, and their outcome.
const (
	planKey    = "plan"
	endKey     = "end"
	outcomeKey = "outcome"

	// readyTimeout is how long a shard waits for the preloads of the others.
	readyTimeout = 6 * time.Hour
	// startNoticePollCount poll intervals lie between the publication of the plan and the warm-up.
	startNoticePollCount = 3
)

// sharedTimeline is the plan, or after the load its outcome. Buckets are named by their index.
type sharedTimeline struct {
	Start  time.Time
	Events []sharedEvent
	Moved  map[int]sharedBucket
}

type sharedEvent struct {
	eventOutcome
	Node         string
	DrainedNodes []string
	Moves        []sharedMove
}

type sharedMove struct {
	moveOutcome
	Bucket   int
	From, To string
	At       time.Duration
}

type sharedBucket struct {
	Moves         []*adminapi.Move
	EncodedConfig []byte
}

// hasSharedEvents reports whether another process needs to know what shard 0 does to the cluster.
func (r *run) hasSharedEvents() bool { return r.control != nil && r.workload.HasClusterEvents() }

// agreeOnPlan sets r.events, and returns the start of the measured load.
func (r *run) agreeOnPlan(ctx context.Context) (start time.Time, err error) {
	start, notice := r.StartAt, time.Duration(0)
	isShared := r.hasSharedEvents() || r.control != nil && start.IsZero()
	if isShared && start.IsZero() {
		notice = startNoticePollCount * r.control.pollInterval
		if err := r.checkRoundIsNew(ctx); err != nil {
			return start, err
		}
		if err := r.control.gatherShards(ctx, "ready", time.Now().Add(readyTimeout)); err != nil {
			return start, err
		}
	}
	if isShared && r.Shard.Index > 0 {
		return r.receivePlan(ctx)
	}
	if err := r.planTimeline(ctx); err != nil {
		return start, err
	}
	if start.IsZero() {
		start = time.Now().Add(notice + r.workload.Warmup.Duration)
	}
	if !isShared {
		return start, nil
	}
	for _, event := range r.events {
		r.logf("Plan: %s", describeEvent(event, r.nodes))
	}
	return start, r.control.putValue(ctx, planKey, r.exportTimeline(start))
}

// checkRoundIsNew fails if the plan exists although this shard has not reported that it is ready.
func (r *run) checkRoundIsNew(ctx context.Context) error {
	if r.control.waitForValue(ctx, planKey, new(sharedTimeline), time.Time{}) == nil {
		return fmt.Errorf("round %d of run %q has already started: pass a new --round or --start-at", max(r.Round, 1), r.RunID)
	}
	return nil
}

func (r *run) receivePlan(ctx context.Context) (start time.Time, err error) {
	deadline := r.StartAt
	if deadline.IsZero() {
		deadline = time.Now().Add(readyTimeout)
	}
	var plan sharedTimeline
	if err := r.control.waitForValue(ctx, planKey, &plan, deadline); err != nil {
		return start, err
	}
	return plan.Start, r.importTimeline(&plan)
}

// agreeOnEnd returns the time at which this shard's load and all events had ended.
func (r *run) agreeOnEnd(ctx context.Context) int64 {
	loadEnd, eventsEnd := r.getTime(), int64(0)
	if r.hasSharedEvents() && r.Shard.Index > 0 {
		if err := r.control.waitForValue(ctx, endKey, &eventsEnd, r.getOutcomeDeadline()); err != nil {
			r.addProblem("%v", err)
			return r.getTime()
		}
	}
	return max(loadEnd, eventsEnd)
}

func (r *run) publishEnd(ctx context.Context) {
	if r.hasSharedEvents() && r.Shard.Index == 0 {
		if err := r.control.putValue(ctx, endKey, r.getTime()); err != nil {
			r.addProblem("%v", err)
		}
	}
}

func (r *run) getOutcomeDeadline() time.Time {
	return r.getCompletionDeadline().Add(comparisonBarrierTimeout)
}

// agreeOnOutcome sets the actual times of the events, and the moves of each bucket.
func (r *run) agreeOnOutcome(ctx context.Context) error {
	if r.hasSharedEvents() && r.Shard.Index > 0 {
		var outcome sharedTimeline
		if err := r.control.waitForValue(ctx, outcomeKey, &outcome, r.getOutcomeDeadline()); err != nil {
			return err
		}
		return r.importTimeline(&outcome)
	}
	var err error
	if slices.ContainsFunc(r.events, func(event *plannedEvent) bool { return event.Action == spec.ActionDrain }) ||
		slices.ContainsFunc(r.catalog.buckets, func(other *bucket) bool { return other.isMovePlanned || len(other.configs.listMoves()) > 0 }) {
		err = r.refreshConfigs(ctx)
	}
	for _, target := range r.catalog.buckets {
		target.moves = r.resolveMoves(ctx, target)
	}
	if r.hasSharedEvents() {
		err = errors.Join(err, r.control.putValue(ctx, outcomeKey, r.exportTimeline(*r.loadStart.Load())))
	}
	return err
}

func (r *run) exportTimeline(start time.Time) *sharedTimeline {
	timeline := &sharedTimeline{Start: start, Moved: map[int]sharedBucket{}}
	for _, event := range r.events {
		shared := sharedEvent{eventOutcome: event.eventOutcome, Node: event.node, DrainedNodes: event.drainedNodes}
		for _, move := range event.moves {
			shared.Moves = append(shared.Moves, sharedMove{move.moveOutcome, move.bucket.index, move.from, move.to, move.at})
		}
		timeline.Events = append(timeline.Events, shared)
	}
	for _, target := range r.catalog.buckets {
		if len(target.moves) > 0 {
			timeline.Moved[target.index] = sharedBucket{target.moves, wire.Encode(target.configs.getNewest())}
		}
	}
	return timeline
}

var errDifferentWorkload = errors.New("shard 0 runs another workload: pass the same file and flags to all processes")

func (r *run) importTimeline(timeline *sharedTimeline) error {
	events, buckets := listEvents(r.workload), r.catalog.buckets
	if len(events) != len(timeline.Events) {
		return errDifferentWorkload
	}
	for index, shared := range timeline.Events {
		event := events[index]
		event.eventOutcome, event.node, event.drainedNodes = shared.eventOutcome, shared.Node, shared.DrainedNodes
		for _, move := range shared.Moves {
			if uint(move.Bucket) >= uint(len(buckets)) || findNode(r.nodes, move.To) == nil {
				return errDifferentWorkload
			}
			event.moves = append(event.moves, &plannedMove{bucket: buckets[move.Bucket], from: move.From, to: move.To, at: move.At,
				ended: make(chan struct{}), moveOutcome: move.moveOutcome})
		}
	}
	for index, shared := range timeline.Moved {
		config := new(routing.Config)
		if _, err := config.UnmarshalMsg(shared.EncodedConfig); err != nil || uint(index) >= uint(len(buckets)) {
			return errors.Join(errDifferentWorkload, err)
		}
		buckets[index].moves = shared.Moves
		r.recordConfig(buckets[index], config)
	}
	r.events = events
	return nil
}
