package continuity

import (
	"context"
	"maps"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// abandonedSession is a trusted session that this node has given up, and that its partner may still have.
type abandonedSession struct {
	partnerID routing.NodeID
	Session
}

// openSessions replaces the partners that are missing. It does not block.
func (m *Monitor) openSessions(options Options) {
	m.updateCandidates(options)
	m.mutex.Lock()
	earlier := maps.Clone(m.state.Sessions)
	openings, isInitial := m.partners.selectOpenings(&m.state), !m.state.HasOpenedSession
	for partnerID, session := range earlier {
		m.recordIfAbandoned(partnerID, session)
	}
	abandoned := m.abandonedSessions
	m.abandonedSessions = nil
	m.mutex.Unlock()
	for _, session := range abandoned {
		invalidateSession(options, session)
	}
	for _, candidate := range openings {
		m.sendOpening(options, candidate, isInitial)
	}
}

// updateCandidates reads m.partners without the mutex, because only its goroutine changes the ranking.
func (m *Monitor) updateCandidates(options Options) {
	if m.partners.needsRanking(time.Now()) {
		candidates := rankCandidates(options.NodeID, options.ListNodes())
		m.mutex.Lock()
		m.partners.setCandidates(candidates, time.Now())
		m.mutex.Unlock()
	}
	if m.partners.needsPeers(time.Now()) {
		peers := options.ListPeers()
		m.mutex.Lock()
		m.partners.setPeers(peers, time.Now())
		m.mutex.Unlock()
	}
}

// sendOpening asks candidate for a session, and offers it one in return.
func (m *Monitor) sendOpening(options Options, candidate routing.Destination, isInitial bool) {
	request := Heartbeat{OpenerID: options.NodeID, Number: routing.DrawID[uint64]()}
	m.mutex.Lock()
	m.state.PartnerSessions[request.Number] = PartnerSession{ReceivedAt: time.Now()}
	m.mutex.Unlock()
	sendHeartbeat(options, candidate.NodeID, candidate.Address, request, heartbeatTimeout, func(reply *Heartbeat, err error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if delete(m.partners.isOpening, candidate.NodeID); err != nil {
			m.partners.hasFailed[candidate.NodeID] = true
			return
		} else if _, hasAdopted := m.state.Sessions[candidate.NodeID]; hasAdopted {
			return
		}
		if !m.state.HasOpenedSession {
			m.firstSessionAt, m.renewedAt = time.Now(), time.Now()
		}
		m.state.openSession(candidate, reply.SessionID, isInitial)
		m.wake()
	})
}

// serveOpening needs a proof, so that a node which is about to restart does not become the only partner of another.
// A node that is still opening its first sessions needs none: two such nodes would both depend on their first partner.
//
// That proof also makes the session offeredID trusted. A node that has restarted is thus a partner again before the next one stops.
func (m *Monitor) serveOpening(ctx context.Context, openerID routing.NodeID, offeredID uint64) (wire.Reply, error) {
	m.mutex.Lock()
	needsProof := m.state.HasOpenedSession && time.Since(m.firstSessionAt) > heartbeatTimeout
	if session, isPartner := m.state.Sessions[openerID]; isPartner { // It may have restarted, and the other partners may follow.
		m.needsFullRound = true
		// After a restart on another address, its previous address may be silent instead of refusing connections.
		m.state.updateSession(openerID, session.ID, func(session *Session) { session.IsRefused = true })
	}
	if m.needsFullRound || !m.state.HasOpenedSession {
		m.wake()
	}
	m.mutex.Unlock()
	if needsProof {
		if err := m.Prove(ctx); err != nil {
			return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "%v", err)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isDuplicate := m.adoptedAt[offeredID]; needsProof && offeredID != 0 && !isDuplicate {
		m.adoptOffer(openerID, offeredID)
	}
	sessionID := routing.DrawID[uint64]()
	m.state.PartnerSessions[sessionID] = PartnerSession{ReceivedAt: time.Now()}
	return wire.Reply{Message: &Heartbeat{SessionID: sessionID}}, nil
}

// adoptOffer ignores the offer of a node that would not be selected as a partner. It requires the mutex.
func (m *Monitor) adoptOffer(openerID routing.NodeID, offeredID uint64) {
	for _, partner := range m.partners.selectPartners(&m.state, openerID) {
		if replaced := m.state.Sessions[openerID]; partner.NodeID == openerID && replaced.ID != offeredID {
			m.state.adoptSession(partner, offeredID)
			m.recordIfAbandoned(openerID, replaced)
			maps.DeleteFunc(m.adoptedAt, func(_ uint64, adoptedAt time.Time) bool { return time.Since(adoptedAt) > SessionTimeout })
			m.adoptedAt[offeredID] = time.Now()
			m.needsFullRound = true
			m.wake()
		}
	}
}

// recordIfAbandoned requires the mutex.
func (m *Monitor) recordIfAbandoned(partnerID routing.NodeID, earlier Session) {
	if earlier.IsTrusted && m.state.Sessions[partnerID].ID != earlier.ID {
		m.abandonedSessions = append(m.abandonedSessions, abandonedSession{partnerID, earlier})
	}
}

// invalidateSession advances session by two numbers. A snapshot that still holds it could otherwise continue it until SessionTimeout.
func invalidateSession(options Options, session abandonedSession) {
	request := Heartbeat{SessionID: session.ID, Number: session.AcknowledgedNumber + 1}
	sendHeartbeat(options, session.partnerID, session.Address, request, renewalTimeout, func(reply *Heartbeat, err error) {
		if err == nil && reply.SessionID != 0 {
			request.Number++
			sendHeartbeat(options, session.partnerID, session.Address, request, renewalTimeout, func(*Heartbeat, error) {})
		}
	})
}
