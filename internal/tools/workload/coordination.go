package workload

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Shard 0 plans and performs the events. It tells the other processes the plan, the end of the events, and their outcome.
const (
	planKey        = "plan"
	revisedPlanKey = "revised-plan"
	faultPlanKey   = "fault-plan" // The faults of the final plan, for the processes that inject faults.
	endKey         = "end"
	outcomeKey     = "outcome"

	readyStage = "ready"
	// readyTimeout is how long a shard waits for the preloads of the others.
	readyTimeout = 6 * time.Hour
	// Once at most one in shardsPerStraggler shards is not ready, shard 0 waits only for stragglerTimeout.
	shardsPerStraggler = 20
	stragglerTimeout   = 3 * time.Minute
	// startNoticePollCount poll intervals lie between the publication of the plan and the warm-up.
	startNoticePollCount = 3
	// Shard 0 takes planningTime to revise the plan, and as long again for every bucketsPerPlanningTime buckets.
	planningTime           = time.Second
	bucketsPerPlanningTime = 2500
)

// sharedTimeline is the plan, or after the load its outcome. Buckets are named by their index.
type sharedTimeline struct {
	Start   time.Time
	Events  []sharedEvent
	Changed []sharedPartition
	Outage  *plannedOutage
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
	Keys     routing.Interval
	From, To string
	At       time.Duration
}

// sharedPartition is a partition whose config has changed since shard 0 started.
type sharedPartition struct {
	partitionChanges
	Bucket        int
	EncodedConfig []byte // The newest.
	SeenAt        int64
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
		if err := r.waitForReadyShards(ctx); err != nil {
			return start, err
		}
	}
	if err := r.resumePolicy(); err != nil {
		return start, err
	}
	if isShared && r.Shard.Index > 0 {
		return r.receivePlan(ctx, planKey, r.StartAt)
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
	if r.getRevisionLead() >= r.workload.Warmup.Duration || !r.hasSharedEvents() {
		err = r.publishFinalPlan(ctx, start)
	}
	return start, errors.Join(err, r.control.putValue(ctx, planKey, r.exportTimeline(start)))
}

// waitForReadyShards lets the run continue without a few shards that have failed. It then does not count, but has figures.
func (r *run) waitForReadyShards(ctx context.Context) error {
	c := r.control
	if r.Shard.Index > 0 {
		return c.gatherShards(ctx, readyStage, time.Time{})
	}
	if missing, err := c.waitForShards(ctx, readyStage, r.Shard.Count/shardsPerStraggler, time.Now().Add(readyTimeout)); err != nil || len(missing) == 0 {
		return err
	}
	missing, err := c.waitForShards(ctx, readyStage, 0, time.Now().Add(stragglerTimeout))
	if err != nil && ctx.Err() == nil {
		c.abandonedShards = missing
		r.addProblem("the load started although %v", err)
	}
	return ctx.Err()
}

func (r *run) publishFinalPlan(ctx context.Context, start time.Time) error {
	for _, event := range r.events {
		r.logf("Plan: %s", describeEvent(event, r.nodes))
	}
	plan := r.exportTimeline(start)
	for index, event := range r.events {
		if !event.IsFault() { // Every server reads the plan.
			plan.Events[index].Moves = nil
		}
	}
	if r.HasFinalOutage {
		r.outage = r.planOutage()
	}
	plan.Changed, plan.Outage = nil, r.outage
	return r.control.putValue(ctx, faultPlanKey, plan)
}

// getRevisionLead returns how long before the measured load the revision of the plan starts.
func (r *run) getRevisionLead() time.Duration {
	lead := planningTime * time.Duration(1+len(r.catalog.buckets)/bucketsPerPlanningTime)
	if r.control != nil {
		lead += startNoticePollCount * r.control.pollInterval
	}
	return lead
}

