package replica

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// minUnreservedBytes is the spare space below which a promise must reserve the space of its write, which a version query
// cannot. It exceeds the puts that three coordinators admit at once.
const minUnreservedBytes = 1 << 30

func (r *Registry) needsReservations() bool {
	return r.store.GetSpareBytes(storage.ClassBody) < minUnreservedBytes
}

// tryPrepare is the prepare phase of runPhase without an update, which would wait for the fsync in progress. It reports
// whether it has filled reply. An instance that is decided leaves the slot alone, so that a late hedge preempts no later write.
func (r *Replica) tryPrepare(request *wire.InstancePaxosRequest, reply *wire.InstancePaxosReply) (isDone bool, err error) {
	registry, version := r.registry, request.Base.GetSuccessor()
	err = r.readFenced(request.ConfigVersion, func(sourceID routing.SourceID) error {
		config := r.GetConfig()
		if err := checkKey(config, request.Key); err != nil {
			return err
		}
		value := storage.FindAccepted(registry.store.GetAccepted(sourceID, request.Key), request.Base)
		held, err := registry.store.GetEntry(sourceID, request.Key)
		if consensus.CommitsLazily(config, request.Key, version) {
			if reply.WinnerID = registry.winners.findWinner(r.partitionID, request.Key, version); value != nil && value.IsChosen.Load() {
				reply.WinnerID = value.GetHiddenEntry().WriterID
			}
		}
		reply.IsSuperseded = reply.WinnerID != 0 || request.Base.IsBelow(held.Version)
		if isDone = reply.IsSuperseded; err != nil || isDone || registry.needsReservations() {
			return err
		}
		slot := consensus.FindSlot(config.GetBucketID(), request.Key)
		isDone = registry.Promises.Promise(slot, request.Ballot) != consensus.PromiseNeedsSync
		reply.Acceptor.Promised = registry.Promises.GetPromise(slot, config.Version)
		reply.Acceptor.Vote(getAcceptedBallot(value), false)
		return nil
	})
	return isDone, err
}
