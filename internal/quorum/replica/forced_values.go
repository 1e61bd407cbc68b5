package replica

import (
	"errors"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
)

// An acknowledged write may be only accepted on the survivor of a forced recovery, whose epoch makes its instance obsolete.
// So the update that installs the forced config also stores such values as entries (R19).
//
// If the survivor has the values of a majority, no other value than that of the highest ballot can have been chosen. Otherwise
// it may have lost to one that only the abandoned sources know. Its entry then takes a version of the new epoch, so that no
// version gets two contents.

// survivorSyncs are the sources, not lost, whose whole feeds a survivor has applied under configVersion.
type survivorSyncs struct {
	configVersion uint64
	synced        routing.Set
}

// RecordSurvivorSync records that this source, as the survivor of a forced recovery, has synced from the source at index.
func (r *Replica) RecordSurvivorSync(config *routing.Config, index int, standing routing.Standing) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.survivorSyncs.configVersion != config.Version {
		r.survivorSyncs = survivorSyncs{configVersion: config.Version}
	}
	if !standing.IsLost {
		r.survivorSyncs.synced |= routing.NewSet(index)
	}
}

// hasValuesOfMajority reports whether this source holds what a majority of the old set of config has accepted.
func (r *Replica) hasValuesOfMajority(config *routing.Config) bool {
	r.RecordSurvivorSync(config, config.FindIndex(r.registry.nodeID), r.GetStanding())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.survivorSyncs.synced.HasMajorityOf(config.GetOldSet())
}

// errBodyNotRead means that a value has been accepted since readAcceptedBodies.
var errBodyNotRead = errors.New("the body of an accepted value has not been read")

// acceptedBodies holds the inline bodies of accepted values. That of a damaged one is nil.
type acceptedBodies map[acceptedID][]byte

type acceptedID struct {
	instanceKey string
	ballot      object.Version
}

// mayBeAcknowledged reports whether the write of value could be acknowledged without its entry, under some config.
// Disk formats 1 and 2 wrote the versions of epoch 0 below the upgrade base.
func mayBeAcknowledged(value *storage.Accepted) bool {
	return !object.IsHiddenKey(value.Key) && (value.Base.GetEpoch() > 0 || value.Base.IsUpgraded())
}

func (r *Replica) readAcceptedBodies() (acceptedBodies, error) {
	bodies, store := acceptedBodies{}, r.registry.store
	for _, value := range store.ListAccepted(r.GetSourceID()) {
		if !mayBeAcknowledged(value) {
			continue
		}
		stored, body, err := store.ReadEntry(value.GetSource(), value.GetHiddenEntry().Key, object.Range{})
		if err != nil && !errors.Is(err, storage.ErrDamaged) {
			return nil, err
		}
		bodies[acceptedID{stored.Key, stored.Version}] = body
	}
	return bodies, nil
}

// adoptAcceptedValues follows the install of a forced config on its survivor. It stores the highest value of each key.
// previous is the config that the forced one has replaced.
func (r *Replica) adoptAcceptedValues(transaction *storage.Transaction, previous *routing.Config, bodies acceptedBodies) error {
	config, sourceID, hasMajority := r.pending.Config, r.pending.SourceID, r.hasValuesOfMajority(previous)
	if r.partitionID == routing.SystemBucketID { // Its writes are acknowledged only as entries.
		return nil
	}
	transaction.AllowClass(storage.ClassControl)
	values := transaction.ListAccepted(sourceID)
	slices.SortFunc(values, func(a, b *storage.Accepted) int { return b.Base.Compare(a.Base) })
	for _, value := range values {
		if !mayBeAcknowledged(value) || !config.HoldsKey(value.Key) {
			continue
		}
		// Only this process knows that such a value has lost. Left in the feed, it would be stored by a second forced recovery.
		if winnerID := r.registry.winners.findWinner(r.partitionID, value.Key, value.Base.GetSuccessor()); winnerID != 0 && winnerID != value.GetHiddenEntry().WriterID {
			if err := transaction.RemoveEntry(sourceID, value.GetHiddenEntry().Key); err != nil {
				return err
			}
			continue
		}
		// The first value of a key closes its lower instances. A damaged entry keeps the values that it supersedes.
		if isOpen, err := isInstanceOpen(transaction, sourceID, value.Key, value.Base); err != nil {
			return err
		} else if !isOpen {
			continue
		}
		body, isRead := bodies[acceptedID{value.GetHiddenEntry().Key, value.GetHiddenEntry().Version}]
		if !isRead {
			return errBodyNotRead
		}
		entry := value.GetEntry()
		if isDecided := value.IsChosen.Load() || hasMajority && !consensus.IsObsolete(previous, entry.Key, entry.Version); !isDecided {
			entry.Version = consensus.ComputeDirectSuccessor(config, entry.Version)
		}
		_, err := transaction.PutEntry(sourceID, &entry, body)
		if _, lacksChunks := errors.AsType[*storage.MissingChunksError](err); lacksChunks || errors.Is(err, storage.ErrBodyRequired) {
			err = transaction.PutDamagedEntry(sourceID, &entry)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
