package rpc

import (
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// While other requests wait for its memory, a request must arrive within scarceStallTimeout. A chunk may instead lag
	// that long behind minReceiveRate (bytes per second), and be silent for as long.
	scarceStallTimeout = 2 * time.Second
	minReceiveRate     = 32 << 10
	// maxBudgetWait leaves a chunk that has waited most of its timeout for its transit. Otherwise a long queue would admit
	// only chunks that expire on their way.
	maxBudgetWait = 10 * time.Second
)

// receiveBudget bounds the bytes of partly received client requests. Bulk connections have their own, so that slow chunks
// delay no other request.
type receiveBudget struct {
	*semaphore.Weighted
	capacity    int64
	waiterCount atomic.Int32
}

func newReceiveBudget(byteCount int64) *receiveBudget {
	capacity := max(byteCount, MaxFrameSize)
	return &receiveBudget{Weighted: semaphore.NewWeighted(capacity), capacity: capacity}
}

func (s *Server) getReceiveBudget(session *session) *receiveBudget {
	if session.isBulk {
		return s.bulkBudget
	}
	return s.ordinaryBudget
}

// isWastingBudget reports whether the connection holds memory that others wait for, and receives too little.
func (c *serverConnection) isWastingBudget(session *session, now timestamp) bool {
	if !c.holdsBudget.Load() || c.server.getReceiveBudget(session).waiterCount.Load() == 0 {
		return false
	}
	socket, since := session.link.socket, c.receivingSince.load()
	var allowance time.Duration
	if session.isBulk {
		allowance = time.Duration(socket.receivedBytes.Load()-c.budgetOffset.Load()) * time.Second / minReceiveRate
	}
	return since != 0 && now-min(since+allowance, max(since, socket.receivedAt.load())) > scarceStallTimeout
}
