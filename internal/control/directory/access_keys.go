package directory

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A node's copy lacks the revocations that it has missed while it was stopped or cut off, or that a restore has undone.
// So an access key in that copy counts only while it is confirmed: by the feed, once the copy has been refreshed since the
// start, and otherwise by a read of the system bucket or, if that is down, by the copies of other nodes.

const (
	// A confirmation is renewed in the background after keyRenewalAge, so that requests do not wait at maxKeyConfirmationAge.
	keyRenewalAge         = 3 * time.Second
	maxKeyConfirmationAge = 5 * time.Second
	// keySurveyDelay is how long a confirmation waits for the system bucket before it asks keySurveySize other nodes.
	keySurveyDelay = 50 * time.Millisecond
	keySurveySize  = 16
	// keySurveyTimeout is how long it waits for all of them. Afterwards it ends once the answers suffice.
	keySurveyTimeout           = 400 * time.Millisecond
	keyConfirmationConcurrency = 256
)

// keyConfirmations records when the access keys in this node's copy were last known to be current.
type keyConfirmations struct {
	hasRefreshed atomic.Bool
	followedAt   atomic.Pointer[time.Time] // The start of the last poll or refresh that has succeeded.
	byID         sync.Map                  // Of *keyConfirmation.
	attempts     *workqueue.Queue[string]
	// suspensionEpoch is the timestamp of the entry keySuspensionID, which each lookup reads.
	suspensionEpoch atomic.Uint64
	// firstRefreshEpoch is at least the system bucket's epoch at the first refresh of this incarnation, and nil before that.
	firstRefreshEpoch atomic.Pointer[uint64]
}

type keyConfirmation struct {
	mutex       sync.Mutex
	confirmedAt time.Time     // The start of the last attempt that has succeeded.
	failedAt    time.Time     // When a lookup last went without a confirmation.
	attemptDone chan struct{} // Closed and replaced at the end of each attempt.
}

func (k *keyConfirmations) getConfirmation(id string) *keyConfirmation {
	value, isFound := k.byID.Load(id)
	if !isFound {
		value, _ = k.byID.LoadOrStore(id, &keyConfirmation{attemptDone: make(chan struct{})})
	}
	return value.(*keyConfirmation)
}

// isConfirmed also starts an attempt if the confirmation of id is missing or will expire soon.
func (k *keyConfirmations) isConfirmed(id string) bool {
	age := maxKeyConfirmationAge
	if k.hasRefreshed.Load() {
		if age = time.Since(*k.followedAt.Load()); age < keyRenewalAge {
			return true
		}
	}
	confirmation := k.getConfirmation(id)
	confirmation.mutex.Lock()
	defer confirmation.mutex.Unlock()
	if age = min(age, time.Since(confirmation.confirmedAt)); age >= keyRenewalAge {
		k.attempts.Add(id)
	}
	return age < maxKeyConfirmationAge
}

// waitForConfirmation returns false once ctx has ended, or an attempt that began after the call has failed.
func (k *keyConfirmations) waitForConfirmation(ctx context.Context, id string) bool {
	if k.isConfirmed(id) {
		return true
	}
	confirmation := k.getConfirmation(id)
	for attemptCount := 0; ; attemptCount++ {
		confirmation.mutex.Lock()
		attemptDone := confirmation.attemptDone
		confirmation.mutex.Unlock()
		if isConfirmed := k.isConfirmed(id); isConfirmed || attemptCount == 2 {
			return isConfirmed
		}
		select {
		case <-attemptDone:
		case <-ctx.Done():
			return false
		}
	}
}

// GetAccessKey returns the access key called id if this node's copy has it and it is confirmed. It does not block.
func (d *Directory) GetAccessKey(id string) (*AccessKey, bool) {
	if _, isFound := d.AccessKeys.Get(id); !isFound || !d.keys.isConfirmed(id) || d.checkKeyNotSuspended(id) != nil {
		return nil, false
	}
	return d.AccessKeys.Get(id) // The confirmation may have revealed a revocation.
}

