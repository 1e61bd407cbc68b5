package workload

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const recoveryPollInterval = 100 * time.Millisecond

// measureRecovery sets event.RecoveryTimes, after the node of a reboot or wipe has started again.
func (r *run) measureRecovery(ctx context.Context, event *plannedEvent) {
	ctx, cancel := context.WithDeadline(ctx, r.getCompletionDeadline())
	defer cancel()
	nodeID, address := routing.NodeID(event.node), findNode(r.nodes, event.node).Address
	pending := slices.DeleteFunc(listPartitions(r.catalog.buckets), func(target *partition) bool {
		return target.configs.getNewest().FindSource(nodeID) == nil
	})
	event.RecoveryTimes = map[routing.PartitionID]int64{}
	isRecovered := map[*partition]*atomic.Bool{}
	for _, target := range pending {
		isRecovered[target] = new(atomic.Bool)
	}
	for {
		_ = runParallel(ctx, adminConcurrency, slices.Values(pending), func(ctx context.Context, _ int, target *partition) error {
			isRecovered[target].Store(r.isCopyRecovered(ctx, target, nodeID, address))
			return nil
		}) // The call of clock.Sleep reports a cancellation.
		now := r.getTime()
		pending = slices.DeleteFunc(pending, func(target *partition) bool {
			event.RecoveryTimes[target.configs.getNewest().PartitionID] = now
			return isRecovered[target].Load()
		})
		switch {
		case len(pending) == 0:
			event.Detail += fmt.Sprintf("; its copies voted again %s after it had started", time.Duration(now-event.End).Round(time.Millisecond))
			return
		case r.Target.Local == nil && now > r.convertOffset(r.workload.Duration.Duration) && r.isNodeDown(ctx, address):
			event.Detail += "; it was still down after the load"
			return
		case clock.Sleep(ctx, recoveryPollInterval) != nil:
			r.addProblem("event %q: %d copies on %s did not recover, among them that of %s", event.Name, len(pending), nodeID, pending[0])
			return
		}
	}
}

// isCopyRecovered reports whether the copy of target on a node has finished its recovery, or has left the partition.
func (r *run) isCopyRecovered(ctx context.Context, target *partition, nodeID routing.NodeID, address string) bool {
	reply, err := r.inspectCopy(ctx, target, address)
	if err == nil {
		source := reply.Config.FindSource(nodeID)
		return source == nil || !source.IsRecovering && source.Incarnation == reply.Standing.Incarnation
	}
	// A wiped node never learns of a partition that has moved away.
	for _, source := range target.configs.getNewest().Sources {
		if source.NodeID != nodeID {
			if _, err := r.inspectCopy(ctx, target, source.Address); err == nil {
				break
			}
		}
	}
	return target.configs.getNewest().FindSource(nodeID) == nil
}
