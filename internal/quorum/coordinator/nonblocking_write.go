package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/archive"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/uploads"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// StartToken and StartWrite are the common cases of AdmitClient followed by CreateToken or Write, without blocking. config
// is the installed one. If one returns true, it calls done once, which must not block. Otherwise the operation must use the
// blocking method.

const (
	// maxStartedWriteBytes bounds the memory of the writes for which no goroutine waits.
	maxStartedWriteBytes = 8 << 20
	writeOverheadBytes   = 2 << 10
)

type startedToken struct {
	peer.Confirmation
	coordinator *Coordinator
	request     *wire.TokenRequest
	state       *keyState // Nil for a token that announces no write.
	ballot      paxos.Ballot
	entry       object.Entry
	base        tokenBase
	startedAt   time.Time
	done        func(*wire.Token)
}

// StartToken creates the token of an object whose entry is in memory, and that no other write races. After a nil token,
// the operation must start again with CreateToken.
func (c *Coordinator) StartToken(local *replica.Replica, config *routing.Config, request *wire.TokenRequest, done func(*wire.Token)) (isStarted bool) {
	if object.IsHiddenKey(request.Key) || config.PartitionID == routing.SystemBucketID || request.PriorityMillis != 0 || !c.servesKey(config, request.Key) ||
		checkWriteRole(config, request.Key) != nil || c.needsClockSample(config) || c.isNearQuota(config, request) {
		return false
	}
	t := &startedToken{coordinator: c, request: request, done: done}
	t.Round, t.Handler = peer.VersionRound{Config: config, Key: request.Key, IsRead: true}, t
	if request.Write != wire.WriteNothing && !t.acquireKey() {
		return false
	}
	t.entry.Key = request.Key
	t.base = tokenBase{entry: &t.entry, isConfirmed: true, draft: c.createDraftToken(config)}
	if isStarted = t.readLocalCopy(local) && c.Caller.StartConfirmation(&t.Confirmation); !isStarted {
		t.releaseKey()
	}
	return isStarted
}

// acquireKey makes the round a prepare phase, unless the key is busy.
func (t *startedToken) acquireKey() (isAcquired bool) {
	c, config, now := t.coordinator, t.Round.Config, time.Now()
	state := c.keys.lockState(config, t.request.Key, now)
	defer state.unlock()
	if state.nextGroup != nil || state.lastTurn != nil || now.Before(state.busyUntil) {
		return false
	}
	state.busyUntil = now.Add(maxGroupDelay)
	t.state, t.startedAt, t.ballot = state, now, state.prepared.BeginRound(c.Replicas.Promises, config.Version)
	t.Round.IsForToken, t.Round.Prepare = true, &t.ballot
	return true
}

// readLocalCopy reports whether this node has promised any ballot of the round, and has a base that needs no further step.
func (t *startedToken) readLocalCopy(local *replica.Replica) bool {
	c, config := t.coordinator, t.Round.Config
	answer, isKnown := c.Replicas.TryAnswerQuery(new(t.Round.GetQuery()))
	if !isKnown || answer.Code != wire.CodeOK || t.state != nil && !answer.IsPromised || answer.Accepted != nil || answer.IsDamaged || answer.Preceding != 0 ||
		mayNeedImport(config, answer.Version) && dependsOnBase(config, t.request) {
		return false
	}
	if !answer.Version.IsZero() {
		stored, isKnown := local.TryGetEntry(config.Version, t.request.Key)
		if t.entry = stored.Entry; !isKnown || stored.Version != answer.Version || uploads.NeedsReceipt(&t.entry) {
			return false
		}
	}
	if addsVersion(config, t.request) && archive.NeedsPreparation(config, &t.entry) {
		return false
	}
	t.Round.Known.Add(config.FindIndex(c.Caller.NodeID), &answer)
	return t.request.Condition.Kind == wire.Unconditional || CheckCondition(t.request.Condition, &t.entry) == nil
}

// releaseKey lets the round of CreateToken start at once.
func (t *startedToken) releaseKey() {
	if t.state == nil {
		return
	}
	t.state.lock()
	defer t.state.unlock()
	t.state.setBusyUntil(time.Time{})
}

// HandleVersions implements peer.VersionsHandler. A quorum that promises has space for the write.
func (t *startedToken) HandleVersions(versions consensus.Versions, isComplete bool) {
	config, key := t.Round.Config, t.request.Key
	token, err := completeToken(config, t.request, &t.base, 0)
	if err != nil || !isComplete || versions.Preceding != 0 || !versions.IsConfirmed(config, &t.entry, t.Round.Known.Voters) ||
		t.state != nil && !versions.IsPrepared(config, token.Version) {
		t.releaseKey()
		t.done(nil)
		return
	}
	if t.state != nil {
		t.state.lock()
		t.state.recordRound(t.ballot, token.Version, true, t.startedAt)
		t.state.setBusyUntil(time.Now().Add(putDelay))
		t.state.unlock()
	}
	token.MAC = t.coordinator.computeMAC(config.GetBucketID(), key, t.request.Digest[:], &token)
	t.done(&token)
}

// StartWrite offers a small inline value whose ballot is prepared. done receives the result of Write. releaseBody may be
// called once body is no longer needed.
func (c *Coordinator) StartWrite(config *routing.Config, request *wire.PutRequest, body []byte, deadline time.Time, releaseBody func(), done func(error)) (isStarted bool) {
	key, token := request.Entry.Key, &request.Token
	if token.WriterID == 0 || hasPendingChange(token.VersionState) || !request.Entry.IsInline() || len(body) >= bulkBodySize || !consensus.CommitsLazily(config, key, token.Version) ||
		!c.servesKey(config, key) || checkWriteRole(config, key) != nil ||
		c.startedWriteBytes.Load() >= maxStartedWriteBytes || c.writeLimits.isLimited(config.PartitionID) || !c.reachesQuorum(config) {
		return false
	}
	entry, err := request.CreateEntry(body)
	if err != nil || !c.isTokenValid(config.GetBucketID(), token, &request.Entry, body) {
		return false
	}
	now := time.Now()
	state := c.keys.lockState(config, key, now)
	if !state.isPrepared(token.Version, now) {
		state.unlock()
		return false
	}
	p := &proposer{coordinator: c, own: replica.Item{Entry: entry, Body: body}, isRepeated: request.IsRepeated}
	state.unusedTokenCount--
	p.beginProposal(state, now)
	state.unlock()
	size := int64(writeOverheadBytes + entry.Msgsize() + len(body))
	c.startedWriteBytes.Add(size)
	ballot := *p.prepared
	offer, _ := p.createPhaseRequest(config, ballot, &p.own, false, getPeerTimeout(deadline))
	isGranted := func(reply *wire.InstancePaxosReply) bool {
		return !reply.IsSuperseded && reply.Acceptor.Promised == ballot
	}
	peer.StartGather(c.Caller, offer, isGranted, releaseBody, func(collect peer.Collector[wire.InstancePaxosReply]) {
		if collect == nil {
			c.startedWriteBytes.Add(-size)
			p.queueCommit(config, ballot, token.WriterID)
			p.endProposal(token.WriterID)
			done(nil)
			return
		}
		// The value may be accepted by now, so the write must not return to a queue that could refuse it.
		go func() {
			defer c.startedWriteBytes.Add(-size)
			ctx, cancel := context.WithDeadline(c.Context, deadline)
			defer cancel()
			p.collectOffer = collect
			done(p.runWrite(ctx, config))
		}()
	})
	return true
}
