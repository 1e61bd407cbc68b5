// Package continuity proves that a node's memory has not been rolled back, as it is when a machine resumes from a
// snapshot (R18). A rollback breaks the node's connections, so the node uses a new peer connection only after a proof.
//
// A node sends numbered heartbeats to a few partners, which remember the highest number of each session. A heartbeat
// that continues its session is a proof. A node that has no session left must take a new incarnation.
package continuity

import (
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Heartbeat
//msgp:ignore State Session PartnerSession

// SessionTimeout is how long a partner keeps a session without heartbeats. It knows nothing of what the node did
// meanwhile, so this bounds the rollbacks that it can miss. A node that is cut off for longer restarts.
const SessionTimeout = time.Minute

// silentFailureCount is the FailureCount from which a partner counts as silent. After a rollback, two heartbeats
// time out before the transport replaces the broken connection.
const silentFailureCount = 4

// Heartbeat is the request and the reply of wire.MethodHeartbeat.
type Heartbeat struct {
	// SessionID is 0 in a request that opens a session, and in a reply of a partner that does not have the session.
	SessionID uint64
	// Number is one above the last acknowledged number in a request. In a reply it is the highest one before that request.
	// In an opening it is the ID of a session that the sender offers to the receiver, or 0.
	Number uint64
	// OpenerID is the sender of a request that opens a session.
	OpenerID routing.NodeID
}

// State is the memory of one process. Its methods do no I/O.
type State struct {
	// Sessions are this node's, by partner.
	Sessions map[routing.NodeID]Session
	// HasOpenedSession is false until the process has reached a partner. Until then it has nothing to continue.
	HasOpenedSession bool
	// PartnerSessions are those of other nodes, by ID.
	PartnerSessions map[uint64]PartnerSession
}

// Session is a node's side of a session.
type Session struct {
	ID, AcknowledgedNumber uint64
	Address                string
	// IsTrusted is set once a proof has followed the opening. Otherwise the opening may have followed a rollback.
	IsTrusted bool
	// FailureCount is the number of consecutive heartbeats without an answer.
	FailureCount int
	// IsInterrupted is set from a heartbeat without an answer until the next proof. The partner may have missed the
	// history that a rollback has erased.
	IsInterrupted bool
	// IsRefused is set from a refused connection, or an opening by the partner, until the next answer. The partner's process has probably ended.
	IsRefused bool
	// IsAdopted is set if the partner has offered the session.
	IsAdopted bool
}

// PartnerSession is the partner's side of a session.
type PartnerSession struct {
	HighestNumber uint64
	ReceivedAt    time.Time // Of the first request with HighestNumber. A repeated one shows no later state.
}

func (s Session) isWorking() bool { return s.IsTrusted && s.FailureCount == 0 }

// verdict is what one heartbeat shows about the node that evaluates it. A higher one takes precedence.
type verdict uint8

const (
	verdictNone     verdict = iota
	verdictDeferred         // An interrupted session continues, but another partner may yet contradict it.
	verdictContinuous
	verdictRolledBack
)

func (s *State) clone() State {
	cloned := State{map[routing.NodeID]Session{}, s.HasOpenedSession, map[uint64]PartnerSession{}}
	maps.Copy(cloned.Sessions, s.Sessions)
	maps.Copy(cloned.PartnerSessions, s.PartnerSessions)
	return cloned
}

// receiveRequest returns the reply to a heartbeat of an open session.
func (s *State) receiveRequest(request Heartbeat, now time.Time) (Heartbeat, verdict) {
	session, isOpen := s.PartnerSessions[request.SessionID]
	switch {
	case !isOpen || now.Sub(session.ReceivedAt) > SessionTimeout:
		return Heartbeat{}, verdictNone
	case request.Number > session.HighestNumber+1: // This node has acknowledged a number that it does not remember.
		return Heartbeat{}, verdictRolledBack
	case request.Number > session.HighestNumber:
		s.PartnerSessions[request.SessionID] = PartnerSession{request.Number, now}
	}
	return Heartbeat{SessionID: request.SessionID, Number: session.HighestNumber}, verdictNone
}

// receiveReply applies the result of request. reply is nil if partnerID has not answered.
func (s *State) receiveReply(partnerID routing.NodeID, request Heartbeat, reply *Heartbeat) verdict {
	session := s.Sessions[partnerID]
	switch {
	case session.ID != request.SessionID:
		return verdictNone
	case reply == nil:
		session.FailureCount, session.IsInterrupted = session.FailureCount+1, true
		s.Sessions[partnerID] = session
		return verdictNone
	case reply.SessionID == 0,
		session.IsAdopted && session.AcknowledgedNumber == 0 && reply.Number > 1: // An earlier process may have had a duplicate of the offer.
		delete(s.Sessions, partnerID)
		return verdictNone
	case reply.Number > session.AcknowledgedNumber+1: // This node has sent a number that it does not remember.
		return verdictRolledBack
	}
	session.AcknowledgedNumber, session.FailureCount, session.IsRefused = max(session.AcknowledgedNumber, request.Number), 0, false
	switch s.Sessions[partnerID] = session; {
	case !session.IsTrusted:
		return verdictNone
	case session.IsInterrupted && s.hasAwaitedPartner():
		return verdictDeferred
	}
	return verdictContinuous
}

// receiveLateReply is receiveReply for a reply that may have taken long. It advances the session, but the partner stays silent.
func (s *State) receiveLateReply(partnerID routing.NodeID, request Heartbeat, reply *Heartbeat) verdict {
	failureCount := s.Sessions[partnerID].FailureCount
	result := s.receiveReply(partnerID, request, reply)
	s.updateSession(partnerID, request.SessionID, func(session *Session) { session.FailureCount = failureCount })
	return result
}

// updateSession does nothing if the session sessionID has ended.
func (s *State) updateSession(partnerID routing.NodeID, sessionID uint64, update func(*Session)) {
	if session := s.Sessions[partnerID]; session.ID == sessionID {
		update(&session)
		s.Sessions[partnerID] = session
	}
}

// hasAwaitedPartner reports whether the partner of a trusted session is neither silent nor has answered after an interruption.
func (s *State) hasAwaitedPartner() bool {
	for _, session := range s.Sessions {
		hasAnswered := session.IsInterrupted && session.FailureCount == 0
		if session.IsTrusted && !hasAnswered && session.FailureCount < silentFailureCount {
			return true
		}
	}
	return false
}

// areAllPartnersSilent reports whether the node needs a proof, and no partner of a trusted session can give or contradict one.
func (s *State) areAllPartnersSilent() bool {
	for _, session := range s.Sessions {
		if session.IsTrusted && session.FailureCount < silentFailureCount {
			return false
		}
	}
	return s.HasOpenedSession
}

// haveAllPartnersRefused reports whether IsRefused holds for every trusted session.
func (s *State) haveAllPartnersRefused() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(s.Sessions)), func(session Session) bool { return session.IsTrusted && !session.IsRefused })
}

