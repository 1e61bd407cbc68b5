package continuity

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	heartbeatInterval = time.Second
	// minInterval applies after a start, while the node learns of its candidates.
	minInterval      = 50 * time.Millisecond
	heartbeatTimeout = 2 * time.Second
	// A proof between two periodic rounds waits for one partner before it asks all: for hedgeFactor times the duration of the last
	// proof, and at least minHedgeDelay.
	hedgeFactor   = 3
	minHedgeDelay = 20 * time.Millisecond
	// renewalTimeout is that of the repetition of a heartbeat that has timed out.
	renewalTimeout = SessionTimeout / 2
	// maxFailedProofCount ends the wait for partners that all have Session.IsRefused. Only a round for which a connection still
	// waits counts, so that a firewall that rejects all packets does not exhaust it.
	maxFailedProofCount = 5
	// maxWaiterGap is the time without a waiting connection after which that count starts again. It exceeds a peer's delay before it dials again.
	maxWaiterGap = 5 * time.Second
)

var (
	// ErrBroken means that the node cannot rule out a rollback. It must start again, with a new incarnation.
	ErrBroken = errors.New("no heartbeat partner confirms that this node has not been rolled back")
	// ErrRolledBack means that the node has lost a part of the history of its incarnation.
	ErrRolledBack = errors.New("this node was restored from a snapshot of its memory")
)

// Options connect a Monitor to its node.
type Options struct {
	Transport rpc.Transport // Its connections need no proof.
	NodeID    routing.NodeID
	ListNodes func() []routing.Destination
	// PeerTransport uses a new connection only after Prove. IsPeerConnected reports whether it has a connection in use.
	PeerTransport   rpc.Transport
	IsPeerConnected func(address string) bool
	ListPeers       func() map[routing.NodeID]Peer
	// ResolveAddress returns the current address of a node.
	ResolveAddress func(nodeID routing.NodeID, listedAddress string) string
	// OnFailure receives ErrBroken or ErrRolledBack, once.
	OnFailure func(error)
}

// Monitor exchanges one node's heartbeats.
type Monitor struct {
	wakeups chan struct{}
	failed  chan struct{}
	failure atomic.Pointer[error] // Set before failed is closed.
	// waiterCount is the number of calls of Prove that wait for a proof.
	waiterCount atomic.Int32

	mutex             sync.Mutex
	state             State
	nextProof         chan struct{} // Closed by a proof that has not begun yet. Nil while nobody waits for one.
	partners          partnerSelector
	firstSessionAt    time.Time // When this process opened its first session.
	needsFullRound    bool
	renewedAt         time.Time // When a partner last continued a trusted session.
	abandonedSessions []abandonedSession
	adoptedAt         map[uint64]time.Time // Of recent offers, by session ID.
}

// NewMonitor returns a Monitor that continues state, which is zero in a new process.
func NewMonitor(state State) *Monitor {
	return &Monitor{state: state.clone(), renewedAt: time.Now(), adoptedAt: map[uint64]time.Time{},
		wakeups: make(chan struct{}, 1), failed: make(chan struct{}), partners: partnerSelector{isOpening: map[routing.NodeID]bool{}}}
}

// GetState returns a copy of the monitor's memory.
func (m *Monitor) GetState() State {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state.clone()
}

// Prove returns nil once a heartbeat that was sent after the call has continued a trusted session. Concurrent calls share heartbeats.
func (m *Monitor) Prove(ctx context.Context) error {
	m.mutex.Lock()
	if !m.state.HasOpenedSession {
		m.mutex.Unlock()
		m.wake()
		return nil
	}
	if m.nextProof == nil {
		m.nextProof = make(chan struct{})
	}
	proof := m.nextProof
	m.waiterCount.Add(1)
	defer m.waiterCount.Add(-1)
	m.mutex.Unlock()
	m.wake()
	select {
	case <-proof:
		return nil
	case <-m.failed:
		return *m.failure.Load()
	case <-ctx.Done():
		return fmt.Errorf("no heartbeat partner has answered: %w", ctx.Err())
	}
}

