package replication

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	repairConcurrency   = 4
	repairRetryInterval = 5 * time.Second
	damagePageRows      = 16384
	// repairFailureLifetime covers several repetitions of a repair that fails.
	repairFailureLifetime = 6 * repairRetryInterval
)

// Repairer replaces damaged entries and chunks with copies from peers.
type Repairer struct {
	puller        *Puller
	advanceConfig func(context.Context, routing.PartitionID) (*routing.Config, error)
	queue         *workqueue.Queue[damageKey]
	scanCursor    []byte   // Used only by scanDamage.
	failures      sync.Map // The last repairFailure of each routing.SourceID.
}

type repairFailure struct {
	damage   damageKey
	failedAt time.Time
}

// HasUnrepairedDamage reports whether a repair of the source has failed recently, and the source still holds damage. A
// recovery or a write may have replaced the data of that repair.
func (r *Repairer) HasUnrepairedDamage(sourceID routing.SourceID) bool {
	if !r.hasFailedRecently(sourceID) {
		return false
	}
	page, _, err := r.puller.replicas.ListDamagePage(sourceID, nil, 1)
	return err != nil || len(page) > 0
}

// hasFailedRecently reports whether a repair of the source has failed recently, and has not succeeded since.
func (r *Repairer) hasFailedRecently(sourceID routing.SourceID) bool {
	last, isFound := r.failures.Load(sourceID)
	return isFound && time.Since(last.(repairFailure).failedAt) < repairFailureLifetime
}

func (r *Repairer) recordSuccess(damage damageKey) {
	if last, isFound := r.failures.Load(damage.sourceID); isFound && last.(repairFailure).damage == damage {
		r.failures.CompareAndDelete(damage.sourceID, last)
	}
}

// damageKey is a comparable storage.Damage. The zero value stands for scanDamage.
type damageKey struct {
	sourceID routing.SourceID
	key      string
	chunk    object.ChunkID
}

// NewRepairer returns an idle Repairer. advanceConfig has an unchanged successor of a bucket's newest config chosen.
func NewRepairer(puller *Puller, advanceConfig func(context.Context, routing.PartitionID) (*routing.Config, error)) *Repairer {
	r := &Repairer{puller: puller, advanceConfig: advanceConfig}
	r.queue = workqueue.New(repairConcurrency, r.runRepair)
	r.queue.AddAfter(damageKey{}, repairRetryInterval)
	return r
}

// AddDamage schedules a repair. It does not block. It delays that of a source whose repairs fail, because each repair
// fetches from the peers, and their damaged copies report the damage again.
func (r *Repairer) AddDamage(damage storage.Damage) {
	if r.hasFailedRecently(damage.Source) {
		r.queue.AddAfter(newDamageKey(damage), repairRetryInterval)
	} else {
		r.queue.Add(newDamageKey(damage))
	}
}

func newDamageKey(damage storage.Damage) damageKey {
	key := damageKey{sourceID: damage.Source, key: damage.Key}
	if damage.Chunk != nil {
		key.key, key.chunk = "", *damage.Chunk
	}
	return key
}

// scanDamage schedules the next page of the store's damage, so that no repair depends on a single report: the source
// may not have been installed at the time.
func (r *Repairer) scanDamage() time.Duration {
	page, next, err := r.puller.replicas.ListDamagePage(0, r.scanCursor, damagePageRows)
	if err != nil {
		r.puller.logger.Warn("damaged data was not listed", "error", err)
	}
	r.scanCursor = next
	for _, damage := range page {
		r.queue.AddAfter(newDamageKey(damage), 0)
	}
	return repairRetryInterval
}

// Close stops all repairs.
func (r *Repairer) Close() { r.queue.Close() }

func (r *Repairer) runRepair(ctx context.Context, damage damageKey) time.Duration {
	if damage == (damageKey{}) {
		return r.scanDamage()
	}
	if isIntact, err := r.puller.replicas.RereadBody(damage.sourceID, damage.key, damage.chunk); err != nil {
		r.puller.logger.Warn("a damaged body was not read again", "key", damage.key, "error", err)
	} else if isIntact {
		r.recordSuccess(damage)
		return 0
	}
	for _, local := range r.puller.replicas.ListReplicas() {
		config := local.GetConfig()
		if source := config.FindSource(r.puller.caller.NodeID); source == nil || source.ID != damage.sourceID || !local.HasData() {
			continue
		}
		if err := r.repairDamage(ctx, local, config, damage); err != nil {
			r.puller.logger.Warn("damaged data is not repaired yet", "bucket", config.Name, "key", damage.key, "error", err)
			r.failures.Store(damage.sourceID, repairFailure{damage, time.Now()})
			if damage.key == "" {
				return 0 // scanDamage repeats it, unless the chunk has expired.
			}
			return clock.AddJitter(repairRetryInterval)
		}
	}
	r.recordSuccess(damage)
	return 0
}

func (r *Repairer) repairDamage(ctx context.Context, local *replica.Replica, config *routing.Config, damage damageKey) error {
	repair := r.puller.newRepair(local, config, wire.MethodBackfillChunk)
	if damage.key == "" {
		err := repair.importChunk(ctx, damage.chunk)
		// The loss of a chunk that no entry refers to affects no object. scanDamage repeats its repair until it expires.
		if isPinned, pinErr := local.IsBlobPinned(damage.chunk.Blob); pinErr == nil && !isPinned {
			return nil
		}
		return err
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

// refillDamage replaces what local holds damaged by the undamaged copies of the source at index. The feed does not, because
// a cursor or an equal fingerprint passes such rows. What that source cannot supply is left to the Repairer.
func (p *Puller) refillDamage(ctx context.Context, local *replica.Replica, config *routing.Config, index int, regulator *regulator) error {
	t := p.newBackfill(local, config, index, regulator)
	for cursor, isFirst := []byte(nil), true; isFirst || cursor != nil; isFirst = false {
		page, next, err := p.replicas.ListDamagePage(local.GetSourceID(), cursor, maxBatchRows)
		if err != nil {
			return err
		}
		group, groupContext := errgroup.WithContext(ctx)
		group.SetLimit(chunkConcurrency)
		for _, damage := range page {
			group.Go(func() error {
				err := t.fetchDamaged(groupContext, local, damage)
				if code := wire.GetCode(err); code == wire.CodeNotFound || code == wire.CodeMissingChunk {
					return nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		cursor = next
	}
	return nil
}

func (t transfer) fetchDamaged(ctx context.Context, local *replica.Replica, damage storage.Damage) error {
	if damage.Chunk != nil {
		return t.fetchChunk(ctx, t.index, *damage.Chunk)
	}
	stored, err := local.GetEntry(t.config.Version, damage.Key)
	if err == nil && stored.IsDamaged && t.config.HoldsKey(damage.Key) {
		_, err = t.fetchEntries(ctx, t.index, []*wire.FeedRow{{Key: damage.Key, Version: stored.Version}})
	}
	return err
}
