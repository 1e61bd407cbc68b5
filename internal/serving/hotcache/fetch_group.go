package hotcache

import (
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// fetchGroup lets concurrent reads of one chunk share a fetch.
type fetchGroup struct {
	mutex   sync.Mutex
	running map[itemKey]*sharedFetch
}

type sharedFetch struct {
	done chan struct{}
	// Valid once done is closed.
	result      *dispatch.Object
	err         error
	isAbandoned bool // The context of the read that ran the fetch ended first.
}

// runFetch calls fetch unless it can share a running fetch of key.
func (g *fetchGroup) runFetch(ctx context.Context, key itemKey, fetch func() (*dispatch.Object, error)) (*dispatch.Object, error) {
	for {
		shared, isOwner := g.joinFetch(key)
		if isOwner {
			shared.result, shared.err = fetch()
			shared.isAbandoned = shared.err != nil && hasEnded(ctx)
			g.finishFetch(key, shared)
			return shared.result, shared.err
		}
		select {
		case <-shared.done:
		case <-ctx.Done():
			return nil, wire.NewError(wire.CodeUnavailable, "wait for a fetch from the sources: %v", ctx.Err())
		}
		if !shared.isAbandoned {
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
	shared = &sharedFetch{done: make(chan struct{})}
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
