package replica

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// The acceptor of the R7 instance (key, base) has two parts. Its promise is a storage record, which stays on this
// node. Its accepted value is a hidden entry whose version is the ballot, so the feed carries it, an import keeps the
// higher ballot, and it pins its chunks like any other entry.

// FormatInstanceKey returns the hidden key of the value accepted for (key, base).
func FormatInstanceKey(key string, base object.Version) string {
	encoded, _ := binary.Append([]byte(object.InstancePrefix), binary.BigEndian, base) // Version has a fixed size.
	return string(encoded) + key
}

// ParseInstanceKey is the inverse of FormatInstanceKey.
func ParseInstanceKey(instanceKey string) (key string, base object.Version, isInstance bool) {
	rest, hasPrefix := strings.CutPrefix(instanceKey, object.InstancePrefix)
	if !hasPrefix {
		return "", base, false
	}
	var decoded object.Version
	if _, err := binary.Decode([]byte(rest), binary.BigEndian, &decoded); err != nil {
		return "", base, false
	}
	return rest[object.EncodedVersionLength:], decoded, true
}

func (r *Replica) getPromiseKey(instanceKey string) string {
	return promisePrefix + r.partitionID.String() + instanceKey
}

func (r *Replica) loadInstance(instanceKey string) error {
	key, base, isInstance := ParseInstanceKey(instanceKey)
	if !isInstance {
		return fmt.Errorf("malformed instance key %q", instanceKey)
	}
	if r != nil { // Untraced damage can remove the bucket's own record.
		r.setInstances(key, append(r.instances[key], base))
	}
	return nil
}

func (r *Replica) setInstances(key string, bases []object.Version) {
	if len(bases) == 0 {
		delete(r.instances, key)
		return
	}
	if r.instances == nil {
		r.instances = map[string][]object.Version{}
	}
	r.instances[key] = bases
}

// updateInstances is setInstances as a part of transaction.
func (r *Replica) updateInstances(transaction *storage.Transaction, key string, bases []object.Version) {
	previous := r.instances[key]
	transaction.OnRollback(func() { r.setInstances(key, previous) })
	r.setInstances(key, bases)
}

// openInstance creates the instance if necessary. It returns false if the source holds a version above base.
func (r *Replica) openInstance(transaction *storage.Transaction, sourceID routing.SourceID, key string, base object.Version) (bool, error) {
	if held, err := transaction.GetEntry(sourceID, key); err != nil || base.IsBelow(held.Version) {
		return false, err
	}
	if !slices.Contains(r.instances[key], base) {
		r.updateInstances(transaction, key, append(r.instances[key], base))
		transaction.PutRecord(r.getPromiseKey(FormatInstanceKey(key, base)), wire.Encode(paxos.Ballot{}))
	}
	return true, nil
}

// dropInstances removes the instances that the newly stored entry supersedes.
func (r *Replica) dropInstances(transaction *storage.Transaction, sourceID routing.SourceID, entry *object.Entry) error {
	var open []object.Version
	for _, base := range r.instances[entry.Key] {
		if !base.IsBelow(entry.Version) {
			open = append(open, base)
			continue
		}
		instanceKey := FormatInstanceKey(entry.Key, base)
		if entry.Version == base.GetSuccessor() && entry.WriterID != 0 {
			r.recordWinner(transaction, instanceKey, entry.WriterID)
		} else {
			r.closeInstance(transaction, sourceID, instanceKey)
		}
		transaction.DeleteRecord(r.getPromiseKey(instanceKey))
		if err := transaction.RemoveEntry(sourceID, instanceKey); err != nil {
			return err
		}
	}
	if len(open) < len(r.instances[entry.Key]) {
		r.updateInstances(transaction, entry.Key, open)
	}
	return nil
}

// VoteOnInstance runs one phase of R7. It returns the inline body of the reply's value, or *storage.MissingChunksError
// if it cannot accept the value yet.
func (r *Replica) VoteOnInstance(request *wire.InstancePaxosRequest, body []byte) (*wire.InstancePaxosReply, []byte, error) {
	reply, instanceKey := new(wire.InstancePaxosReply), FormatInstanceKey(request.Key, request.Base)
	if request.ShouldReleaseSpace {
		r.cancelReservation(request)
		return reply, nil, nil
	}
	if request.IsClosed {
		return r.voteOnClosedInstance(request), nil, nil
	}
	var acceptError error
	err := r.updateFenced(request.ConfigVersion, len(body), func(transaction *storage.Transaction, sourceID routing.SourceID) error {
		if err := r.checkVoteSpace(transaction, sourceID, request, len(body)); err != nil {
			return err
		}
		isOpen, err := r.openInstance(transaction, sourceID, request.Key, request.Base)
		if reply.IsSuperseded = !isOpen; err != nil || !isOpen {
			return err
		}
		promise, err := transaction.GetRecord(r.getPromiseKey(instanceKey))
		if err == nil && promise != nil {
			_, err = reply.Acceptor.Promised.UnmarshalMsg(promise)
		}
		if err != nil || !reply.Acceptor.Vote(request.Ballot, request.Value != nil) {
			return err
		}
		transaction.PutRecord(r.getPromiseKey(instanceKey), wire.Encode(request.Ballot))
		if request.Value != nil {
			accepted := *request.Value
			accepted.Key, accepted.Version = instanceKey, object.Version{
				Timestamp: request.Ballot.ConfigVersion, OperationID: request.Ballot.Round, CASCount: request.Ballot.Nonce}
			acceptError = r.applyItem(transaction, sourceID, Item{Entry: &accepted, Body: body})
			transaction.OnCommit(r.markChanged)
		}
		return nil
	})
	if err == nil {
		err = acceptError
	}
	if err != nil || request.Value != nil || reply.Acceptor.Promised != request.Ballot {
		return reply, nil, err
	}
	body, err = r.readAcceptedValue(request, reply)
	return reply, body, err
}

// readAcceptedValue completes a promise. It runs after the promise is durable, so a value that it finds is either the
// one accepted before, or one with a higher ballot, which Paxos permits the proposer to adopt.
func (r *Replica) readAcceptedValue(request *wire.InstancePaxosRequest, reply *wire.InstancePaxosReply) ([]byte, error) {
	accepted, body, err := r.ReadEntry(request.ConfigVersion, FormatInstanceKey(request.Key, request.Base), object.Range{})
	switch {
	case err != nil:
		return nil, err
	case accepted.IsDamaged:
		return nil, ErrHeldDamaged
	case accepted.Version.IsZero():
		// The instance may have been dropped since the promise.
		held, err := r.GetEntry(request.ConfigVersion, request.Key)
		reply.IsSuperseded = request.Base.IsBelow(held.Version)
		return nil, err
	}
	reply.Acceptor.Accepted = getAcceptedBallot(&accepted.Entry)
	reply.Value = &accepted.Entry
	reply.Value.Key, reply.Value.Version = request.Key, request.Base.GetSuccessor()
	return body, nil
}

func getAcceptedBallot(accepted *object.Entry) paxos.Ballot {
	return paxos.Ballot{ConfigVersion: accepted.Version.Timestamp, Round: accepted.Version.OperationID, Nonce: accepted.Version.CASCount}
}
