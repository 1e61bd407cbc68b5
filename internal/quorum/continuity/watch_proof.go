package continuity

import "github.com/reelhouse/reelstore/internal/transport/rpc"

// WatchProof returns the proof that Prove would wait for. It causes no heartbeat and no restart, so the proof normally
// comes with the next periodic round.
func (m *Monitor) WatchProof() rpc.Proof {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.state.HasOpenedSession {
		return rpc.CompletedProof
	}
	if m.nextProof == nil {
		m.nextProof = make(chan struct{})
	}
	return m.nextProof
}
