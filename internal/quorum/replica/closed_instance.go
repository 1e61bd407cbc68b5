package replica

import (
	"cmp"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A version above its base closes an R7 instance. The acceptor then continues in memory, with a writer's ID as its value,
// so that a proposer can still learn whether it has won. An acceptor that has lost this state refuses for good, which
// Paxos permits. The feed does not carry the state, so it is valid under one config version only. A source that stores the chosen
// entry itself keeps only its writer's ID, which is valid under every config version.

const (
	// closedGenerationBytes bounds each of the two generations of a closedInstanceTable.
	closedGenerationBytes       = 4 << 20
	closedInstanceOverheadBytes = 160
)

type closedInstanceKey struct {
	partitionID   routing.PartitionID
	configVersion uint64 // 0 for the record of a winner.
	instanceKey   string
}

type closedInstance struct {
	paxos.Acceptor
	writerID uint64 // Of the accepted value.
}

// closedInstanceTable holds the instances that a node has closed most recently.
type closedInstanceTable struct {
	mutex             sync.Mutex
	current, previous map[closedInstanceKey]*closedInstance
	currentBytes      int
}

func (t *closedInstanceTable) addInstance(key closedInstanceKey, instance *closedInstance) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || t.currentBytes >= closedGenerationBytes {
		t.previous, t.current, t.currentBytes = t.current, map[closedInstanceKey]*closedInstance{}, 0
	}
	t.current[key] = instance
	t.currentBytes += closedInstanceOverheadBytes + len(key.instanceKey)
}

// findInstance returns nil if the table lacks key. The caller holds the mutex.
func (t *closedInstanceTable) findInstance(key closedInstanceKey) *closedInstance {
	return cmp.Or(t.current[key], t.previous[key])
}

// recordWinner keeps the writer of the entry that an instance has chosen, and that transaction stores.
func (r *Replica) recordWinner(transaction *storage.Transaction, instanceKey string, writerID uint64) {
	key := closedInstanceKey{partitionID: r.partitionID, instanceKey: instanceKey}
	transaction.OnCommit(func() { r.registry.closed.addInstance(key, &closedInstance{writerID: writerID}) })
}

// closeInstance keeps the state of an instance that transaction is about to remove, unless that state is unreadable.
func (r *Replica) closeInstance(transaction *storage.Transaction, sourceID routing.SourceID, instanceKey string) {
	accepted, err := transaction.GetEntry(sourceID, instanceKey)
	if err != nil || accepted.IsDamaged {
		return
	}
	instance := &closedInstance{Acceptor: paxos.Acceptor{Accepted: getAcceptedBallot(&accepted.Entry)}, writerID: accepted.WriterID}
	promise, err := transaction.GetRecord(r.getPromiseKey(instanceKey))
	if err == nil {
		_, err = instance.Promised.UnmarshalMsg(promise)
	}
	if err != nil {
		return
	}
	instance.Vote(instance.Accepted, false) // An import raises the accepted ballot without the promise.
	key := closedInstanceKey{r.partitionID, r.pending.Config.Version, instanceKey}
	transaction.OnCommit(func() { r.registry.closed.addInstance(key, instance) })
}

func (r *Replica) voteOnClosedInstance(request *wire.InstancePaxosRequest) *wire.InstancePaxosReply {
	table, key := &r.registry.closed, closedInstanceKey{r.partitionID, request.ConfigVersion, FormatInstanceKey(request.Key, request.Base)}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if winner := table.findInstance(closedInstanceKey{partitionID: key.partitionID, instanceKey: key.instanceKey}); winner != nil {
		return &wire.InstancePaxosReply{IsSuperseded: true, WinnerID: winner.writerID}
	}
	instance := table.findInstance(key)
	if instance == nil {
		return &wire.InstancePaxosReply{IsSuperseded: true}
	}
	if instance.Vote(request.Ballot, request.Value != nil) && request.Value != nil {
		instance.writerID = request.Value.WriterID
	}
	reply := &wire.InstancePaxosReply{Acceptor: instance.Acceptor}
	if request.Value == nil && instance.Accepted != (paxos.Ballot{}) {
		reply.Value = &object.Entry{WriterID: instance.writerID}
	}
	return reply
}
