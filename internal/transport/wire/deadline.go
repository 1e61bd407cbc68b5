package wire

import (
	"context"
	"sync"
	"time"
)

// deadlineContext is context.WithDeadline that sets its timer, and registers with the parent that all requests share,
// only when a handler first waits on it. Most handlers of peer requests never do.
type deadlineContext struct {
	parent   context.Context
	deadline time.Time

	mutex       sync.Mutex
	derived     context.Context
	stopDerived context.CancelFunc
	isCanceled  bool
}

func (c *deadlineContext) getDerived() context.Context {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.derived == nil {
		if c.derived, c.stopDerived = context.WithDeadline(c.parent, c.deadline); c.isCanceled {
			c.stopDerived()
		}
	}
	return c.derived
}

func (c *deadlineContext) Deadline() (time.Time, bool) { return c.deadline, true }
func (c *deadlineContext) Done() <-chan struct{}       { return c.getDerived().Done() }
func (c *deadlineContext) Err() error                  { return c.getDerived().Err() }
func (c *deadlineContext) Value(key any) any           { return c.getDerived().Value(key) }

func (c *deadlineContext) cancel() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCanceled = true; c.derived != nil {
		c.stopDerived()
	}
}
