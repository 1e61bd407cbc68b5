package coordinator

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A chunk's timeout runs while it queues at a slow disk, so a long queue holds only chunks that fail. A coordinator therefore has about
// as many chunks in flight as their sources have stored within targetChunkLatency. It refuses the excess as a write limit, for
// which an upload repeats the chunk with a new timeout.

const (
	targetChunkLatency = time.Second
	// The window exceeds the recent chunks by one, or by chunkBurstCount while they are fast, so that it does not delay a single upload.
	chunkBurstCount = 8
	// From slowSyncLatency on this node's disk, the bursts of three coordinators could fill the queues before any chunk has shown that.
	slowSyncLatency = 50 * time.Millisecond
	// On such disks, a burst may take graceSyncCount fsyncs, or maxChunkGrace, before any of its chunks has a quorum.
	graceSyncCount = 30
	maxChunkGrace  = 30 * time.Second
	// A chunk waits for the window for up to 1/chunkWaitDivisor of its timeout.
	chunkWaitDivisor = 3
	// A chunk that has no quorum when 1/chunkReplyDivisor of its timeout is left is refused, if the sources store others.
	chunkReplyDivisor = 8
	// chunkProgressTimeout is the time without a stored chunk after which a failed one shows an outage, not a queue.
	chunkProgressTimeout = 2 * targetChunkLatency
	idleWindowLifetime   = time.Minute
)

// chunkWindows holds a window for each set of nodes, because all their buckets share the disks.
type chunkWindows struct {
	mutex     sync.Mutex
	byNodeIDs map[string]*chunkWindow
}

type chunkWindow struct {
	requestedAt    time.Time            // chunkWindows.mutex guards it.
	getSyncLatency func() time.Duration // Of this node's disk.

	mutex                 sync.Mutex
	inFlightCount         int
	waiters               []chan struct{} // Oldest first. Closing one grants a slot.
	recentEnds            []time.Time     // Of the chunks that were stored within targetChunkLatency.
	storedAt              time.Time
	busySince, releasedAt time.Time     // A window is idle once it has been empty for its grace period.
	latency               time.Duration // Of the last stored chunk.
	isUnavailable         bool
}

func (w *chunkWindows) getWindow(config *routing.Config, getSyncLatency func() time.Duration) *chunkWindow {
	nodeIDs := make([]string, len(config.Sources))
	for index, source := range config.Sources {
		nodeIDs[index] = string(source.NodeID)
	}
	slices.Sort(nodeIDs)
	key, now := strings.Join(nodeIDs, "\x00"), time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byNodeIDs == nil {
		w.byNodeIDs = map[string]*chunkWindow{}
	}
	if w.byNodeIDs[key] == nil {
		maps.DeleteFunc(w.byNodeIDs, func(_ string, other *chunkWindow) bool { return now.Sub(other.requestedAt) > idleWindowLifetime })
		w.byNodeIDs[key] = &chunkWindow{getSyncLatency: getSyncLatency}
	}
	w.byNodeIDs[key].requestedAt = now
	return w.byNodeIDs[key]
}

// grantSlots requires the mutex.
func (w *chunkWindow) grantSlots() {
	for len(w.recentEnds) > 0 && time.Since(w.recentEnds[0]) > targetChunkLatency {
		w.recentEnds = w.recentEnds[1:]
	}
	limit := len(w.recentEnds) + chunkBurstCount
	if w.latency > targetChunkLatency/2 || w.getSyncLatency() > slowSyncLatency {
		limit = len(w.recentEnds) + 1
	}
	for ; len(w.waiters) > 0 && w.inFlightCount < limit; w.waiters = w.waiters[1:] {
		w.inFlightCount++
		close(w.waiters[0])
	}
}

// acquireSlot waits until a chunk may be sent. After nil, the caller must call releaseSlot.
func (w *chunkWindow) acquireSlot(ctx context.Context, config *routing.Config) error {
	granted, timeout := make(chan struct{}), getRemainingTime(ctx)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.inFlightCount == 0 && time.Since(w.releasedAt) > w.getGracePeriod() {
		w.busySince = time.Now()
	}
	maxWait := min(timeout/chunkWaitDivisor, timeout-w.latency)
	if maxWait > 0 || w.inFlightCount == 0 {
		w.waiters = append(w.waiters, granted)
		if w.grantSlots(); len(w.waiters) == 0 {
			return nil
		}
		w.mutex.Unlock()
		select {
		case <-granted:
		case <-time.After(maxWait):
		case <-ctx.Done():
		}
		w.mutex.Lock()
		index := slices.Index(w.waiters, granted)
		if index < 0 {
			return nil
		}
		w.waiters = slices.Delete(w.waiters, index, index+1)
	}
	if w.isUnavailable {
		return wire.NewError(wire.CodeUnavailable, "too few sources of bucket %s store the %d chunks in flight", config.Name, w.inFlightCount)
	}
	return createSlowSourcesError(config)
}

// releaseSlot ends a chunk that was sent at sentAt.
func (w *chunkWindow) releaseSlot(sentAt time.Time, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := time.Now(); err == nil {
		w.recentEnds, w.storedAt, w.latency, w.isUnavailable = append(w.recentEnds, now), now, now.Sub(sentAt), false
	} else if wire.GetCode(err) == wire.CodeUnavailable && now.Sub(w.storedAt) > chunkProgressTimeout && !w.isInGracePeriod() {
		w.latency, w.isUnavailable = 0, true
	}
	w.inFlightCount, w.releasedAt = w.inFlightCount-1, time.Now()
	w.grantSlots()
}

// getGracePeriod returns how long a slow disk explains that no chunk is stored.
func (w *chunkWindow) getGracePeriod() time.Duration {
	if latency := w.getSyncLatency(); latency > slowSyncLatency {
		return min(graceSyncCount*latency, maxChunkGrace)
	}
	return 0
}

// isInGracePeriod requires the mutex.
func (w *chunkWindow) isInGracePeriod() bool {
	return min(time.Since(w.storedAt), time.Since(w.busySince)) < w.getGracePeriod()
}

// isQueueing reports whether a chunk that was sent at sentAt waits for a queue, and not for the end of an outage.
func (w *chunkWindow) isQueueing(sentAt time.Time) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.storedAt.After(sentAt) && time.Since(w.storedAt) <= chunkProgressTimeout || w.isInGracePeriod()
}

// getRemainingTime is getTimeout without its lower bound.
func getRemainingTime(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return getTimeout(ctx)
}

func createSlowSourcesError(config *routing.Config) error {
	status := wire.NewError(wire.CodeOverloaded, "the sources of bucket %s store chunks more slowly than they arrive", config.Name)
	status.IsWriteLimit = true
	return status
}