// openSession applies the reply to an opening. isInitial means that HasOpenedSession was false when the opening was sent.
func (s *State) openSession(partner routing.Destination, sessionID uint64, isInitial bool) {
	s.Sessions[partner.NodeID] = Session{ID: sessionID, Address: partner.Address, IsTrusted: isInitial}
	s.HasOpenedSession = true
}

// adoptSession follows a proof that began after the offer of sessionID had arrived. The new session keeps the failures of
// the one that it replaces, because an offer does not show that heartbeats reach the partner.
func (s *State) adoptSession(partner routing.Destination, sessionID uint64) {
	replaced := s.Sessions[partner.NodeID]
	s.Sessions[partner.NodeID] = Session{ID: sessionID, Address: partner.Address, IsTrusted: true, IsAdopted: true,
		FailureCount: replaced.FailureCount, IsInterrupted: replaced.IsInterrupted}
}

// trustSessions follows a proof that began when earlier were the sessions.
func (s *State) trustSessions(earlier map[routing.NodeID]Session) {
	for partnerID, session := range s.Sessions {
		if session.ID == earlier[partnerID].ID {
			session.IsTrusted, session.IsInterrupted = true, session.FailureCount > 0
			s.Sessions[partnerID] = session
		}
	}
}

func (s *State) hasTrustedSession() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.Sessions)), func(session Session) bool { return session.IsTrusted })
}

func (s *State) expirePartnerSessions(now time.Time) {
	maps.DeleteFunc(s.PartnerSessions, func(_ uint64, session PartnerSession) bool { return now.Sub(session.ReceivedAt) > SessionTimeout })
}
