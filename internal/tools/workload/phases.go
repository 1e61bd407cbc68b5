package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

func (r *run) performPhases(ctx context.Context) (err error) {
	if r.hasPhase(PhaseInject) {
		return r.injectFaults(ctx)
	}
	r.resumePolicy = func() error { return nil }
	defer func() { err = errors.Join(err, r.resumePolicy()) }()
	if r.hasPhase(PhasePreload) {
		err = r.preloadObjects(ctx)
	}
	if err == nil && (r.hasPhase(PhasePlan) || r.hasPhase(PhaseRun)) {
		err = r.refreshConfigs(ctx)
	}
	if err == nil && r.hasPhase(PhasePlan) {
		err = r.planTimeline(ctx)
	}
	for index := 0; index < len(r.events) && r.hasPhase(PhasePlan); index++ {
		r.summary.Plan = append(r.summary.Plan, describeEvent(r.events[index], r.nodes))
	}
	var load *report.Load
	defer r.recoveries.Wait()
	if err == nil && r.hasPhase(PhaseRun) {
		load, err = r.runLoad(ctx)
	}
	healedAt := r.getTime()
	if err == nil && load != nil {
		healedAt = r.agreeOnEnd(ctx)
		r.endPhase(report.Phase{Name: report.PhaseEvents, Start: r.loadStart.Load().Add(r.workload.Duration.Duration)})
	}
	if err == nil && r.hasPhase(PhaseVerify) && r.Target.Cluster != nil {
		err = r.compareAllCopies(ctx, healedAt)
	}
	if ctx.Err() == nil && load != nil { // A failed comparison leaves the figures of the load valid.
		r.finishLoad(ctx, load)
	}
	if err == nil && r.hasPhase(PhaseVerify) {
		err = r.readBackObjects(ctx)
	}
	return err
}

// endPhase adds phase to the summary. Its end is the current time unless it is set.
func (r *run) endPhase(phase report.Phase) {
	phase.Shard, phase.End = r.Shard.Index, cmp.Or(phase.End, time.Now())
	r.summary.Phases = append(r.summary.Phases, phase)
}

// planTimeline sets r.events, unless it fails.
func (r *run) planTimeline(ctx context.Context) (err error) {
	var states []adminapi.Node
	if r.Target.Cluster != nil && r.workload.HasClusterEvents() {
		if states, err = r.admin.ListNodes(ctx); err != nil {
			return fmt.Errorf("list the nodes: %w", err)
		}
	}
	planner := newPlanner(r.workload, r.catalog, r.nodes, states)
	events, err := planner.planEvents(r.workload)
	if err == nil {
		r.planner, r.events = planner, events
	}
	return err
}

// runLoad returns when the load and all events have ended.
func (r *run) runLoad(ctx context.Context) (*report.Load, error) {
	if err := r.openEventLoop(); err != nil {
		return nil, err
	}
	defer r.eventLoop.Close()
	groups, err := r.createClients()
	defer closeClients(groups...)
	if err != nil {
		return nil, err
	}
	start, err := r.agreeOnPlan(ctx)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	start = now.Add(start.Sub(now)) // This adds a reading of the monotonic clock.
	if r.warmup = r.workload.Warmup.Duration; r.Shard.Count > 1 || !r.StartAt.IsZero() {
		if now.After(start) && !r.StartAt.IsZero() {
			return nil, fmt.Errorf("the shard was ready %s after --start-at", now.Sub(start).Round(time.Millisecond))
		}
		r.warmup = max(min(r.warmup, start.Sub(now)), 0)
		r.logf("The measured load starts at %d.", start.Unix())
	}
	r.loadStart.Store(&start)
	if err := r.sleepUntil(ctx, -r.warmup); err != nil {
		return nil, err
	}
	r.logf("Running %d clients for %s after a warm-up of %s.", len(slices.Concat(groups...)), r.workload.Duration, r.warmup.Round(time.Millisecond))
	load := new(report.Load)
	var tasks sync.WaitGroup
	tasks.Go(func() {
		if err := r.revisePlan(ctx); err != nil {
			r.addProblem("plan the events after the warm-up: %v", err)
		}
		r.markChangingBuckets()
		r.runTimeline(ctx, groups)
		r.publishEnd(ctx)
	})
	tasks.Go(func() { r.measureUsage(ctx, load) })
	tasks.Go(func() { r.collectGarbageInWarmup(ctx) })
	stopProgress := r.showProgress("load", 0)
	r.generateLoad(ctx, groups)
	stopProgress()
	r.endPhase(report.Phase{Name: report.PhaseWarmup, Start: start.Add(-r.warmup), End: start})
	r.endPhase(report.Phase{Name: report.PhaseLoad, Start: start})
	tasks.Wait()
	return load, ctx.Err()
}

func (r *run) markChangingBuckets() {
	for _, event := range r.events {
		if event.Action == spec.ActionSplit {
			r.catalog.findBucket(event.Bucket).isChangePlanned.Store(true)
		}
		for _, move := range event.moves {
			move.bucket.isChangePlanned.Store(true)
		}
	}
}

// collectGarbageInWarmup postpones the first collection of the measured load, which would show as latency.
func (r *run) collectGarbageInWarmup(ctx context.Context) {
	const leadTime = 3 * time.Second
	if r.warmup > 2*leadTime && r.sleepUntil(ctx, -leadTime) == nil {
		runtime.GC()
	}
}

// finishLoad learns how the moves ended, and completes the report of the load.
func (r *run) finishLoad(ctx context.Context, load *report.Load) {
	r.recoveries.Wait()
	if err := r.agreeOnOutcome(ctx); err != nil {
		r.addProblem("%v", err)
	}
	hasDrain := slices.ContainsFunc(r.events, func(event *plannedEvent) bool { return event.Action == spec.ActionDrain })
	hasMoves := slices.ContainsFunc(listPartitions(r.catalog.buckets), func(other *partition) bool {
		return other.bucket.isChangePlanned.Load() || hasDrain && len(other.Moves) > 0
	})
	r.analyzeLoad(load)
	load.ExpectsStaleWrites = hasMoves && slices.ContainsFunc(r.workload.Clients, func(group spec.ClientGroup) bool {
		return group.StaleFraction > 0 && group.Protocol == spec.ProtocolNative
	})
	r.summary.Load, r.summary.LoadShards = load, []int{r.Shard.Index}
	if r.OnLoadSummary != nil {
		unchecked := *r.summary
		unchecked.Problems = append(slices.Clone(unchecked.Problems), "the summary was written before the history had been checked")
		r.OnLoadSummary(&unchecked)
	}
}