// lookupKeyRecord is AccessKeys.Lookup, but returns CodeUnavailable for an unknown key that a stopped node may hold.
func (d *Directory) lookupKeyRecord(ctx context.Context, id string) (*AccessKey, error) {
	key, err := d.AccessKeys.Lookup(ctx, id)
	if key == nil && err == nil && d.AccessKeys.getStored(id) == nil && object.ValidateKey(keyTable+id) == nil {
		if err = d.CheckRestored(ctx, "this access key"); d.AccessKeys.getStored(id) != nil {
			return d.AccessKeys.Lookup(ctx, id)
		}
	}
	return key, err
}

// LookupAccessKey returns the access key called id, or nil if it does not exist. It returns CodeUnavailable if neither
// the system bucket nor another node confirms the key.
func (d *Directory) LookupAccessKey(ctx context.Context, id string) (*AccessKey, error) {
	if key, err := d.lookupKeyRecord(ctx, id); key == nil {
		return nil, err
	}
	isConfirmed := d.keys.waitForConfirmation(ctx, id)
	if err := d.checkKeyNotSuspended(id); err != nil {
		return nil, err
	}
	key, isFound := d.AccessKeys.Get(id)
	if isFound && !isConfirmed {
		return nil, wire.NewError(wire.CodeUnavailable, "node %s reaches no node that can confirm access key %s", d.options.Caller.NodeID, id)
	}
	return key, nil
}

// LookupOperatorKey is LookupHandshakeKey for the commands by which an operator inspects an isolated node. It returns
// CodeUnavailable for an unconfirmed key if a restore may have undone its revocation.
func (d *Directory) LookupOperatorKey(ctx context.Context, id string) (*AccessKey, error) {
	key, err := d.LookupHandshakeKey(ctx, id)
	if key == nil {
		return nil, err
	}
	hasRefreshed := d.HasRefreshed() // That refresh has copied any suspension.
	if err := d.checkKeyNotSuspended(id); err != nil {
		return nil, err
	} else if hasRefreshed {
		key, _ = d.AccessKeys.Get(id)
		return key, nil
	}
	key, isConfirmed := d.GetAccessKey(id)
	if !isConfirmed {
		return nil, wire.NewError(wire.CodeUnavailable, "the disk of node %s may have been restored, and no other node confirms access key %s; "+
			"start another node, or pass the cluster secret with --secret-file", d.options.Caller.NodeID, id)
	}
	return key, nil
}

// LookupHandshakeKey is LookupAccessKey, but relies on this node's copy if no other node answers promptly. It only
// identifies a caller, and grants no right.
func (d *Directory) LookupHandshakeKey(ctx context.Context, id string) (*AccessKey, error) {
	if key, err := d.lookupKeyRecord(ctx, id); key == nil {
		return nil, err
	}
	if !d.keys.isConfirmed(id) {
		ctx, cancel := context.WithTimeout(ctx, keySurveyDelay+keySurveyTimeout+keySurveyDelay)
		defer cancel()
		confirmation := d.keys.getConfirmation(id)
		confirmation.mutex.Lock()
		hasFailed := time.Since(confirmation.failedAt) < keyRenewalAge
		confirmation.mutex.Unlock()
		if !hasFailed && !d.keys.waitForConfirmation(ctx, id) {
			confirmation.mutex.Lock()
			confirmation.failedAt = time.Now()
			confirmation.mutex.Unlock()
		}
	}
	key, _ := d.AccessKeys.Get(id)
	return key, nil
}

// confirmKey is one attempt of keyConfirmations.attempts.
func (d *Directory) confirmKey(ctx context.Context, id string) time.Duration {
	confirmation, startedAt := d.keys.getConfirmation(id), time.Now()
	confirmation.mutex.Lock()
	isRecent := startedAt.Sub(confirmation.confirmedAt) < keyRenewalAge // The lookups during an attempt queue another one.
	confirmation.mutex.Unlock()
	isConfirmed := !isRecent && d.fetchRevocations(ctx, id)
	confirmation.mutex.Lock()
	defer confirmation.mutex.Unlock()
	if isConfirmed {
		confirmation.confirmedAt = startedAt
	}
	close(confirmation.attemptDone)
	confirmation.attemptDone = make(chan struct{})
	return 0
}

