package replica

import (
	"context"
	"errors"
	"hash/maphash"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A commit turns a chosen value into its key's entry (W4). Nothing waits for it: a source that misses the notice, or
// cannot store the entry, keeps the accepted value, which reads find and which it resolves once it is overdue.

// chosenValue is an accepted value whose notice has arrived.
type chosenValue struct {
	replica *Replica
	value   *storage.Accepted
}

// earlyNoticeTable holds the writers of recent notices that have found no value, and so may have overtaken their accept
// messages. It spares the other accepts a search of the winnerTable. The append lock guards it.
type earlyNoticeTable [1024]uint64

func (t *earlyNoticeTable) getSlot(writerID uint64) *uint64 {
	return &t[maphash.Comparable(instanceHashSeeds[0], writerID)%uint64(len(t))]
}

func (t *earlyNoticeTable) hasWriter(writerID uint64) bool {
	return writerID != 0 && *t.getSlot(writerID) == writerID
}

func (r *Registry) serveCommit(_ context.Context, _ *rpc.Call, request *wire.CommitRequest) (wire.Reply, error) {
	return wire.Reply{}, r.CommitValues(request.Notices)
}

// tryServeCommit is serveCommit for notices whose keys need no lookup in the index, as a wire.NonBlockingHandler. It
// requeues a batch that needs a body, since a repeated notice changes nothing.
func (r *Registry) tryServeCommit(call *rpc.Call, requeue func(*rpc.Call)) (isTaken bool) {
	var request wire.CommitRequest
	if _, err := request.UnmarshalMsg(call.Header); err != nil {
		return false
	}
	for index := range request.Notices {
		notice := &request.Notices[index]
		if replica := r.getFencedReplica(notice.Fence); replica != nil && !replica.isCommitInMemory(notice.Key) {
			return false
		}
	}
	var uncommitted []chosenValue
	isStarted, err := r.store.TryUpdateLazily(func(transaction *storage.Transaction) error {
		uncommitted = r.applyNotices(transaction, request.Notices)
		return nil
	})
	if len(uncommitted) > 0 {
		requeue(call)
	} else if isStarted {
		call.ReleasePayload()
		call.Respond(wire.EncodeResponse(&wire.Reply{}, err))
	}
	return isStarted
}

// CommitValues applies notices. It does not wait for the entries to be durable.
func (r *Registry) CommitValues(notices []wire.CommitNotice) error {
	for _, notice := range notices {
		if replica := r.getFencedReplica(notice.Fence); replica != nil && replica.GetConfig().Settings.IsVersioned() {
			for _, value := range r.store.GetAccepted(replica.GetSourceID(), notice.Key) {
				replica.archiveReplacedHead(new(value.GetEntry()))
			}
		}
	}
	var uncommitted []chosenValue
	err := r.store.UpdateLazily(func(transaction *storage.Transaction) error {
		uncommitted = r.applyNotices(transaction, notices)
		return nil
	})
	for _, chosen := range uncommitted {
		err = errors.Join(err, r.commitWithBody(chosen))
	}
	return err
}

// applyNotices returns the chosen values whose entries need a copy of the body.
func (r *Registry) applyNotices(transaction *storage.Transaction, notices []wire.CommitNotice) (uncommitted []chosenValue) {
	for index := range notices {
		if chosen := r.findChosenValue(transaction, &notices[index]); chosen.value != nil && chosen.replica.commitValue(transaction, chosen.value, nil) {
			uncommitted = append(uncommitted, chosen)
		}
	}
	return uncommitted
}

// findChosenValue records the winner that notice names. The result has no value unless the source has accepted that write.
func (r *Registry) findChosenValue(transaction *storage.Transaction, notice *wire.CommitNotice) chosenValue {
	replica := r.getFencedReplica(notice.Fence)
	if replica == nil || notice.WriterID == 0 {
		return chosenValue{}
	}
	for _, value := range transaction.GetAccepted(replica.pending.SourceID, notice.Key) {
		// A writer has one value, so its ballot does not matter.
		if value.Base.GetSuccessor() == notice.Version && value.GetHiddenEntry().WriterID == notice.WriterID {
			return chosenValue{replica, value}
		}
	}
	r.winners.addWinner(replica.partitionID, notice.Key, notice.Version, notice.WriterID)
	*r.earlyNotices.getSlot(notice.WriterID) = notice.WriterID
	return chosenValue{}
}

// commitValue stores the entry of value, which is chosen. If body is nil and the entry cannot refer to the logged one, it
// changes nothing and returns true.
func (r *Replica) commitValue(transaction *storage.Transaction, value *storage.Accepted, body []byte) (needsBody bool) {
	config, sourceID, entry := r.pending.Config, value.GetSource(), value.GetEntry()
	if r.pending.SourceID != sourceID || consensus.IsObsolete(config, entry.Key, entry.Version) {
		return false
	}
	value.IsChosen.Store(true)
	transaction.AllowClass(max(storage.ClassQuorum, r.registry.getImportClass(config, entry.Key)))
	transaction.OnCommit(r.markChanged)
	err := r.applyItem(transaction, sourceID, Item{Entry: &entry, Body: body})
	if err != nil {
		r.registry.winners.addWinner(r.partitionID, entry.Key, entry.Version, entry.WriterID)
	}
	return errors.Is(err, storage.ErrBodyRequired)
}

// commitWithBody commits a value that is in an earlier segment of the log.
func (r *Registry) commitWithBody(chosen chosenValue) error {
	hidden := chosen.value.GetHiddenEntry()
	stored, body, err := r.store.ReadEntry(chosen.value.GetSource(), hidden.Key, object.Range{})
	if err == nil && stored.WriterID != hidden.WriterID { // The value is unsynced, or has been replaced.
		if err = r.store.Update(func(*storage.Transaction) error { return nil }); err == nil {
			stored, body, err = r.store.ReadEntry(chosen.value.GetSource(), hidden.Key, object.Range{})
		}
	}
	if err != nil || stored.WriterID != hidden.WriterID {
		return err
	}
	return r.store.UpdateLazily(func(transaction *storage.Transaction) error {
		chosen.replica.commitValue(transaction, chosen.value, body)
		return nil
	})
}