func (m *Monitor) wake() {
	select {
	case m.wakeups <- struct{}{}:
	default:
	}
}

func (m *Monitor) fail(err error) {
	if m.failure.CompareAndSwap(nil, &err) {
		close(m.failed)
	}
}

// Register adds the handler by which this node serves as a partner.
func (m *Monitor) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodHeartbeat, func(ctx context.Context, _ *rpc.Call, request *Heartbeat) (wire.Reply, error) {
		if request.SessionID == 0 {
			return m.serveOpening(ctx, request.OpenerID, request.Number)
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		reply, result := m.state.receiveRequest(*request, time.Now())
		if result == verdictRolledBack {
			m.fail(ErrRolledBack)
		}
		return wire.Reply{Message: &reply}, nil
	})
}

// Run sends heartbeats until ctx ends or the monitor fails.
func (m *Monitor) Run(ctx context.Context, options Options) {
	var waiting []chan struct{}
	hedgeDelay := minHedgeDelay
	var fullRoundAt time.Time // When all partners were last asked.
	var failedAt time.Time
	for failedCount, startedAt := 0, time.Now(); ; {
		interval, roundStart := min(max(time.Since(startedAt)/4, minInterval), heartbeatInterval), time.Now()
		m.openSessions(options)
		m.mutex.Lock()
		if m.nextProof != nil {
			waiting, m.nextProof = append(waiting, m.nextProof), nil
		}
		m.state.expirePartnerSessions(time.Now())
		sessions, needsFullRound, isCutOff := maps.Clone(m.state.Sessions), m.needsFullRound, m.state.areAllPartnersSilent()
		m.needsFullRound = false
		m.mutex.Unlock()
		var result verdict
		if !needsFullRound && roundStart.Sub(fullRoundAt) < interval {
			result = m.askOnePartner(ctx, options, sessions, hedgeDelay)
		}
		if isCutOff {
			fullRoundAt, result = roundStart, m.askPartnersAndPeers(ctx, options, sessions)
		} else if result < verdictContinuous {
			fullRoundAt, result = roundStart, m.sendHeartbeats(ctx, options, sessions)
		}
		m.mutex.Lock()
		if result == verdictContinuous {
			m.state.trustSessions(sessions)
		}
		hasTrustedSession, haveAllRefused, renewedAt := m.state.hasTrustedSession(), m.state.haveAllPartnersRefused(), m.renewedAt
		m.mutex.Unlock()

		wakeups := m.wakeups
		switch {
		case result == verdictContinuous:
			for _, proof := range waiting {
				close(proof)
			}
			waiting, failedCount = nil, 0
			hedgeDelay = min(max(hedgeFactor*min(time.Since(roundStart), time.Since(fullRoundAt)), minHedgeDelay), heartbeatInterval)
		case result == verdictDeferred: // Further wakeups would make the other partners count as silent too early.
			failedCount, wakeups, interval = 0, nil, heartbeatInterval
		case !hasTrustedSession && !isCutOff && len(sessions) > 0: // The last trusted session has just ended, so the peers are next.
			m.wake()
		case len(waiting) > 0 && m.waiterCount.Load() > 0: // Without a new connection, a restart would gain nothing.
			failedCount, failedAt, wakeups, interval = failedCount+1, time.Now(), nil, heartbeatInterval
			haveSessionsEnded := !hasTrustedSession || time.Since(renewedAt) > SessionTimeout || haveAllRefused && failedCount >= maxFailedProofCount
			if isCutOff && haveSessionsEnded {
				m.fail(fmt.Errorf("%w: %d rounds of heartbeats to %d partners have failed", ErrBroken, failedCount, len(sessions)))
			}
		case time.Since(failedAt) > maxWaiterGap:
			failedCount = 0
		}
		select {
		case <-ctx.Done():
			return
		case <-m.failed:
		case <-wakeups:
		case <-time.After(interval - time.Since(fullRoundAt)):
		}
		if err := m.failure.Load(); err != nil {
			options.OnFailure(*err)
			return
		}
	}
}

