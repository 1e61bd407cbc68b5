// Package membudget lets the buffers of one process share its free memory. Each kind of buffer has a limit of its own, and
// those sum to more than the process may use.
package membudget

import (
	"math"
	"sync/atomic"
)

const (
	// Buffers that only add speed leave optionalMarginBytes free, and new work leaves newWorkMarginBytes. So work that has
	// started is the last to lose its memory.
	optionalMarginBytes   = 96 << 20
	pipeliningMarginBytes = 64 << 20
	newWorkMarginBytes    = 48 << 20
	// minLimitBytes keeps a process serving whose other data have taken all of its memory.
	minLimitBytes = 128 << 20
	// Each kind of buffer may always use its own limit divided by floorDivisor, so no kind starves another.
	floorDivisor   = 16
	unlimitedBytes = math.MaxInt64 / 16
)

// Budget is safe for concurrent use. A nil Budget has no limit, nor has the zero value before SetFreeBytes.
type Budget struct {
	usedBytes, limitBytes atomic.Int64
	counter               atomic.Pointer[atomic.Int64]
}

// AddBytes records that buffers have grown by byteCount, which may be negative.
func (b *Budget) AddBytes(byteCount int64) {
	if b != nil {
		b.usedBytes.Add(byteCount)
	}
}

// SetCounter includes the bytes of one kind of buffer that changes too often for AddBytes.
func (b *Budget) SetCounter(counter *atomic.Int64) {
	if b != nil {
		b.counter.Store(counter)
	}
}

func (b *Budget) getUsedBytes() int64 {
	if counter := b.counter.Load(); counter != nil {
		return b.usedBytes.Load() + counter.Load()
	}
	return b.usedBytes.Load()
}

// SetFreeBytes lets the buffers grow by byteCount from their present size, or makes them shrink if it is negative.
func (b *Budget) SetFreeBytes(byteCount int64) {
	b.limitBytes.Store(max(b.getUsedBytes()+min(byteCount, unlimitedBytes), minLimitBytes))
}

func (b *Budget) getFreeBytes() int64 {
	if b == nil || b.limitBytes.Load() == 0 {
		return unlimitedBytes
	}
	return b.limitBytes.Load() - b.getUsedBytes()
}

// ComputeLimit returns the present limit of a kind of buffer that holds usedBytes, and may hold maxBytes at most.
func (b *Budget) ComputeLimit(usedBytes, maxBytes int64) int64 {
	return min(max(usedBytes+b.getFreeBytes(), maxBytes/floorDivisor), maxBytes)
}

// AllowsNewWork reports whether a kind of buffer that holds usedBytes of at most maxBytes may take on further work.
func (b *Budget) AllowsNewWork(usedBytes, maxBytes int64) bool {
	return usedBytes < maxBytes/floorDivisor || !b.IsShort()
}

// IsShort reports whether new work is restricted.
func (b *Budget) IsShort() bool { return b.getFreeBytes() < newWorkMarginBytes }

// ComputeWeight is AllowsNewWork for a semaphore of maxBytes. It returns how much of that new work of byteCount must acquire.
func (b *Budget) ComputeWeight(byteCount, maxBytes int64) int64 {
	if b.getFreeBytes()-byteCount >= newWorkMarginBytes {
		return byteCount
	}
	return max(min(byteCount*floorDivisor, maxBytes), byteCount)
}

// AllowsPipelining reports whether a client may start a request beside one that is running.
func (b *Budget) AllowsPipelining() bool { return b.getFreeBytes() >= pipeliningMarginBytes }

// AllowsOptional reports whether byteCount may go to a buffer that only adds speed.
func (b *Budget) AllowsOptional(byteCount int64) bool {
	return b.getFreeBytes()-byteCount >= optionalMarginBytes
}
