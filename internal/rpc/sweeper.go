package rpc

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
)

const (
	// sweepInterval paces heartbeats, the revocation check and the timeouts of a Server's connections.
	sweepInterval = 500 * time.Millisecond
	// scarceStallTimeout replaces the stall timeout for a partly received request while others wait for its memory.
	scarceStallTimeout = 2 * time.Second
	// minReclaimInterval bounds the cost of scanning for slow readers.
	minReclaimInterval = 5 * time.Millisecond
)

func (s *Server) runSweeper() {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-ticker.C:
			s.sweepConnections()
		case <-s.memoryPressure:
			s.evictSlowReaders()
			_ = clock.Sleep(s.ctx, minReclaimInterval)
		}
	}
}

func (s *Server) sweepConnections() {
	now, secrets := getTimestamp(), map[string]*string{}
	for _, connection := range s.connections.listMembers() {
		session := connection.session.Load()
		switch {
		case session == nil:
		case s.isRevoked(session, secrets):
			connection.evict(errors.New("access key is revoked"))
		default:
			if err := connection.checkTimeouts(session, now); err != nil {
				connection.evict(err)
			} else {
				connection.sendHeartbeat(session)
			}
		}
	}
}

// isRevoked looks each access key up once per sweep. secrets holds nil for an unknown key.
func (s *Server) isRevoked(session *session, secrets map[string]*string) bool {
	if session.principal.IsPeer {
		return false
	}
	current, isCached := secrets[session.principal.AccessKey]
	if !isCached {
		if secret, isKnown := s.lookupAccessSecret(session.principal.AccessKey); isKnown {
			current = &secret
		}
		secrets[session.principal.AccessKey] = current
	}
	return current == nil || *current != session.accessSecret
}

func (c *serverConnection) checkTimeouts(session *session, now timestamp) error {
	options := &c.server.options
	receiveTimeout := options.StallTimeout
	if c.holdsBudget.Load() && c.server.receiveWaiterCount.Load() > 0 {
		receiveTimeout = min(receiveTimeout, scarceStallTimeout)
	}
	switch usedAt, isIdle := c.getLastUse(); {
	case session.link.socket.blockedSince.isOlderThan(now - options.StallTimeout):
		return errors.New("caller does not read its responses")
	case c.receivingSince.isOlderThan(now - receiveTimeout):
		return errors.New("caller does not complete its request")
	case isIdle && now-usedAt > options.IdleTimeout:
		return errIdle
	}
	return nil
}

// sendHeartbeat tells a caller that awaits input, and has had none for a sweep, that the connection is alive.
func (c *serverConnection) sendHeartbeat(session *session) {
	isInputUnanswered := session.link.socket.receivedAt.load() > c.answeredAt.load()
	if c.hasSent.Load() {
		c.hasSent.Store(false)
	} else if c.queuedBytes.Load() == 0 && (c.callCount.Load() > 0 || c.isSuspended.Load() || isInputUnanswered) {
		c.sendFrame(frame{kind: kindHeartbeat}, false)
	}
}

// evictSlowReaders closes the connections whose output has been blocked longest, until the queued responses fit the
// limit. Clients go before peers.
func (s *Server) evictSlowReaders() {
	type candidate struct {
		connection *serverConnection
		rank       timestamp
	}
	var candidates []candidate
	now := getTimestamp()
	for _, connection := range s.connections.listMembers() {
		session := connection.session.Load()
		if session == nil {
			continue
		}
		rank := session.link.socket.blockedSince.load()
		if session.principal.IsPeer && rank != 0 && now-rank > sweepInterval {
			candidates = append(candidates, candidate{connection, rank + now})
		} else if !session.principal.IsPeer && rank != 0 {
			candidates = append(candidates, candidate{connection, rank})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	excess := s.queuedBytes.Load() - s.getResponseLimit()
	for _, slowest := range candidates {
		if excess <= 0 {
			return
		}
		excess -= slowest.connection.queuedBytes.Load()
		slowest.connection.evict(errors.New("queued responses exceed the server's limit"))
	}
}
