package coordinator

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/peer"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	// maxStartedWriteBytes bounds the memory of the writes for which no goroutine waits.
	maxStartedWriteBytes = 8 << 20
	writeOverheadBytes   = 2 << 10
)

type startedToken struct {
	peer.Confirmation
	coordinator *Coordinator
	request     *wire.TokenRequest
	token       wire.Token
	done        func(*wire.Token)
}

// StartToken creates the token of a timestamped write. A nil token means that it must start again with CreateToken.
func (c *Coordinator) StartToken(config *routing.Config, request *wire.TokenRequest, done func(*wire.Token)) (isStarted bool) {
	if !isTimestamped(request) || !c.servesKey(config, request.Key) {
		return false
	}
	started := &startedToken{coordinator: c, request: request, token: c.createDraftToken(), done: done}
	started.Round, started.Handler = peer.VersionRound{Config: config, Key: request.Key, Write: request.Write}, started
	answer, isKnown := c.Replicas.TryAnswerQuery(new(started.Round.GetQuery()))
	if !isKnown || answer.Code != wire.CodeOK {
		return false
	}
	started.Round.Known.Add(config.FindIndex(c.Caller.NodeID), &answer)
	return c.Caller.StartConfirmation(&started.Confirmation)
}

func (t *startedToken) HandleVersions(versions peer.Versions, isComplete bool) {
	if !isComplete {
		t.done(nil)
		return
	}
	raiseTimestamp(&t.token, &versions)
	t.token.MAC = t.coordinator.computeMAC(t.Round.Config.GetBucketID(), t.request.Key, t.request.Digest[:], &t.token)
	t.done(&t.token)
}

// StartWrite performs an unconditional write of a small inline body. done receives the result of Write. releaseBody
// may be called once body is no longer needed.
func (c *Coordinator) StartWrite(config *routing.Config, request *wire.PutRequest, body []byte, deadline time.Time, releaseBody func(), done func(error)) (isStarted bool) {
	if request.Token.WriterID != 0 || !request.Entry.IsInline() || len(body) >= bulkBodySize || !c.servesKey(config, request.Entry.Key) ||
		c.startedWriteBytes.Load() >= maxStartedWriteBytes || c.isDelayed(request) {
		return false
	}
	item, err := c.prepareWrite(config, request, body)
	if err != nil {
		return false
	}
	if _, isReserved := c.writeLimits.reserveWrite(config.PartitionID, len(body), 0); !isReserved {
		return false
	}
	size := int64(writeOverheadBytes + item.Entry.Msgsize() + len(body))
	c.startedWriteBytes.Add(size)
	replication := createReplication(config, item, 0, false, getPeerTimeout(deadline))
	c.Caller.StartVote(replication, releaseBody, func(waitForVotes peer.VoteWaiter) {
		if waitForVotes == nil {
			c.startedWriteBytes.Add(-size)
			done(nil)
			return
		}
		// The entry may be stored by now, so the write must not return to a queue that could refuse it.
		go func() {
			defer c.startedWriteBytes.Add(-size)
			ctx, cancel := context.WithDeadline(c.Context, deadline)
			defer cancel()
			done(c.completeWrite(ctx, config, item, waitForVotes))
		}()
	})
	return true
}
