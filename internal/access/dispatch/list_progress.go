package dispatch

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ListStallDuration is the time without an answer after which a partition with list requests in flight counts as stalled.
const ListStallDuration = 100 * time.Millisecond

// ErrPartitionStalled is the result of a listing under AvoidStalledPartitions that needs such a partition.
var ErrPartitionStalled = wire.NewError(wire.CodeUnavailable, "a partition of the listing has answered no list request for %v", ListStallDuration)

type avoidsStalledKey struct{}

// AvoidStalledPartitions returns a context in which a listing fails at once instead of waiting for a stalled partition.
func AvoidStalledPartitions(ctx context.Context) context.Context {
	return context.WithValue(ctx, avoidsStalledKey{}, true)
}

// listProgress tracks the list requests to one partition.
type listProgress struct {
	mutex           sync.Mutex
	inFlightCount   int
	unansweredSince time.Time // Zero if the last request has succeeded and none is in flight.
}

// findListProgress returns that of the partition which serves request, or a new one if the cache lacks the partition.
func (d *Dispatcher) findListProgress(name string, request *wire.ListRequest) *listProgress {
	if bucket := d.findBucket(name); bucket != nil {
		if found := bucket.findRoute(request.ComputeRoutingKey(bucket.getKeySpace())); found != nil {
			return &found.partition.listings
		}
	}
	return new(listProgress)
}

// beginRequest reports whether a request of ctx may start. If so, the caller must call endRequest.
func (p *listProgress) beginRequest(ctx context.Context) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unansweredSince.IsZero() {
		p.unansweredSince = time.Now()
	} else if p.inFlightCount > 0 && time.Since(p.unansweredSince) >= ListStallDuration && ctx.Value(avoidsStalledKey{}) != nil {
		return false
	}
	p.inFlightCount++
	return true
}

func (p *listProgress) endRequest(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.inFlightCount--; err == nil && p.inFlightCount == 0 {
		p.unansweredSince = time.Time{}
	} else if err == nil {
		p.unansweredSince = time.Now()
	}
}
