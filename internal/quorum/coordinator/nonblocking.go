package coordinator

import (
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// StartReadInto is the common case of AdmitClient followed by Read, without blocking. config is the installed one. If it
// returns true, it calls the handler once. If it returns false, the operation must use Read.

// servesKey reports whether this node is an active or joining voter of an open partition whose own quorums decide key.
func (c *Coordinator) servesKey(config *routing.Config, key string) bool {
	return config.DecidesKey(key) && c.Replicas.IsVoter(config) && config.FindSource(c.Caller.NodeID).ServesClients() && checkStatus(config) == nil
}

// ReadHandler receives the result of a StartedRead, once, and must not block.
type ReadHandler interface {
	// HandleRead may use the entry and the body only if isConfirmed. Otherwise the read must start again with Read.
	HandleRead(isConfirmed bool)
}

// StartedRead is the state of one read. Its ReadHandler embeds it, so that both are one allocation. It cannot be reused,
// because the query of a hedge may still refer to it.
type StartedRead struct {
	Reply wire.GetReply // Only Entry is set.
	Body  []byte

	confirmation peer.Confirmation
	handler      ReadHandler
}

// StartReadInto reads an entry of local that is in memory. The body may be a part of the result of getBuffer, unless that is nil.
func (c *Coordinator) StartReadInto(read *StartedRead, getBuffer func(size int) []byte, local *replica.Replica, config *routing.Config,
	request *wire.GetRequest, handler ReadHandler,
) (isStarted bool) {
	stored, body, isRead := c.readOwnCopy(getBuffer, local, config, request, false)
	if !isRead {
		return false
	}
	read.Reply.Entry, read.Body, read.handler = stored.Entry, body, handler
	pending := &read.confirmation
	pending.Round, pending.Handler, pending.BodySize = peer.VersionRound{Config: config, Key: request.Key, IsRead: true}, read, stored.Size
	pending.Round.Known.Add(config.FindIndex(c.Caller.NodeID), &wire.VersionAnswer{Version: stored.Version})
	return c.Caller.StartConfirmation(pending)
}

// HandleVersions implements peer.VersionsHandler.
func (r *StartedRead) HandleVersions(versions consensus.Versions, isComplete bool) {
	round := &r.confirmation.Round
	r.handler.HandleRead(isComplete && versions.IsConfirmed(round.Config, &r.Reply.Entry, round.Known.Voters))
}
