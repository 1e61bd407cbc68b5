package replica

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file bounds how long accepted values stay in memory, and how many. See replication.OverdueResolver.

const (
	// A notice is overdue after minOverdueAge plus overdueSyncCount fsyncs, which its writer may still be waiting for. Each
	// later source of the config adds overdueStagger, so that the first one's notice usually spares the others their work.
	minOverdueAge    = time.Second
	overdueSyncCount = 4
	overdueStagger   = 500 * time.Millisecond
	// hiddenOverdueAge leaves the value of a hidden key to the calls that compete for it (R6).
	hiddenOverdueAge  = time.Minute
	overdueRetryDelay = 3 * time.Second
)

// The limits on storage.Store.GetAcceptedFill.
const (
	// From crowdedFill on, every value is overdue after overdueSyncCount fsyncs.
	crowdedFill = 0.25
	// From tokenFill on, the node refuses the queries of tokens, so that a write fails with a known outcome. From acceptFill on,
	// it also refuses the values of new instances.
	tokenFill, acceptFill = 0.5, 1
	// guaranteedKeyCount keys of each source are exempt, so that a bucket without a quorum cannot stop the others.
	guaranteedKeyCount = 16
)

// checkTableSpace returns an error if sourceID may not open an instance, because the accepted values have reached maxFill.
func (r *Replica) checkTableSpace(sourceID routing.SourceID, maxFill float64) error {
	store := r.registry.store
	if store.GetAcceptedFill() >= maxFill && store.CountAcceptedKeys(sourceID) >= guaranteedKeyCount && r.partitionID != routing.SystemBucketID {
		return wire.NewError(wire.CodeUnavailable, "node %s holds too many writes that are not committed yet", r.registry.nodeID)
	}
	return nil
}

// GetOverdueAge returns the least age of an overdue value of an object.
func (r *Registry) GetOverdueAge() time.Duration {
	age := overdueSyncCount * r.store.GetSyncLatency()
	if r.store.GetAcceptedFill() < crowdedFill {
		age += minOverdueAge
	}
	return age
}

// ListOverduePartitions returns the partitions for which ListOverdueValues is not empty.
func (r *Registry) ListOverduePartitions() (partitionIDs []routing.PartitionID) {
	minAge := r.GetOverdueAge()
	if !slices.ContainsFunc(r.store.ListAllAccepted(), func(value *storage.Accepted) bool { return isDue(value, minAge) }) {
		return nil
	}
	for _, replica := range r.ListReplicas() {
		if len(replica.ListOverdueValues()) > 0 {
			partitionIDs = append(partitionIDs, replica.partitionID)
		}
	}
	return partitionIDs
}

// ListOverdueValues returns the accepted values that this source should resolve now, oldest first. Only a voter has any.
// The directory resolves those of the system bucket (R13).
func (r *Replica) ListOverdueValues() []*storage.Accepted {
	registry, config := r.registry, r.GetConfig()
	values := registry.store.ListAccepted(r.GetSourceID())
	if len(values) == 0 || r.partitionID == routing.SystemBucketID || config.IsView() || !registry.IsVoter(config) {
		return nil
	}
	objectAge := registry.GetOverdueAge()
	hiddenAge := objectAge
	if registry.store.GetAcceptedFill() < crowdedFill {
		objectAge, hiddenAge = objectAge+time.Duration(config.FindIndex(registry.nodeID))*overdueStagger, hiddenOverdueAge
	}
	values = slices.DeleteFunc(values, func(value *storage.Accepted) bool {
		minAge := objectAge
		if object.IsHiddenKey(value.Key) {
			minAge = hiddenAge
		}
		return !isDue(value, minAge) || !config.HoldsKey(value.Key) || consensus.IsObsolete(config, value.Key, value.Base.GetSuccessor())
	})
	slices.SortFunc(values, func(a, b *storage.Accepted) int { return a.AcceptedAt.Compare(b.AcceptedAt) })
	return values
}

func isDue(value *storage.Accepted, minAge time.Duration) bool {
	return time.Since(value.AcceptedAt) >= max(minAge, time.Duration(value.RetryAge.Load()))
}

// PostponeValue ends an attempt to resolve value, so that one which keeps failing does not delay the others.
func PostponeValue(value *storage.Accepted) {
	value.RetryAge.Store(int64(time.Since(value.AcceptedAt) + clock.AddJitter(overdueRetryDelay)))
}

// GetSyncLatency returns the recent mean duration of a commit on this node's disk.
func (r *Registry) GetSyncLatency() time.Duration { return r.store.GetSyncLatency() }
