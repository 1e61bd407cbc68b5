package dispatch

import (
	"context"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// lookupGroup lets concurrent operations on one bucket share one lookup.
type lookupGroup struct {
	mutex   sync.Mutex
	running map[wire.LookupRequest]*sharedLookup
}

type sharedLookup struct {
	done chan struct{}
	// Valid once done is closed.
	err         error
	isAbandoned bool // The context or the deadline of the operation that ran the lookup ended first.
}

func (g *lookupGroup) isRunning(request wire.LookupRequest) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.running[request] != nil
}

// joinLookup returns the running lookup for request, or registers one that the caller must run and finish.
func (g *lookupGroup) joinLookup(request wire.LookupRequest) (lookup *sharedLookup, isOwner bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if lookup = g.running[request]; lookup != nil {
		return lookup, false
	}
	if g.running == nil {
		g.running = make(map[wire.LookupRequest]*sharedLookup)
	}
	lookup = &sharedLookup{done: make(chan struct{})}
	g.running[request] = lookup
	return lookup, true
}

func (g *lookupGroup) finishLookup(request wire.LookupRequest) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	close(g.running[request].done)
	if delete(g.running, request); len(g.running) == 0 {
		g.running = nil
	}
}

// lookupConfig advances the cache by the answer to request.
func (d *Dispatcher) lookupConfig(ctx context.Context, request wire.LookupRequest, deadline time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for isLaterLookup := false; ; isLaterLookup = true {
		lookup, isOwner := d.lookups.joinLookup(request)
		if isOwner {
			lookup.err = d.runLookup(ctx, request, deadline)
			lookup.isAbandoned = ctx.Err() != nil || !time.Now().Before(deadline)
			d.lookups.finishLookup(request)
			return lookup.err
		}
		select {
		case <-lookup.done:
		case <-ctx.Done():
			return wire.NewError(wire.CodeUnavailable, "lookup of bucket %q: %v", request.Name, ctx.Err())
		}
		// A lookup that began before this call may have missed a bucket whose creation was acknowledged in between.
		// If the name is known already, such a lookup can succeed with the config of the previous bucket.
		isRefreshOfName := request.PartitionID == 0 && request.KnownVersion != 0
		if lookup.err == nil && (isLaterLookup || !isRefreshOfName) || isLaterLookup && !lookup.isAbandoned {
			return lookup.err
		}
	}
}

func (d *Dispatcher) runLookup(ctx context.Context, request wire.LookupRequest, deadline time.Time) error {
	if d.options.Lookup != nil {
		config, err := d.options.Lookup(ctx, request)
		if err != nil {
			if ctx.Err() != nil {
				return wire.NewError(wire.CodeUnavailable, "lookup of bucket %q: %v", request.Name, err)
			}
			return wire.GetStatus(err)
		}
		d.AdvanceConfig(config)
		return nil
	}
	if len(d.options.Seeds) == 0 {
		return wire.NewError(wire.CodeInvalid, "cannot look up bucket %q: no node address is configured", request.Name)
	}
	_, err := d.runOperation(ctx, &call{method: wire.MethodLookup, class: classLookup, bucketName: request.Name,
		message: &request, isRefresh: request.KnownVersion != 0, deadline: deadline}, nil)
	if err == nil && request == (wire.LookupRequest{Name: request.Name}) {
		d.prefetchConfigs(request.Name)
	}
	return err
}

// shouldSendByName reports whether c should carry the name of a bucket whose config is unknown. A quiet client would
// have the request forwarded anyway, so a lookup would only add a round trip.
func (d *Dispatcher) shouldSendByName(c *call) bool {
	isReadOnly := c.method == wire.MethodGet || c.method == wire.MethodToken || c.method == wire.MethodList
	return isReadOnly && !c.isBulk && d.options.ConnectionLimit > 0 && d.options.PinConfig == nil && len(d.options.Seeds) > 0 &&
		d.findBucket(c.bucketName) == nil && !d.namedRequests.recordRequest(time.Now(), frequentInterval)
}

// executeByName sends c to any node, whose answer includes the config.
func (d *Dispatcher) executeByName(ctx context.Context, c *call) (configVersion uint64, err error) {
	*c.request.GetTarget(), c.body = wire.Target{ConfigVersion: xxh3.HashString(c.bucketName), MayForward: true}, []byte(c.bucketName)
	defer func() { c.body = nil }()
	return d.runOperation(ctx, c, nil)
}

// isLookupNeeded reports whether a request by name that ended with code might succeed with a config.
func isLookupNeeded(code wire.Code) bool {
	return code != wire.CodeOK && code != wire.CodeNotFound && code != wire.CodePreconditionFailed && code != wire.CodeOverloaded
}
