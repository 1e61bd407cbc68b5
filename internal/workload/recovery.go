package workload

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/routing"
)

const recoveryPollInterval = 100 * time.Millisecond

// measureRecovery sets event.RecoveryTimes, after the node of a reboot or wipe has started again.
func (r *run) measureRecovery(ctx context.Context, event *plannedEvent) {
	ctx, cancel := context.WithDeadline(ctx, r.getCompletionDeadline())
	defer cancel()
	nodeID, address := routing.NodeID(event.node), findNode(r.nodes, event.node).Address
	pending := slices.DeleteFunc(slices.Clone(r.catalog.buckets), func(target *bucket) bool {
		return target.configs.getNewest().FindSource(nodeID) == nil
	})
	event.RecoveryTimes = map[int]int64{}
	isRecovered := make([]atomic.Bool, len(r.catalog.buckets))
	for {
		_ = runParallel(ctx, adminConcurrency, slices.Values(pending), func(ctx context.Context, _ int, target *bucket) error {
			isRecovered[target.index].Store(r.isCopyRecovered(ctx, target, nodeID, address))
			return nil
		}) // The call of clock.Sleep reports a cancellation.
		now := r.getTime()
		pending = slices.DeleteFunc(pending, func(target *bucket) bool {
			event.RecoveryTimes[target.index] = now
			return isRecovered[target.index].Load()
		})
		switch {
		case len(pending) == 0:
			event.Detail += fmt.Sprintf("; its copies voted again %s after it had started", time.Duration(now-event.End).Round(time.Millisecond))
			return
		case r.Target.Local == nil && now > r.convertOffset(r.workload.Duration.Duration) && r.isNodeDown(ctx, address):
			event.Detail += "; it was still down after the load"
			return
		case clock.Sleep(ctx, recoveryPollInterval) != nil:
			r.addProblem("event %q: %d copies on %s did not recover, among them that of %s", event.Name, len(pending), nodeID, pending[0].shortName)
			return
		}
	}
}

// isCopyRecovered reports whether the copy of target on a node has finished its recovery, or has left the bucket.
func (r *run) isCopyRecovered(ctx context.Context, target *bucket, nodeID routing.NodeID, address string) bool {
	reply, err := r.inspectCopy(ctx, target, address)
	if err == nil {
		source := reply.Config.FindSource(nodeID)
		return source == nil || !source.IsRecovering && source.Incarnation == reply.Standing.Incarnation
	}
	// A wiped node never learns of a bucket that has moved away.
	for _, source := range target.configs.getNewest().Sources {
		if source.NodeID != nodeID {
			if _, err := r.inspectCopy(ctx, target, source.Address); err == nil {
				break
			}
		}
	}
	return target.configs.getNewest().FindSource(nodeID) == nil
}
