package hotcache

import (
	"context"
	"sync"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/wire"
)

// fetchGroup runs one fetch per item at a time. Unlike singleflight it starts no goroutine, lets a waiter leave when
// its context ends, and tells the owner of a fetch from those that joined it, which Cache.Get needs for linearizability.
type fetchGroup struct {
	mutex   sync.Mutex
	running map[itemKey]*sharedFetch
}

type sharedFetch struct {
	done   chan struct{}
	result fetchResult // Valid once done is closed.
}

type fetchResult struct {
	item *dispatch.Object
	err  error
	// isAbandoned means that err is only the end of a context: the owner's or the waiter's.
	isAbandoned bool
}

// runFetch calls fetch, or waits for the running fetch of key. A fetch is unregistered before its waiters return.
func (g *fetchGroup) runFetch(ctx context.Context, key itemKey, fetch func() (*dispatch.Object, error)) (result fetchResult, isOwner bool) {
	g.mutex.Lock()
	shared, isRunning := g.running[key]
	if !isRunning {
		if g.running == nil {
			g.running = make(map[itemKey]*sharedFetch)
		}
		shared = &sharedFetch{done: make(chan struct{})}
		g.running[key] = shared
	}
	g.mutex.Unlock()

	if isRunning {
		select {
		case <-shared.done:
			return shared.result, false
		case <-ctx.Done():
			return fetchResult{err: wire.NewError(wire.CodeUnavailable, "wait for a fetch from the sources: %v", ctx.Err()), isAbandoned: true}, false
		}
	}
	result.item, result.err = fetch()
	result.isAbandoned = wire.GetCode(result.err) == wire.CodeUnavailable && ctx.Err() != nil
	shared.result = result
	g.mutex.Lock()
	delete(g.running, key)
	g.mutex.Unlock()
	close(shared.done)
	return result, true
}
