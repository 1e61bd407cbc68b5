package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// moveGroup performs the moves of one event. The cluster may split or move a partition after the plan was made, so it
// plans further moves as needed.
type moveGroup struct {
	run     *run
	event   *plannedEvent
	running sync.WaitGroup

	mutex sync.Mutex
	moves []*plannedMove
	errs  []error
}

func (r *run) performMoves(ctx context.Context, event *plannedEvent) error {
	r.logf("Moving %s.", describeMoves(event.moves))
	group := &moveGroup{run: r, event: event}
	for _, move := range event.moves {
		group.startMove(ctx, move)
	}
	group.running.Wait()
	event.moves = slices.DeleteFunc(group.moves, func(move *plannedMove) bool { return move.RequestedAt == 0 })
	event.Detail = describeMoves(event.moves)
	r.logf("Event %q has ended.", event.Name)
	return errors.Join(group.errs...)
}

func describeMoves(moves []*plannedMove) string {
	buckets := map[*bucket]bool{}
	for _, move := range moves {
		buckets[move.bucket] = true
	}
	switch {
	case len(moves) == 1:
		return fmt.Sprintf("%s from %s to %s", moves[0], moves[0].from, moves[0].to)
	case len(buckets) == 1:
		return fmt.Sprintf("%d partitions of %s", len(moves), moves[0].bucket.shortName)
	case len(buckets) < len(moves):
		return fmt.Sprintf("%d partitions of %d buckets", len(moves), len(buckets))
	}
	return fmt.Sprintf("%d buckets", len(buckets))
}

func (g *moveGroup) startMove(ctx context.Context, move *plannedMove) {
	g.running.Go(func() {
		defer close(move.ended)
		err := g.performMove(ctx, move)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.moves = append(g.moves, move); err != nil {
			g.errs = append(g.errs, fmt.Errorf("move %s from %s to %s: %w", move, move.from, move.to, err))
		}
	})
}

// replanMoves starts a move of each partition of move's bucket that starts in keys.
func (g *moveGroup) replanMoves(ctx context.Context, move *plannedMove, keys routing.Interval) error {
	if err := g.run.completeMap(ctx, move.bucket); err != nil {
		return err
	}
	moves, err := g.run.planner.replanMoves(g.event, move, keys)
	for _, added := range moves {
		g.startMove(ctx, added)
	}
	return err
}

func (g *moveGroup) performMove(ctx context.Context, move *plannedMove) error {
	r, target := g.run, move.getPartition()
	if move.previous != nil {
		<-move.previous.ended
	}
	if err := r.sleepUntil(ctx, move.at); err != nil {
		return err
	}
	request := adminapi.MoveRequest{Name: move.bucket.name, From: routing.NodeID(move.from), To: routing.NodeID(move.to),
		PartitionID: target.configs.getNewest().PartitionID}
	if scheduleAfter := g.event.ScheduleAfter.Duration; scheduleAfter > 0 {
		request.At = time.Now().Add(scheduleAfter)
	}
	keys := move.keys // Those for which no other move has been started.
	moveChildren := func(end string) error {
		children := routing.Interval{Start: end, End: keys.End}
		if end == "" || !keys.Contains(end) {
			return nil
		}
		keys.End = end
		return g.replanMoves(ctx, move, children)
	}
	if err := moveChildren(target.getKeys().End); err != nil {
		return err
	}
	r.requestedMoveCount.Add(1)
	r.watchMove(ctx, move, &r.watchers)
	markPrepared := sync.OnceFunc(func() { close(move.prepared) })
	for requestedAt := r.getTime(); ; {
		if move.prepared != nil {
			if err := r.prepareInterruptedMove(ctx, move); err != nil {
				return err
			}
			markPrepared()
			requestedAt = r.getTime()
		}
		started, err := r.admin.MoveBucket(ctx, request)
		if err == nil && started.Move != nil {
			move.RequestedAt, move.AcceptedAt = requestedAt, started.Move.RequestedAt.UnixNano()
			if started.End != keys.End {
				err = errors.Join(r.refreshBucket(ctx, move.bucket), moveChildren(started.End))
			}
			return errors.Join(err, waitForMoveEnd(ctx, move, started.Version))
		}
		code := wire.GetCode(err)
		if code != wire.CodeConflict && code != wire.CodePreconditionFailed || r.refreshBucket(ctx, move.bucket) != nil {
			return err
		}
		switch config := target.configs.getNewest(); {
		case config.IsMoving() || config.IsSplitting():
		case move.prepared != nil && config.FindSource(request.From) == nil: // The next attempt moves the copy back.
		case config.FindSource(request.From) == nil || config.FindSource(request.To) != nil:
			return g.replanMoves(ctx, move, keys)
		case code != wire.CodeConflict:
			return err
		}
		if clock.Sleep(ctx, remotePollInterval) != nil {
			return err
		}
	}
}

// watchMove lets watchers record the configs of the old and new copies.
func (r *run) watchMove(ctx context.Context, move *plannedMove, watchers *sync.WaitGroup) {
	target, addresses := move.getPartition(), []string{findNode(r.nodes, move.to).Address, findNode(r.nodes, move.from).Address}
	for _, source := range target.configs.getNewest().Sources {
		addresses = append(addresses, source.Address)
	}
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		watchers.Go(func() { r.watchCopy(ctx, target, address, move.at, move.ended) })
	}
}

// waitForMoveEnd returns once watchCopy has seen a config from firstVersion on in which the partition does not move.
func waitForMoveEnd(ctx context.Context, move *plannedMove, firstVersion uint64) (err error) {
	for ; err == nil; err = clock.Sleep(ctx, movingPollInterval) {
		for _, seen := range move.getPartition().configs.listConfigs() {
			if seen.Version < firstVersion || seen.IsMoving() || string(seen.Move.To) != move.to && move.AcceptedAt == 0 {
				continue
			}
			if move.EndedAt = seen.seenAt; seen.Move.AbortReason != "" {
				return fmt.Errorf("aborted: %s", seen.Move.AbortReason)
			}
			return nil
		}
	}
	return err
}