// revisePlan plans again near the end of the warm-up, during which the cluster may have split and moved partitions.
func (r *run) revisePlan(ctx context.Context) error {
	start, lead := *r.loadStart.Load(), r.getRevisionLead()
	if r.Target.Cluster == nil || lead >= r.workload.Warmup.Duration || r.Shard.Index > 0 && !r.hasSharedEvents() {
		return nil
	}
	if err := r.sleepUntil(ctx, -lead); err != nil {
		return err
	}
	if r.Shard.Index > 0 {
		_, err := r.receivePlan(ctx, revisedPlanKey, start.Add(persistenceTimeout))
		return err
	}
	err := errors.Join(r.refreshConfigs(ctx), r.planTimeline(ctx))
	if r.hasSharedEvents() {
		err = errors.Join(err, r.control.putValue(ctx, revisedPlanKey, r.exportTimeline(start)), r.publishFinalPlan(ctx, start))
	}
	return err
}

// checkRoundIsNew fails if the plan exists although this shard has not reported that it is ready.
func (r *run) checkRoundIsNew(ctx context.Context) error {
	if r.control.waitForValue(ctx, planKey, new(sharedTimeline), time.Time{}) == nil {
		return fmt.Errorf("round %d of run %q has already started: pass a new --round or --start-at", max(r.Round, 1), r.RunID)
	}
	return nil
}

func (r *run) receivePlan(ctx context.Context, key string, deadline time.Time) (start time.Time, err error) {
	if deadline.IsZero() {
		deadline = time.Now().Add(readyTimeout)
	}
	var plan sharedTimeline
	if err := r.control.waitForValue(ctx, key, &plan, deadline); err != nil {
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

// agreeOnOutcome sets the actual times of the events, and the moves and splits of each partition.
func (r *run) agreeOnOutcome(ctx context.Context) error {
	if r.hasSharedEvents() && r.Shard.Index > 0 {
		var outcome sharedTimeline
		if err := r.control.waitForValue(ctx, outcomeKey, &outcome, r.getOutcomeDeadline()); err != nil {
			return err
		}
		return r.importTimeline(&outcome)
	}
	err := r.refreshConfigs(ctx)
	for _, target := range listPartitions(r.catalog.buckets) {
		target.partitionChanges = partitionChanges{r.resolveMoves(ctx, target), target.configs.listSplits(r.convertOffset(0), r.getTime())}
	}
	if r.hasSharedEvents() {
		err = errors.Join(err, r.control.putValue(ctx, outcomeKey, r.exportTimeline(*r.loadStart.Load())))
	}
	return err
}

func (r *run) exportTimeline(start time.Time) *sharedTimeline {
	timeline := &sharedTimeline{Start: start}
	for _, event := range r.events {
		shared := sharedEvent{eventOutcome: event.eventOutcome, Node: event.node, DrainedNodes: event.drainedNodes}
		for _, move := range event.moves {
			shared.Moves = append(shared.Moves, sharedMove{move.moveOutcome, move.bucket.index, move.keys, move.from, move.to, move.at})
		}
		timeline.Events = append(timeline.Events, shared)
	}
	for _, target := range listPartitions(r.catalog.buckets) {
		if versions := target.configs.listConfigs(); len(versions) > 1 {
			newest := versions[len(versions)-1]
			timeline.Changed = append(timeline.Changed, sharedPartition{target.partitionChanges, target.bucket.index, wire.Encode(newest.Config), newest.seenAt})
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
			if uint(move.Bucket) >= uint(len(buckets)) || findNode(r.nodes, move.From) == nil || findNode(r.nodes, move.To) == nil {
				return errDifferentWorkload
			}
			event.moves = append(event.moves, &plannedMove{bucket: buckets[move.Bucket], keys: move.Keys, from: move.From, to: move.To, at: move.At,
				ended: make(chan struct{}), moveOutcome: move.moveOutcome})
		}
	}
	for _, shared := range timeline.Changed {
		config := new(routing.Config)
		if _, err := config.UnmarshalMsg(shared.EncodedConfig); err != nil || uint(shared.Bucket) >= uint(len(buckets)) {
			return errors.Join(errDifferentWorkload, err)
		}
		buckets[shared.Bucket].addConfig(config, shared.SeenAt)
		buckets[shared.Bucket].findPartition(config.Interval.Start).partitionChanges = shared.partitionChanges
	}
	r.events, r.outage = events, timeline.Outage
	return nil
}
