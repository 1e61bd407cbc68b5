package replica

import (
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A version above its base closes an R7 instance. The acceptor then continues in memory, with a writer's ID as its value,
// so that a proposer can still learn whether it has won. An acceptor that has lost this state refuses for good, which
// Paxos permits. The feed does not carry the state, so it is valid under one config version only. A source that stores the chosen
// entry itself keeps only its writer's ID; see winnerTable.

const (
	// closedGenerationBytes bounds each of the two generations of a closedInstanceTable.
	closedGenerationBytes    = 4 << 20
	closedRangeOverheadBytes = 256
)

type closedRangeKey struct {
	partitionID   routing.PartitionID
	configVersion uint64
	key           string
}

type closedInstance struct {
	paxos.Acceptor
	base     object.Version
	writerID uint64 // Of the accepted value.
}

// closedRange is the instances that one entry has closed: those in instances, and all with a base from replaced up to,
// but excluding, stored. One that is not in instances has the promise promised, and no accepted value.
type closedRange struct {
	replaced, stored object.Version
	promised         paxos.Ballot
	instances        []closedInstance
}

// findInstance returns nil if c lacks the instance of base.
func (c *closedRange) findInstance(base object.Version) *closedInstance {
	index := slices.IndexFunc(c.instances, func(instance closedInstance) bool { return instance.base == base })
	if index < 0 {
		if base.IsBelow(c.replaced) || !base.IsBelow(c.stored) {
			return nil
		}
		index, c.instances = len(c.instances), append(c.instances, closedInstance{base: base})
	}
	c.instances[index].Vote(c.promised, false)
	return &c.instances[index]
}

// closedInstanceTable holds the instances that a node has closed most recently.
type closedInstanceTable struct {
	mutex             sync.Mutex
	current, previous map[closedRangeKey][]*closedRange
	currentBytes      int
}

func (t *closedInstanceTable) addRange(key closedRangeKey, closed *closedRange) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.current == nil || t.currentBytes >= closedGenerationBytes {
		t.previous, t.current, t.currentBytes = t.current, map[closedRangeKey][]*closedRange{}, 0
	}
	t.current[key] = append(t.current[key], closed)
	t.currentBytes += closedRangeOverheadBytes + len(key.key)
}

// findInstance returns nil if the table lacks the instance. The caller holds the mutex.
func (t *closedInstanceTable) findInstance(key closedRangeKey, base object.Version) *closedInstance {
	for _, ranges := range [...][]*closedRange{t.previous[key], t.current[key]} {
		for _, closed := range ranges {
			if instance := closed.findInstance(base); instance != nil {
				return instance
			}
		}
	}
	return nil
}

// closeInstances keeps the state of the instances that stored has closed by replacing the version replaced. values were
// the accepted values of its key.
func (r *Replica) closeInstances(transaction *storage.Transaction, replaced object.Version, stored *object.Entry, values []*storage.Accepted) {
	config := r.pending.Config
	if len(values) == 0 && !r.registry.IsVoter(config) { // A backfill would only evict what proposers need.
		return
	}
	if stored.WriterID != 0 {
		r.registry.winners.addWinner(r.partitionID, stored.Key, stored.Version, stored.WriterID)
		base := replaced.GetInstanceBase(uint64(config.GetBucketID()), config.Epoch)
		if base.GetSuccessor() == stored.Version && (len(values) == 0 || !values[0].Base.IsBelow(base)) {
			return
		}
	}
	closed, key := &closedRange{replaced: replaced, stored: stored.Version}, closedRangeKey{r.partitionID, config.Version, stored.Key}
	for _, value := range values {
		if ballot := getAcceptedBallot(value); value.Base.IsBelow(stored.Version) {
			closed.instances = append(closed.instances, closedInstance{paxos.Acceptor{Promised: ballot, Accepted: ballot}, value.Base, value.GetHiddenEntry().WriterID})
		}
	}
	transaction.OnCommit(func() { // Until stored is visible, a version query can still promise in these instances.
		closed.promised = r.registry.Promises.GetPromise(consensus.FindSlot(config.GetBucketID(), key.key), config.Version)
		r.registry.closed.addRange(key, closed)
	})
}

func (r *Replica) voteOnClosedInstance(request *wire.InstancePaxosRequest) *wire.InstancePaxosReply {
	if winnerID := r.registry.winners.findWinner(r.partitionID, request.Key, request.Base.GetSuccessor()); winnerID != 0 {
		return &wire.InstancePaxosReply{IsSuperseded: true, WinnerID: winnerID}
	}
	table := &r.registry.closed
	table.mutex.Lock()
	defer table.mutex.Unlock()
	instance := table.findInstance(closedRangeKey{r.partitionID, request.ConfigVersion, request.Key}, request.Base)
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
