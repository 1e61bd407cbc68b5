package reconfig

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
)

// WatchFence ends the fence of local if the forced recovery that has synced from it turns out to be unnecessary (R19). It does not block.
func (r *Reconfigurer) WatchFence(local *replica.Replica) {
	r.fences.Add(local.GetConfig().PartitionID)
}

// endFence proposes an unchanged successor once the partition lacks a quorum only because of fences. If that is chosen, the
// forced recovery must start again. An earlier proposal would preempt a recovery that is still needed.
func (r *Reconfigurer) endFence(ctx context.Context, partitionID routing.PartitionID) time.Duration {
	local := r.Replicas.GetReplica(partitionID)
	installed := local.GetConfig()
	if !local.HasData() || installed.FindIndex(r.Caller.NodeID) < 0 || !local.IsFenced(installed.Version) {
		return 0
	}
	config := installed.GetChosen()
	replies, _ := r.Caller.Probe(ctx, config, config.GetPossibleVoters(), nil) // A silent source is no voter.
	var voters routing.Set
	for index := range replies.Responders.All() {
		if config.IsVoter(index, routing.Standing{Incarnation: replies.Messages[index].Standing.Incarnation}) {
			voters |= routing.NewSet(index)
		}
	}
	if config.HasQuorum(voters) {
		if _, err := r.chooseSuccessor(ctx, config, config.CreateSuccessor()); err != nil {
			r.Logger.Debug("the fence of a forced recovery has not ended", "config", config.String(), "error", err)
		}
	}
	return clock.AddJitter(fencePollInterval)
}
