package rpc

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// sweepInterval paces heartbeats and the timeouts of a Server's connections.
	sweepInterval      = 500 * time.Millisecond
	revocationInterval = time.Second
	sweepSliceSize     = 256
	sweepSliceInterval = 2 * time.Millisecond
	// clientHeartbeatDelay spares a client whose answer is merely late the two packets of a heartbeat.
	clientHeartbeatDelay = 900 * time.Millisecond
	// minReclaimInterval bounds the cost of scanning for slow readers.
	minReclaimInterval = 5 * time.Millisecond
	// maxResponseExcess is how far the queued responses may exceed their limit while evictSlowReaders waits for a processor.
	maxResponseExcess = 16 << 20
)

var errResponseLimit = errors.New("queued responses exceed the server's limit")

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
	s.isSampling.Store(s.connections.getCount() >= minSampledConnections)
	now := getTimestamp()
	s.visitSessions(func(connection *serverConnection, session *session) {
		if err := connection.checkTimeouts(session, now); err != nil {
			connection.evictCaller(err)
		} else {
			connection.sendHeartbeat(session)
		}
	})
}

// visitSessions calls visit for each established connection. It sleeps between slices of them, because visiting 10,000
// at once would block a one-core server for milliseconds.
func (s *Server) visitSessions(visit func(*serverConnection, *session)) {
	for index, connection := range s.connections.listMembers() {
		if index%sweepSliceSize == sweepSliceSize-1 && clock.Sleep(s.ctx, sweepSliceInterval) != nil {
			return
		}
		if session := connection.session.Load(); session != nil {
			visit(connection, session)
		}
	}
}

// clientCredential is an access key with the secret that a client has proved, or from which its temporary credentials derive.
type clientCredential struct{ accessKey, secret string }

func (s *session) getCredential() clientCredential {
	return clientCredential{cmp.Or(s.principal.Grant.GetParentKey(), s.principal.AccessKey), s.accessSecret}
}

// runRevocationChecks has its own goroutine, because a lookup may block and heartbeats must go on.
func (s *Server) runRevocationChecks() {
	for clock.Sleep(s.ctx, revocationInterval) == nil {
		isRevoked := map[clientCredential]bool{}
		for key := range s.usedCredentials.Range {
			used, _ := key.(clientCredential)
			if secret, isKnown, err := s.lookupAccessSecret(used.accessKey); err == nil && (!isKnown || secret != used.secret) {
				isRevoked[used] = true
				s.usedCredentials.Delete(key)
			}
		}
		if len(isRevoked) == 0 {
			continue
		}
		s.visitSessions(func(connection *serverConnection, session *session) {
			if !session.principal.IsPeer && isRevoked[session.getCredential()] {
				connection.evictCaller(errors.New("access key is revoked"))
			}
		})
	}
}

func (c *serverConnection) checkTimeouts(session *session, now timestamp) error {
	options := &c.server.options
	switch usedAt, isIdle := c.getLastUse(); {
	case session.link.socket.blockedSince.isOlderThan(now - options.StallTimeout):
		return errors.New("caller does not read its responses")
	case c.receivingSince.isOlderThan(now-options.StallTimeout) || c.isWastingBudget(session, now):
		return errors.New("caller does not complete its request")
	case isIdle && now-usedAt > options.IdleTimeout:
		return errIdle
	case session.hasExpired():
		return errors.New("temporary credentials have expired")
	}
	return nil
}

// sendHeartbeat tells a caller that awaits input, and has had none for a sweep, that the connection is alive. One
// heartbeat covers a whole pause, because an overloaded server pauses thousands of connections.
func (c *serverConnection) sendHeartbeat(session *session) {
	receivedAt := session.link.socket.receivedAt.load()
	isAwaited := c.callCount.Load() > 0 || c.isSuspended.Load() || c.hasUnansweredInput(receivedAt)
	if c.hasSent.Load() && c.hasSent.Swap(false) || !isAwaited || c.queuedBytes.Load() > 0 {
		c.awaitedSince = 0
		return
	}
	c.awaitedSince = cmp.Or(c.awaitedSince, receivedAt)
	now, pausedUntil := getTimestamp(), c.pausedUntil.load()
	if (session.principal.IsPeer || now-c.awaitedSince > clientHeartbeatDelay) && (now >= pausedUntil || pausedUntil > c.announcedPauseEnd) {
		c.announcedPauseEnd = pausedUntil
		c.sendFrame(frame{kind: kindHeartbeat, deadline: pausedUntil}, false)
	}
}

// hasUnansweredInput reports whether a request may have arrived, or be on its way, since the last frame was queued. On a two-way
// connection it may be behind the responses to this node's calls, but the last of those needs no heartbeat.
func (c *serverConnection) hasUnansweredInput(receivedAt timestamp) bool {
	if caller := c.caller.Load(); caller != nil && c.receivingSince.load() == 0 && !caller.hasCalls() {
		receivedAt = c.requestedAt.load()
	}
	return receivedAt > c.answeredAt.load()
}

func (s *Server) checkMemoryPressure() {
	if s.queuedBytes.Load() > s.getResponseLimit() {
		notifyWaiter(s.memoryPressure)
	}
}

// evictAboveHardLimit closes a client whose output is blocked or above its backlog, if a burst of responses has outrun the sweeper.
func (c *serverConnection) evictAboveHardLimit() {
	if queuedBytes := c.server.queuedBytes.Load(); queuedBytes <= maxResponseExcess || queuedBytes-maxResponseExcess <= c.server.getResponseLimit() {
		return
	}
	if session := c.session.Load(); !session.principal.IsPeer && c.ctx.Err() == nil &&
		(session.link.socket.blockedSince.load() != 0 || c.queuedBytes.Load() > maxResponseBacklog) {
		c.evictCaller(errResponseLimit)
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
		slowest.connection.evictCaller(errResponseLimit)
	}
}
