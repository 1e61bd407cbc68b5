package replica

import (
	"math/rand/v2"
	"strconv"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
)

// forkRepairKey is the record of a ForkCheck of every replica, and forkRepairKey + partition ID that of one. The value is a nonce.
const forkRepairKey = "fork-repair"

// ForkCheck is a durable request to compare the sources of partitions. This node may have voted in them after a restore
// with its memory, so that a key has two contents under one version (R11).
type ForkCheck struct {
	// PartitionID is 0 for every replica. Such a check follows the proof that this disk was restored.
	PartitionID routing.PartitionID
	key, nonce  string
}

// requestForkCheck stores a ForkCheck of partitionID, which replaces an earlier one.
func (r *Registry) requestForkCheck(transaction *storage.Transaction, partitionID routing.PartitionID) {
	key := forkRepairKey
	if partitionID != 0 {
		key += partitionID.String()
	}
	transaction.PutRecord(key, strconv.AppendUint(nil, rand.Uint64(), 16))
	transaction.OnCommit(func() {
		select {
		case r.forkCheckRequests <- struct{}{}:
		default:
		}
	})
}

// needsForkCheck reports whether the install of next over previous, which may be nil, calls for a ForkCheck. A lost disk
// does not remember a restore. A source that has missed a whole move was not compared with the new source.
func (r *Registry) needsForkCheck(previous *state, next *routing.Config) bool {
	own := next.FindSource(r.nodeID)
	if own.IsLost {
		return true
	}
	if previous == nil || previous.SourceID != own.ID {
		return false
	}
	return next.GetOldSet()&next.SelectSources(func(source *routing.Source) bool { return previous.Config.FindSource(source.NodeID) == nil }) != 0
}

// GetForkCheckRequests returns a channel that has an element once a ForkCheck has been stored.
func (r *Registry) GetForkCheckRequests() <-chan struct{} { return r.forkCheckRequests }

// ListForkChecks returns the checks that have not ended. That of every replica comes first.
func (r *Registry) ListForkChecks() (checks []ForkCheck, err error) {
	err = r.store.ScanRecords(forkRepairKey, func(key string, value []byte) error {
		partitionID, err := strconv.ParseUint("0"+key[len(forkRepairKey):], 16, 64)
		checks = append(checks, ForkCheck{routing.PartitionID(partitionID), key, string(value)})
		return err
	})
	return checks, err
}

// EndForkCheck deletes check, unless a later request has replaced it.
func (r *Registry) EndForkCheck(check ForkCheck) error {
	return r.store.Update(func(transaction *storage.Transaction) error {
		nonce, err := transaction.GetRecord(check.key)
		if err == nil && string(nonce) == check.nonce {
			transaction.DeleteRecord(check.key)
		}
		return err
	})
}
