package rpc

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/clock"
)

const (
	// sweepInterval paces heartbeats and the timeouts of a Server's connections.
	sweepInterval      = 500 * time.Millisecond
	revocationInterval = time.Second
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
			s.checkMemoryPressure() // A connection may not have been blocked yet.
		}
	}
}

func (s *Server) sweepConnections() {
	now := getTimestamp()
	for _, connection := range s.connections.listMembers() {
		session := connection.session.Load()
		if session == nil {
			continue
		}
		if err := connection.checkTimeouts(session, now); err != nil {
			connection.evict(err)
		} else {
			connection.sendHeartbeat(session)
		}
	}
}

// runRevocationChecks has its own goroutine, because a lookup may block and heartbeats must go on.
func (s *Server) runRevocationChecks() {
	for clock.Sleep(s.ctx, revocationInterval) == nil {
		byAccessKey := map[string][]*serverConnection{}
		for _, connection := range s.connections.listMembers() {
			if session := connection.session.Load(); session != nil && !session.principal.IsPeer {
				byAccessKey[session.principal.AccessKey] = append(byAccessKey[session.principal.AccessKey], connection)
			}
		}
		for accessKey, connections := range byAccessKey {
			secret, isKnown := s.lookupAccessSecret(accessKey)
			for _, connection := range connections {
				if !isKnown || connection.session.Load().accessSecret != secret {
					connection.evict(errors.New("access key is revoked"))
				}
			}
		}
	}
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

func (s *Server) checkMemoryPressure() {
	if s.queuedBytes.Load() > s.getResponseLimit() {
		signal(s.memoryPressure)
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