// fetchRevocations advances the key called id in this node's copy, and reports whether anyone has answered.
func (d *Directory) fetchRevocations(ctx context.Context, id string) bool {
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithTimeout(ctx, peer.DefaultTimeout)
	defer cancel()
	if d.WaitForQuietStart(ctx); ctx.Err() != nil {
		return false // None of the node's sources votes yet.
	}
	readErrors, surveyResults := make(chan error, 1), make(chan bool, 1)
	group.Go(func() {
		err := d.refreshItem(ctx, keyTable+id)
		if err == nil && d.GetSystemConfig().WasForced() && !d.HasRefreshed() {
			_, err = d.readItem(ctx, restorationTable+keySuspensionID)
		}
		readErrors <- err
	})
	select {
	case err := <-readErrors:
		return err == nil || d.surveyRevocation(ctx, id)
	case <-time.After(keySurveyDelay):
	}
	group.Go(func() { surveyResults <- d.surveyRevocation(ctx, id) })
	select {
	case err := <-readErrors:
		return err == nil || <-surveyResults
	case isAnswered := <-surveyResults:
		return isAnswered || <-readErrors == nil
	}
}

// surveyRevocation stores the revocation of id if one of a sample of the nodes has it. It reports whether their answers
// suffice: one from a copy that cannot be a restored one, or one from any filled copy if this node's own cannot be, or the
// filled copies of two nodes that share a bucket, of which the fault model allows only one to be restored. Two that both
// show signs of a restore do not suffice.
func (d *Directory) surveyRevocation(ctx context.Context, id string) (isAnswered bool) {
	nodes := slices.DeleteFunc(d.listNodes(), func(node routing.Destination) bool {
		return node.NodeID == "" || node.NodeID == d.options.Caller.NodeID
	})
	d.shuffleConnectedFirst(nodes)
	nodes = nodes[:min(len(nodes), keySurveySize)]
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		nodeID routing.NodeID
		err    error
	}
	results, deadline := make(chan result, len(nodes)), time.Now().Add(keySurveyTimeout)
	codes := map[routing.NodeID]wire.Code{d.options.Caller.NodeID: wire.GetCode(d.checkCopy())}
	ownConfigs := []*routing.Config{d.GetSystemConfig()} // Most answers are from peers, so these usually suffice.
	for _, local := range d.options.Replicas.ListReplicas() {
		ownConfigs = append(ownConfigs, d.GetConfig(local.GetConfig().PartitionID))
	}
	for _, node := range nodes {
		group.Go(func() { results <- result{node.NodeID, d.fetchRevocation(ctx, node, id)} })
	}
	var hasUnprovenAnswer bool
	for range nodes {
		answer := <-results
		hasUnprovenAnswer = hasUnprovenAnswer || isUnprovenCopy(wire.GetCode(answer.err))
		codes[answer.nodeID] = wire.GetCode(answer.err)
		if !isAnswered && (answer.err == nil || isUnprovenCopy(codes[answer.nodeID]) && (d.HasRefreshed() || hasSharedPartition(codes, ownConfigs))) {
			isAnswered = true
			time.AfterFunc(time.Until(deadline), cancel)
		}
	}
	return isAnswered || hasUnprovenAnswer && hasSharedPartition(codes, d.ListPartitions())
}

// isUnprovenCopy reports whether code, a result of checkCopy, is that of a filled copy which may have lost a revocation.
func isUnprovenCopy(code wire.Code) bool {
	return code == wire.CodePreconditionFailed || code == wire.CodeConflict
}

// hasSharedPartition reports whether two members of one of configs have unproven copies, at least one of them without signs
// of a restore. codes holds the results of checkCopy.
func hasSharedPartition(codes map[routing.NodeID]wire.Code, configs []*routing.Config) bool {
	isShared := func(config *routing.Config) bool {
		if !isLive(config) {
			return false
		}
		unproven := config.GetOldSet() & config.SelectSources(func(source *routing.Source) bool { return isUnprovenCopy(codes[source.NodeID]) })
		rebooted := config.SelectSources(func(source *routing.Source) bool { return codes[source.NodeID] == wire.CodePreconditionFailed })
		return unproven.Count() >= 2 && unproven&rebooted != 0
	}
	return slices.ContainsFunc(configs, isShared)
}
