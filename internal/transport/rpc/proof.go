package rpc

// Proof is closed once the server has proven its continuity after the start of a connection (R18). nil never completes.
type Proof <-chan struct{}

// CompletedProof is the Proof of a connection whose handshake has waited for one.
var CompletedProof = func() Proof {
	closed := make(chan struct{})
	close(closed)
	return closed
}()

// IsComplete reports whether the connection may carry the server's votes.
func (p Proof) IsComplete() bool {
	select {
	case <-p:
		return true
	default:
		return false
	}
}
