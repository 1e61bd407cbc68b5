package coordinator

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// writeBurst is the time whose unused part of a limit later writes may use at once.
	writeBurst = 100 * time.Millisecond
	// A write that would wait longer than maxWriteDelay, or than half of its timeout, is refused.
	maxWriteDelay = 5 * time.Second
)

// writeLimits measures and delays the writes to the buckets that a transfer is catching up with.
type writeLimits struct {
	leaseCount atomic.Int32 // While it is 0, a write takes no lock.
	mutex      sync.Mutex
	byBucket   map[routing.PartitionID][]*writeLease
}

// writeLease is the state of one transfer's wire.LimitWritesRequest.
type writeLease struct {
	transferID            uint64
	expiry                *time.Timer
	spacing               time.Duration // Between two writes, or 0.
	nextWriteAt           time.Time
	renewedAt             time.Time
	writeCount, byteCount int // Since renewedAt.
}

// Register adds the handlers of wire.MethodReplicateTombstones and wire.MethodLimitWrites.
func (c *Coordinator) Register(mux *wire.Mux) {
	replica.RegisterFenced(c.Replicas, mux, wire.MethodReplicateTombstones, replica.ServeTombstones)
	replica.RegisterFenced(c.Replicas, mux, wire.MethodLimitWrites,
		func(_ context.Context, _ replica.FencedCall, request *wire.LimitWritesRequest) (replica.FencedReply, []byte, error) {
			return c.writeLimits.renewLease(request), nil, nil
		})
}

func (l *writeLimits) renewLease(request *wire.LimitWritesRequest) *wire.LimitWritesReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, partitionID, duration := time.Now(), request.PartitionID, time.Duration(request.LeaseMillis)*time.Millisecond
	index := slices.IndexFunc(l.byBucket[partitionID], func(lease *writeLease) bool { return lease.transferID == request.TransferID })
	if index < 0 {
		index = l.addLease(partitionID, &writeLease{transferID: request.TransferID, renewedAt: now}, duration)
	}
	lease, reply := l.byBucket[partitionID][index], new(wire.LimitWritesReply)
	if seconds := now.Sub(lease.renewedAt).Seconds(); seconds > 0 {
		reply.WritesPerSecond, reply.BytesPerSecond = float64(lease.writeCount)/seconds, float64(lease.byteCount)/seconds
	}
	lease.expiry.Reset(duration)
	lease.renewedAt, lease.writeCount, lease.byteCount, lease.spacing = now, 0, 0, 0
	if request.WritesPerSecond > 0 {
		lease.spacing = time.Duration(float64(time.Second) / request.WritesPerSecond)
	}
	return reply
}

// addLease returns the index of added. The caller holds the mutex.
func (l *writeLimits) addLease(partitionID routing.PartitionID, added *writeLease, duration time.Duration) int {
	if l.byBucket == nil {
		l.byBucket = map[routing.PartitionID][]*writeLease{}
	}
	l.byBucket[partitionID] = append(l.byBucket[partitionID], added)
	l.leaseCount.Add(1)
	added.expiry = time.AfterFunc(duration, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		leases := l.byBucket[partitionID]
		if index := slices.Index(leases, added); index >= 0 {
			l.leaseCount.Add(-1)
			if l.byBucket[partitionID] = slices.Delete(leases, index, index+1); len(leases) == 1 {
				delete(l.byBucket, partitionID)
			}
		}
	})
	return len(l.byBucket[partitionID]) - 1
}

// isLimited reports whether the writes of a partition must pass reserveWrite.
func (l *writeLimits) isLimited(partitionID routing.PartitionID) bool {
	if l.leaseCount.Load() == 0 {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.byBucket[partitionID]) > 0
}

// reserveWrite returns how long a write must wait. It counts the write unless that is longer than maxDelay.
func (l *writeLimits) reserveWrite(partitionID routing.PartitionID, byteCount int, maxDelay time.Duration) (delay time.Duration, isReserved bool) {
	if l.leaseCount.Load() == 0 {
		return 0, true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, leases := time.Now(), l.byBucket[partitionID]
	for _, lease := range leases {
		if lease.spacing > 0 {
			delay = max(delay, lease.nextWriteAt.Sub(now))
		}
	}
	if delay > max(maxDelay, 0) {
		return delay, false
	}
	for _, lease := range leases {
		lease.nextWriteAt = now.Add(max(lease.nextWriteAt.Sub(now), -writeBurst) + lease.spacing)
		lease.writeCount, lease.byteCount = lease.writeCount+1, lease.byteCount+byteCount
	}
	return delay, true
}

// waitForWriteLimit delays a write that has not been sent to any source yet, or refuses it as overloaded.
func (c *Coordinator) waitForWriteLimit(ctx context.Context, config *routing.Config, byteCount int) error {
	maxDelay := maxWriteDelay
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		maxDelay = min(maxDelay, time.Until(deadline)/2)
	}
	delay, isReserved := c.writeLimits.reserveWrite(config.PartitionID, byteCount, maxDelay)
	if !isReserved || delay > 0 && clock.Sleep(ctx, delay) != nil {
		status := wire.NewError(wire.CodeOverloaded, "writes to bucket %s are limited until a copy has caught up with them; this one would wait %s", config.Name, delay)
		status.IsWriteLimit = true
		return status
	}
	return nil
}
