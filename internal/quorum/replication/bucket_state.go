package replication

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// bucketState is what the transfers into one replica share.
type bucketState struct {
	lock chan struct{} // Keeps the replica from fetching the same bytes from two sources at once.

	mutex       sync.Mutex
	waiterCount int
	cancelPull  context.CancelFunc // Of the last holder that may be preempted, or nil.
	effort      effort
	effortSetAt time.Time
}

func (p *Puller) getBucketState(partitionID routing.PartitionID) *bucketState {
	state, isFound := p.buckets.Load(partitionID)
	if !isFound {
		state, _ = p.buckets.LoadOrStore(partitionID, &bucketState{lock: make(chan struct{}, 1)})
	}
	return state.(*bucketState)
}

// EvictPartition frees the state of the transfers into a partition that has been deleted.
func (p *Puller) EvictPartition(partitionID routing.PartitionID) {
	p.buckets.Delete(partitionID)
	p.awaitedBlobs.Delete(partitionID)
}

// tryAcquireLock takes the lock for anti-entropy, whose pull may never end under load. acquireLock calls cancel.
func (s *bucketState) tryAcquireLock(cancel context.CancelFunc) (isAcquired bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiterCount > 0 {
		return false
	}
	select {
	case s.lock <- struct{}{}:
		s.cancelPull = cancel
		return true
	default:
		return false
	}
}

// acquireLock takes the lock for a sync that a config change waits for.
func (s *bucketState) acquireLock(ctx context.Context) (err error) {
	s.mutex.Lock()
	if s.waiterCount++; s.cancelPull != nil {
		s.cancelPull()
	}
	s.mutex.Unlock()
	select {
	case s.lock <- struct{}{}:
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiterCount--
	return err
}

func (s *bucketState) releaseLock() { <-s.lock }

// getEffort returns the effort of the bucket's last transfer, if that was recent.
func (s *bucketState) getEffort() effort {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.effortSetAt) > effortLifetime {
		return effort{}
	}
	return s.effort
}

func (s *bucketState) setEffort(current effort) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.effort, s.effortSetAt = current, time.Now()
}
