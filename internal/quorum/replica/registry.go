// Package replica holds a node's sources: their installed configs, the fence (R3), and the acceptors of R2 and R7.
package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/base/idmap"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Registry holds one Replica for each bucket that has ever listed this node.
type Registry struct {
	// OnInstall is called when a config has become durable, and OnAccept when the acceptance of a successor has. OnFence is
	// called when a source begins to feed a survivor. They are set before the first Install and must not block.
	OnInstall, OnAccept, OnFence func(*Replica)
	// AskWitnesses returns once other nodes have had the chance to prove a restore by UpdateCheckpoints. It is set like OnInstall.
	AskWitnesses func()
	// Promises holds the promises of all sources, and the rounds of the node's proposers.
	Promises *consensus.PromiseTable

	nodeID           routing.NodeID
	store            *storage.Store
	logger           *slog.Logger
	identity         storage.Identity
	isConfirmed      atomic.Bool
	restoredCount    atomic.Int64 // The length of the part of the lineage that precedes the last known restore of the disk.
	copiedCount      atomic.Int64 // The same for the last copy of its files, until ConfirmDisk.
	isCopyUnrecorded bool
	replicas         idmap.Map[routing.PartitionID, Replica]
	deleted          deletedTable
	closed           closedInstanceTable
	earlyNotices     earlyNoticeTable
	winners          winnerTable
	priorities       priorityTable
	origins          originTable
	importedSlots    *semaphore.Weighted // The budget of all importedSets.

	isSnapshotRestored atomic.Bool // Fences every source until the process has stopped.

	changedMutex sync.Mutex
	changed      []*Replica
}

// Open loads the replicas in store.
func Open(nodeID routing.NodeID, store *storage.Store, logger *slog.Logger) (*Registry, error) {
	r := &Registry{nodeID: nodeID, store: store, logger: logger, identity: store.GetIdentity(), importedSlots: semaphore.NewWeighted(maxImportedSlots),
		OnInstall: func(*Replica) {}, OnAccept: func(*Replica) {}, OnFence: func(*Replica) {}, AskWitnesses: func() {}, Promises: new(consensus.PromiseTable)}
	byRecordID := map[string]*Replica{}
	loaders := []struct {
		prefix string
		load   func(suffix string, value []byte) error
	}{
		{statePrefix, func(suffix string, value []byte) error {
			loaded := new(state)
			if _, err := loaded.UnmarshalMsg(value); err != nil {
				return err
			}
			if loaded.isPackable() {
				r.deleted.addConfig(loaded.Config)
				return nil
			}
			if err := r.inferSettledIncarnation(loaded); err != nil {
				return err
			}
			replica := r.getOrCreateReplica(loaded.Config.PartitionID)
			replica.setPending(loaded)
			replica.durable.Store(loaded)
			replica.trackImports(loaded.Config)
			byRecordID[suffix] = replica
			return nil
		}},
		{cursorPrefix, func(suffix string, value []byte) error { return byRecordID[suffix].loadCursors(value) }},
		{restoredKey, func(_ string, value []byte) error { return r.loadLineageCount(&r.restoredCount, value) }},
		{copiedKey, func(_ string, value []byte) error { return r.loadLineageCount(&r.copiedCount, value) }},
		{confirmedKey, func(_ string, value []byte) error {
			var confirmed routing.Incarnation
			_, err := confirmed.UnmarshalMsg(value)
			r.isConfirmed.Store(confirmed == r.identity.Incarnation)
			return err
		}},
	}
	for _, loader := range loaders {
		err := store.ScanRecords(loader.prefix, func(key string, value []byte) error { return loader.load(key[len(loader.prefix):], value) })
		if err != nil {
			return nil, fmt.Errorf("load records with prefix %s: %w", loader.prefix, err)
		}
	}
	if err := r.deletePromiseRecords(); err != nil {
		return nil, err
	}
	if err := r.detectCopy(); err != nil {
		return nil, err
	}
	r.retainLineage()
	return r, nil
}

// getOrCreateReplica runs in Open or under the append lock.
func (r *Registry) getOrCreateReplica(partitionID routing.PartitionID) *Replica {
	if r.replicas.Load(partitionID) == nil {
		r.replicas.Store(partitionID, cmp.Or(r.loadReplica(partitionID), &Replica{registry: r, partitionID: partitionID}))
	}
	return r.replicas.Load(partitionID)
}

// GetReplica returns the bucket's replica, or nil if this node has installed none of its configs.
func (r *Registry) GetReplica(partitionID routing.PartitionID) *Replica {
	if replica := r.loadReplica(partitionID); replica != nil && replica.durable.Load() != nil {
		return replica
	}
	return nil
}

// FindReplica is GetReplica with CodeUnknownBucket in place of nil.
func (r *Registry) FindReplica(partitionID routing.PartitionID) (*Replica, error) {
	if replica := r.GetReplica(partitionID); replica != nil {
		return replica, nil
	}
	return nil, wire.NewError(wire.CodeUnknownBucket, "node %s has no config of bucket %s", r.nodeID, partitionID)
}

// ListReplicas returns every replica that is not packed (see PackDeletedReplicas), in no particular order.
func (r *Registry) ListReplicas() []*Replica {
	var replicas []*Replica
	for _, replica := range r.replicas.All {
		if replica.durable.Load() != nil {
			replicas = append(replicas, replica)
		}
	}
	return replicas
}

// GetIncarnation returns this node's incarnation, which is fixed while the process runs.
func (r *Registry) GetIncarnation() routing.Incarnation { return r.identity.Incarnation }

// IsInLineage reports whether this disk has had incarnation since it was last lost.
func (r *Registry) IsInLineage(incarnation routing.Incarnation) bool {
	return incarnation == r.identity.Incarnation ||
		slices.ContainsFunc(r.identity.Lineage, func(end storage.IncarnationEnd) bool { return end.Incarnation == incarnation })
}

// ConfirmDisk records an operator's assertion that this disk was not restored from a backup. It holds until the node
// takes another incarnation, and has no effect on a source whose disk is known to be lost.
func (r *Registry) ConfirmDisk() error {
	return r.store.Update(func(transaction *storage.Transaction) error {
		transaction.PutRecord(confirmedKey, wire.Encode(r.identity.Incarnation))
		transaction.DeleteRecord(copiedKey)
		transaction.OnCommit(func() {
			r.copiedCount.Store(0)
			r.isConfirmed.Store(true)
			for _, replica := range r.ListReplicas() {
				r.OnInstall(replica)
			}
		})
		return nil
	})
}

// TakeChangedReplicas returns the replicas whose config or content has changed since the previous call.
func (r *Registry) TakeChangedReplicas() []*Replica {
	r.changedMutex.Lock()
	defer r.changedMutex.Unlock()
	changed := r.changed
	r.changed = nil
	for _, replica := range changed {
		replica.isChanged.Store(false)
	}
	return changed
}

func (r *Replica) markChanged() {
	r.changes.recordChange()
	if !r.isChanged.Swap(true) {
		r.registry.changedMutex.Lock()
		defer r.registry.changedMutex.Unlock()
		r.registry.changed = append(r.registry.changed, r)
	}
}
