package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// bulkUpdateBytes is the size from which an update queues behind other large ones, so that it cannot delay small commits.
const bulkUpdateBytes = 64 << 10

// Replica is one node's part in one partition: a source, or what remains of a removed one. Until a split commits, the
// config of a child source is the split's view.
type Replica struct {
	registry        *Registry
	partitionID     routing.PartitionID
	durable         atomic.Pointer[state]
	pendingSourceID atomic.Uint64 // That of pending.
	fencedVersion   atomic.Uint64 // See fenceVotes.

	// Guarded by the store's append lock, so they change in log order.
	pending *state
	// ownRowSequence is that of the last row that this source has derived itself, and that the origin of an import may lack.
	ownRowSequence uint64

	imported                        importedSet
	pushedChunks                    pushCounts
	isChanged                       atomic.Bool
	changes                         changeSignal
	requestCount, staleRequestCount atomic.Uint64

	mutex           sync.Mutex
	cursors         cursorRecord
	areCursorsDirty bool
	endCursors      []wire.Cursor // The last cursors of end pages, newest first. They outlast their sources' removal.
	progress        wire.Progress
	lag             lagTracker
	survivorSyncs   survivorSyncs
}

// GetConfig returns the installed config.
func (r *Replica) GetConfig() *routing.Config { return r.durable.Load().Config }

// GetAcceptedSuccessor returns the installed config, and the successor that this source has accepted for it or nil.
func (r *Replica) GetAcceptedSuccessor() (installed, accepted *routing.Config) {
	current := r.durable.Load()
	return current.Config, current.AcceptedValue
}

// GetSourceID returns the ID under which the store holds this replica's data, or 0 if there is none.
func (r *Replica) GetSourceID() routing.SourceID { return r.durable.Load().SourceID }

// HasData reports whether the replica is a source, or a removed source that has not been discarded.
func (r *Replica) HasData() bool { return r.GetSourceID() != 0 }

// GetSummary returns the counts and the fingerprint of this copy.
func (r *Replica) GetSummary() storage.Summary { return r.registry.store.GetSummary(r.GetSourceID()) }

// GetStanding returns what this node reports about itself to operators. A restored source of the system bucket is lost too.
func (r *Replica) GetStanding() routing.Standing {
	config := r.GetConfig()
	standing := r.GetVote(config).Standing
	standing.IsLost = standing.IsLost || r.IsRestored(config)
	return standing
}

// GetVote returns this node's standing under config. A source is lost while config says so, and while config names an
// incarnation that this disk has not had since it was last lost. So is a restored one, except in the system bucket, where a
// lost source could not take part in R12. No confirmation applies to it.
func (r *Replica) GetVote(config *routing.Config) wire.Vote {
	registry, source := r.registry, config.FindSource(r.registry.nodeID)
	return wire.Vote{NodeID: registry.nodeID, Standing: routing.Standing{
		Incarnation: registry.identity.Incarnation,
		IsLost:      source != nil && (source.IsLost || !registry.IsInLineage(source.Incarnation) || r.partitionID != routing.SystemBucketID && r.IsRestored(config)),
		IsConfirmed: registry.isConfirmed.Load() && !r.IsRestored(config),
		IsFenced:    r.IsFenced(config.Version),
	}}
}

// IsVoter reports whether this node is a voter under the installed config (R1).
func (r *Replica) IsVoter() bool { return r.registry.IsVoter(r.GetConfig()) }

// IsVoter reports whether this node is a voter under config (R1).
func (r *Registry) IsVoter(config *routing.Config) bool {
	index := config.FindIndex(r.nodeID)
	return index >= 0 && config.IsVoter(index, routing.Standing{Incarnation: r.identity.Incarnation})
}

// CountRequest counts one client request.
func (r *Replica) CountRequest(isStale bool) {
	r.requestCount.Add(1)
	if isStale {
		r.staleRequestCount.Add(1)
	}
}

// GetProgress returns the state of the background work and the request counts.
func (r *Replica) GetProgress() wire.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	progress := r.progress
	progress.RequestCount, progress.StaleRequestCount = r.requestCount.Load(), r.staleRequestCount.Load()
	return progress
}

// UpdateProgress lets update modify the state of the background work.
func (r *Replica) UpdateProgress(update func(*wire.Progress)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.progress)
}

// checkFence returns an error unless current has installed exactly version and lists this node (R3).
func (r *Replica) checkFence(current *state, version uint64) error {
	switch {
	case current.Config.Version > version:
		return &wire.Status{Code: wire.CodeRedirect, Config: current.Config.GetChosen()}
	case current.Config.Version < version:
		return wire.NewError(wire.CodeUnknownBucket, "config version %d is installed, not %d", current.Config.Version, version)
	case current.SourceID == 0 || current.Config.FindIndex(r.registry.nodeID) < 0 && !current.Config.IsRebuilding() && !r.IsFenced(version): // See Config.AddAbandonedSource.
		return wire.NewError(wire.CodeInvalid, "config %s does not list node %s", current.Config, r.registry.nodeID)
	case r.registry.isSnapshotRestored.Load():
		return wire.NewError(wire.CodeUnavailable, "node %s was restored from a snapshot, and is stopping", r.registry.nodeID)
	}
	return nil
}

// checkKey is the part of the fence that keeps a source from storing or reporting a key of another partition (R15).
func checkKey(config *routing.Config, key string) error {
	if !config.HoldsKey(key) {
		return wire.NewError(wire.CodeInvalid, "key %q is outside the interval of config %s", key, config)
	}
	return nil
}

// readFenced runs read on the durable index. Versions only rise, so if version is installed before and after, it was
// installed throughout. The check before also guarantees that every write of an earlier version is visible.
func (r *Replica) readFenced(version uint64, read func(routing.SourceID) error) error {
	before := r.durable.Load()
	if err := r.checkFence(before, version); err != nil {
		return err
	}
	readError := read(before.SourceID)
	if err := r.checkFence(r.durable.Load(), version); err != nil {
		return err
	}
	// A discard drops the rows from the index before durable changes.
	if routing.SourceID(r.pendingSourceID.Load()) != before.SourceID {
		return wire.NewError(wire.CodeUnavailable, "node %s is replacing its source of config version %d", r.registry.nodeID, version)
	}
	return readError
}

// updateFenced runs update under the append lock if version is the last one in the log, and waits until the result is
// durable. A refusal waits too, because the newer config that it carries may not be durable yet.
func (r *Replica) updateFenced(version uint64, byteCount int, update func(*storage.Transaction, routing.SourceID) error) error {
	var fenceError, err error
	fenced := func(transaction *storage.Transaction) error {
		if fenceError = r.checkFence(r.pending, version); fenceError != nil {
			return nil
		}
		return update(transaction, r.pending.SourceID)
	}
	if byteCount < bulkUpdateBytes {
		err = r.registry.store.Update(fenced)
	} else {
		err = r.registry.store.UpdateBulk(context.Background(), int64(byteCount), fenced) // Its queue drains with each commit.
	}
	if err != nil {
		return err
	}
	return fenceError
}
