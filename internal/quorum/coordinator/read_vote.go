package coordinator

import (
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file holds a source's part of a parallel read. In each function, config is the installed one.

// servesRead reports whether a read of key may use this node's own copy.
func (c *Coordinator) servesRead(config *routing.Config, key string) bool {
	return c.servesKey(config, key) && checkReadRole(config, key) == nil
}

func (c *Coordinator) createVote(version object.Version) *wire.ReadVote {
	return &wire.ReadVote{NodeID: c.Caller.NodeID, Incarnation: c.Replicas.GetIncarnation(), Version: version}
}

// readOwnCopy returns isRead if local holds the key undamaged and without an accepted value, so that a quorum with the same
// version completes R4. Unless mayBlock, it reads only an entry that is in memory, into the result of getBuffer.
func (c *Coordinator) readOwnCopy(getBuffer func(size int) []byte, local *replica.Replica, config *routing.Config, request *wire.GetRequest,
	mayBlock bool,
) (stored storage.Stored, body []byte, isRead bool) {
	if !c.servesRead(config, request.Key) || local.FindAccepted(request.Key) != nil { // It is read before the entry (W5).
		return stored, nil, false
	}
	if !mayBlock {
		stored, body, isRead = local.TryReadEntryInto(getBuffer, config.Version, request.Key, request.Range)
	} else {
		var err error
		stored, body, err = local.ReadEntry(config.Version, request.Key, request.Range)
		isRead = err == nil
	}
	return stored, body, isRead && !stored.IsDamaged && !local.IsFenced(config.Version) && !mayNeedImport(config, stored.Version)
}

// ReadWithVote returns this node's own entry and body, which no peer has confirmed, or a nil vote.
func (c *Coordinator) ReadWithVote(getBuffer func(size int) []byte, local *replica.Replica, config *routing.Config, request *wire.GetRequest,
	mayBlock bool,
) (object.Entry, []byte, *wire.ReadVote) {
	stored, body, isRead := c.readOwnCopy(getBuffer, local, config, request, mayBlock)
	if !isRead {
		return object.Entry{}, nil, nil
	}
	return stored.Entry, body, c.createVote(stored.Version)
}

// GetReadVote returns this node's vote on key, or nil. Unless mayBlock, isKnown is false for a row that is not in memory.
func (c *Coordinator) GetReadVote(config *routing.Config, key string, mayBlock bool) (vote *wire.ReadVote, isKnown bool) {
	if !c.servesRead(config, key) {
		return nil, true
	}
	query := &wire.VersionQuery{Fence: wire.NewFence(config), Key: key}
	var answer wire.VersionAnswer
	if mayBlock {
		answer, isKnown = c.Replicas.AnswerQuery(query), true
	} else {
		answer, isKnown = c.Replicas.TryAnswerQuery(query)
	}
	if !isKnown || answer.Code != wire.CodeOK || answer.IsDamaged || answer.Accepted != nil {
		return nil, isKnown
	}
	return c.createVote(answer.Version), true
}
