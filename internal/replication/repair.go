package replication

import (
	"context"
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/replica"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/wire"
	"github.com/reelhouse/reelstore/internal/workqueue"
)

const (
	repairConcurrency   = 4
	repairRetryInterval = 5 * time.Second
)

// Repairer replaces damaged entries and chunks with copies from peers.
type Repairer struct {
	puller        *Puller
	advanceConfig func(context.Context, routing.PartitionID) (*routing.Config, error)
	queue         *workqueue.Queue[damageKey]
}

// damageKey is a comparable storage.Damage.
type damageKey struct {
	sourceID routing.SourceID
	key      string
	chunk    object.ChunkID
}

// NewRepairer returns an idle Repairer. advanceConfig has an unchanged successor of a bucket's newest config chosen.
func NewRepairer(puller *Puller, advanceConfig func(context.Context, routing.PartitionID) (*routing.Config, error)) *Repairer {
	r := &Repairer{puller: puller, advanceConfig: advanceConfig}
	r.queue = workqueue.New(repairConcurrency, r.runRepair)
	return r
}

// AddDamage schedules a repair. It does not block.
func (r *Repairer) AddDamage(damage storage.Damage) {
	key := damageKey{sourceID: damage.Source, key: damage.Key}
	if damage.Chunk != nil {
		key.key, key.chunk = "", *damage.Chunk
	}
	r.queue.Add(key)
}

// Close stops all repairs.
func (r *Repairer) Close() { r.queue.Close() }

func (r *Repairer) runRepair(ctx context.Context, damage damageKey) time.Duration {
	for _, local := range r.puller.replicas.ListReplicas() {
		config := local.GetConfig()
		if source := config.FindSource(r.puller.caller.NodeID); source == nil || source.ID != damage.sourceID || !local.HasData() {
			continue
		}
		if err := r.repairDamage(ctx, local, config, damage); err != nil {
			r.puller.logger.Warn("damaged data is not repaired yet", "bucket", config.Name, "key", damage.key, "error", err)
			return clock.AddJitter(repairRetryInterval)
		}
	}
	return 0
}

func (r *Repairer) repairDamage(ctx context.Context, local *replica.Replica, config *routing.Config, damage damageKey) error {
	repair := r.puller.newRepair(local, config, wire.MethodBackfillChunk)
	if damage.key == "" {
		return repair.importChunk(ctx, damage.chunk)
	}
	if !config.HoldsKey(damage.key) { // The source removes the keys that a split has taken.
		return nil
	}
	stored, err := local.GetEntry(config.Version, damage.key)
	if err != nil || !stored.IsDamaged {
		return err
	}
	if err := repair.importEntries(ctx, []*wire.FeedRow{{Key: damage.key, Version: stored.Version}}); err != nil {
		if repairError := r.repairSoleCopy(ctx, local, config, &stored); repairError != nil {
			return errors.Join(err, repairError)
		}
	}
	return nil
}