// askOnePartner waits hedgeDelay for a proof through any one of sessions that has had no interruption.
func (m *Monitor) askOnePartner(ctx context.Context, options Options, sessions map[routing.NodeID]Session, hedgeDelay time.Duration) verdict {
	for partnerID, session := range sessions {
		if session.IsTrusted && !session.IsInterrupted {
			ctx, cancel := context.WithTimeout(ctx, hedgeDelay)
			defer cancel()
			return m.sendHeartbeats(ctx, options, map[routing.NodeID]Session{partnerID: session})
		}
	}
	return verdictNone
}

// sendHeartbeats returns at the first proof or evidence of a rollback, or else once each of sessions has a result.
func (m *Monitor) sendHeartbeats(ctx context.Context, options Options, sessions map[routing.NodeID]Session) verdict {
	results := make(chan verdict, len(sessions))
	for partnerID, session := range sessions {
		request := Heartbeat{SessionID: session.ID, Number: session.AcknowledgedNumber + 1}
		sendHeartbeat(options, partnerID, session.Address, request, heartbeatTimeout, func(reply *Heartbeat, err error) {
			if errors.Is(err, rpc.ErrTimeout) {
				m.renewSession(options, partnerID, session.Address, request)
			}
			m.mutex.Lock()
			defer m.mutex.Unlock()
			if errors.Is(err, syscall.ECONNREFUSED) {
				m.state.updateSession(partnerID, session.ID, func(refused *Session) { refused.IsRefused = true })
			}
			result := m.state.receiveReply(partnerID, request, reply)
			m.applyVerdict(partnerID, reply, result)
			results <- result
		})
	}
	return waitForVerdicts(ctx, results, len(sessions))
}

// renewSession repeats request with a long timeout, so that the session outlasts an overload that delays every reply. The reply is no proof.
func (m *Monitor) renewSession(options Options, partnerID routing.NodeID, address string, request Heartbeat) {
	sendHeartbeat(options, partnerID, address, request, renewalTimeout, func(reply *Heartbeat, err error) {
		if err == nil {
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.applyVerdict(partnerID, reply, m.state.receiveLateReply(partnerID, request, reply))
		}
	})
}

// applyVerdict requires the mutex. reply may be nil.
func (m *Monitor) applyVerdict(partnerID routing.NodeID, reply *Heartbeat, result verdict) {
	switch {
	case result == verdictRolledBack:
		m.fail(fmt.Errorf("%w: node %s has seen a later state", ErrRolledBack, partnerID))
	case result != verdictNone:
		m.renewedAt = time.Now()
	case reply != nil && reply.SessionID == 0:
		m.wake() // The next partner may restart soon too.
	}
}

// waitForVerdicts returns the first proof or evidence of a rollback, or else the strongest of resultCount results.
func waitForVerdicts(ctx context.Context, results <-chan verdict, resultCount int) (strongest verdict) {
	for range resultCount {
		select {
		case <-ctx.Done():
			return verdictNone
		case result := <-results:
			if strongest = max(strongest, result); strongest >= verdictContinuous {
				return strongest
			}
		}
	}
	return strongest
}

// sendHeartbeat calls done with the reply, or with nil and an error.
func sendHeartbeat(options Options, nodeID routing.NodeID, listedAddress string, heartbeat Heartbeat, timeout time.Duration, done func(*Heartbeat, error)) {
	request := rpc.Request{Method: wire.MethodHeartbeat, Header: wire.Encode(&heartbeat), Timeout: timeout}
	request.Recipient.NodeHash = wire.HashNodeID(nodeID)
	options.Transport.Send(options.ResolveAddress(nodeID, listedAddress), request, func(response rpc.Response, err error) {
		reply := new(Heartbeat)
		if err == nil {
			_, err = wire.DecodeResponse(response, reply)
		}
		if err != nil {
			reply = nil
		}
		done(reply, err)
	})
}
