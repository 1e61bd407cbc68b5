package admin

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// challengeTimeout is how long a command, which may hold the placer's lock, waits for the answer to a challenge.
const challengeTimeout = 5 * time.Second

// command is one running operation. It spans several calls if it checks that its client still waits: the current
// call is then answered with a challenge, and the call that repeats the challenge receives the next response.
type command struct {
	principal rpc.Principal
	checks    chan chan struct{} // Each check sends a channel, which is closed if it passes.
	waiting   []chan struct{}    // The checks that began before the outstanding challenge.
	done      chan struct{}
	// Valid once done is closed.
	body []byte
	err  error
}

// commandRunner runs the commands of one node.
type commandRunner struct {
	ctx     context.Context // It ends when the node stops.
	cancel  context.CancelFunc
	running sync.WaitGroup

	mutex      sync.Mutex
	challenged map[uint64]*command // By the ID of the outstanding challenge.
}

func newCommandRunner() *commandRunner {
	ctx, cancel := context.WithCancel(context.Background())
	return &commandRunner{ctx: ctx, cancel: cancel, challenged: map[uint64]*command{}}
}

// startCommand runs execute until the timeout of call, and returns its result or its first challenge.
func (r *commandRunner) startCommand(call *rpc.Call, execute func(ctx context.Context, checkWaiting func(context.Context) error) ([]byte, error)) (wire.Reply, error) {
	started := &command{principal: call.Principal, checks: make(chan chan struct{}), done: make(chan struct{})}
	r.mutex.Lock()
	if r.ctx.Err() != nil {
		r.mutex.Unlock()
		return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "the node is shutting down")
	}
	r.running.Go(func() {
		defer close(started.done)
		ctx, cancel := context.WithDeadline(r.ctx, call.ReceivedAt.Add(call.Timeout))
		defer cancel()
		started.body, started.err = execute(ctx, started.checkWaiting)
	})
	r.mutex.Unlock()
	return r.waitForResponse(started)
}

// resumeCommand passes the checks that preceded the challenge, and returns the command's result or its next challenge.
func (r *commandRunner) resumeCommand(call *rpc.Call, challengeID uint64) (wire.Reply, error) {
	resumed := r.takeChallenged(challengeID, call.Principal)
	if resumed == nil {
		return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "the command has ended, or challenge %d was not answered within %v", challengeID, challengeTimeout)
	}
	for _, passed := range resumed.waiting {
		close(passed)
	}
	return r.waitForResponse(resumed)
}

func (r *commandRunner) waitForResponse(c *command) (wire.Reply, error) {
	select {
	case <-c.done:
		return wire.Reply{Message: new(adminapi.Challenge), Body: c.body}, c.err
	case passed := <-c.checks:
		c.waiting = append([]chan struct{}{passed}, c.takeQueuedChecks()...)
	}
	challenge := &adminapi.Challenge{ID: rand.Uint64() | 1}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.challenged[challenge.ID] = c
	time.AfterFunc(challengeTimeout, func() { r.takeChallenged(challenge.ID, c.principal) })
	return wire.Reply{Message: challenge}, nil
}

// takeChallenged ends a challenge. It returns nil unless that was outstanding, and was sent to principal.
func (r *commandRunner) takeChallenged(challengeID uint64, principal rpc.Principal) *command {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	found := r.challenged[challengeID]
	if found == nil || found.principal != principal {
		return nil
	}
	delete(r.challenged, challengeID)
	return found
}

// close ends the commands and waits for them.
func (r *commandRunner) close() {
	r.mutex.Lock()
	r.cancel()
	r.mutex.Unlock()
	r.running.Wait()
}

// takeQueuedChecks lets the concurrent proposals of one command share a round trip to the client.
func (c *command) takeQueuedChecks() (queued []chan struct{}) {
	for {
		select {
		case passed := <-c.checks:
			queued = append(queued, passed)
		default:
			return queued
		}
	}
}

func (c *command) checkWaiting(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	for checks, passed := c.checks, make(chan struct{}); ; {
		select {
		case checks <- passed:
			checks = nil
		case <-passed:
			return nil
		case <-ctx.Done():
			return wire.NewError(wire.CodeUnavailable, "the client has not confirmed that it still waits for the command: %v", ctx.Err())
		}
	}
}
