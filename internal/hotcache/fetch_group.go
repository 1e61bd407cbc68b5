package hotcache

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/wire"
)

// fetchGroup runs one fetch per item at a time, and numbers the fetches as they start. A read may use the result of a
// fetch only if that started after the read arrived; with plain singleflight it could miss an acknowledged write.
type fetchGroup struct {
	startedCount atomic.Uint64
	mutex        sync.Mutex
	running      map[itemKey]*sharedFetch
}

type sharedFetch struct {
	number uint64
	done   chan struct{}
	// Valid once done is closed.
	result      *dispatch.Object
	err         error
	isAbandoned bool // The context of the read that ran the fetch ended first.
}

// getStartedCount returns a value below the number of every fetch that starts later.
func (g *fetchGroup) getStartedCount() uint64 { return g.startedCount.Load() }

// runFetch returns the result of a fetch of key whose number is above afterNumber. It calls fetch unless it can share one.
func (g *fetchGroup) runFetch(ctx context.Context, key itemKey, afterNumber uint64, fetch func(number uint64) (*dispatch.Object, error)) (*dispatch.Object, error) {
	for {
		shared, isOwner := g.joinFetch(key)
		if isOwner {
			shared.result, shared.err = fetch(shared.number)
			shared.isAbandoned = shared.err != nil && hasEnded(ctx)
			g.finishFetch(key, shared)
			return shared.result, shared.err
		}
		select {
		case <-shared.done:
		case <-ctx.Done():
			return nil, wire.NewError(wire.CodeUnavailable, "wait for a fetch from the sources: %v", ctx.Err())
		}
		if shared.number > afterNumber && !shared.isAbandoned {
			return shared.result, shared.err
		}
	}
}

func (g *fetchGroup) joinFetch(key itemKey) (shared *sharedFetch, isOwner bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if shared = g.running[key]; shared != nil {
		return shared, false
	}
	if g.running == nil {
		g.running = make(map[itemKey]*sharedFetch)
	}
	shared = &sharedFetch{number: g.startedCount.Add(1), done: make(chan struct{})}
	g.running[key] = shared
	return shared, true
}

func (g *fetchGroup) finishFetch(key itemKey, shared *sharedFetch) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.running, key)
	close(shared.done)
}

// hasEnded also covers the moment between the deadline of ctx and the firing of its timer.
func hasEnded(ctx context.Context) bool {
	deadline, hasDeadline := ctx.Deadline()
	return ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
}
