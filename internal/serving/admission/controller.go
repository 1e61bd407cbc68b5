// Package admission runs requests on reusable goroutines in order of priority, and refuses those that would wait too
// long. docs/internals/load.md describes the policy, and journal/designs/admission-policy.md the alternatives.
package admission

import (
	"hash/maphash"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/flow/overload"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxTransitDelay bounds the weight of a caller whose clock has jumped.
	maxTransitDelay = 500 * time.Millisecond
	// sheddingDuration is how long all retries are refused after a first attempt was. Most duplicate a request that
	// another node serves.
	sheddingDuration = 500 * time.Millisecond
)

// Options configure a Controller.
type Options struct {
	// Serve runs a call and responds to it. It may block, but must return soon after the call's timeout.
	Serve func(*rpc.Call)
	// TryServe is offered every call before Serve. It may be nil.
	TryServe wire.NonBlockingHandler
	// OnRefusal receives the method and the start of the header of each refused call that is not a retry. It must not
	// block, and may be nil.
	OnRefusal func(method rpc.Method, header []byte)
	// IsDisabled runs every request at once on a goroutine of its own, with no limit on memory. It gains nothing, and
	// exists to reproduce the collapse under overload that journal/designs/admission-policy.md describes.
	IsDisabled   bool
	MemoryBudget *membudget.Budget // May be nil.
	EventLoop    *rpc.EventLoop    // May be nil.
}

// Controller is an rpc.Handler and an rpc.Gate. It has no timer and no running goroutine while it is idle.
type Controller struct {
	serve          func(*rpc.Call)
	tryServe       wire.NonBlockingHandler
	onRefusal      func(rpc.Method, []byte)
	requeue        func(*rpc.Call) // Bound once, so that a call allocates nothing for it.
	eventLoop      *rpc.EventLoop
	isDisabled     bool
	processorCount int
	hashSeed       maphash.Seed
	refusals       *refusalTable
	goroutines     sync.WaitGroup
	load           loadGauge
	// isFiltering is set while a refusal is likely. Otherwise FilterCall admits small requests without the mutex.
	isFiltering   atomic.Bool
	isLimiting    atomic.Bool
	isSaturated   atomic.Bool
	wasSaturated  atomic.Bool // Within saturationMemory.
	mayCongest    atomic.Bool // wasSaturated, and with enough connections for samples of the transit delay.
	externalCount atomic.Int64

	mutex                   sync.Mutex
	queues                  [ClassCount]*fairQueue
	statistics              [ClassCount]ClassStatistics
	probe                   pollProbe
	round                   overload.Round
	saturatedAt, sampledAt  time.Time
	refusedAt               time.Time
	hasCreditTimer          bool
	reads, externalRefusals delaySchedule
	idleWorkers             []chan bool
	workerCount             int
	wakingCount             int  // Workers that are woken and have not yet looked at the queues.
	continuationCount       int  // Starts of ClassContinuation since the last of ClassNew or ClassExternal.
	isExternalNext          bool // ClassNew and ClassExternal take turns.
	backgroundStartedAt     time.Time
	isClosed                bool
}

// NewController returns a Controller, which the caller must Close.
func NewController(options Options) *Controller {
	processorCount := runtime.GOMAXPROCS(0)
	c := &Controller{
		tryServe:       options.TryServe,
		serve:          options.Serve,
		onRefusal:      options.OnRefusal,
		eventLoop:      options.EventLoop,
		isDisabled:     options.IsDisabled,
		processorCount: processorCount,
		hashSeed:       maphash.MakeSeed(),
		refusals:       newRefusalTable(),
		load:           loadGauge{epoch: time.Now()},
		queues:         newQueues(),
	}
	c.requeue = c.continueCall
	for _, queue := range c.queues {
		queue.memory = options.MemoryBudget
	}
	return c
}

// Close answers the queued calls and all later ones with wire.CodeUnavailable, and waits for the running ones.
func (c *Controller) Close() {
	c.mutex.Lock()
	c.isClosed = true
	var tasks []*task
	for _, queue := range c.queues {
		tasks = append(tasks, queue.removeAll()...)
	}
	for _, wake := range c.idleWorkers {
		wake <- false
	}
	c.workerCount, c.idleWorkers = c.workerCount-len(c.idleWorkers), nil
	c.probe.close()
	c.mutex.Unlock()
	for _, t := range tasks {
		if t.call == nil {
			t.decision <- false
		} else {
			respondClosed(t.call)
		}
	}
	c.goroutines.Wait()
}

func respondClosed(call *rpc.Call) {
	call.Respond(wire.EncodeResponse(nil, wire.NewError(wire.CodeUnavailable, "node is shutting down")))
}

// FilterCall implements rpc.Gate.
func (c *Controller) FilterCall(preview *rpc.Preview) rpc.Verdict {
	if preview.IsTransitSample && c.wasSaturated.Load() && !c.isDisabled {
		c.recordTransit(preview)
	}
	inputWait := preview.ReadyWait
	if c.isSaturated.Load() { // Otherwise a longer transit is due to the caller's network.
		inputWait = max(inputWait, min(preview.TransitDelay, maxTransitDelay))
	}
	if c.isDisabled || preview.Size < slotBytes && inputWait < overload.LateInputWait && !c.isFiltering.Load() {
		return rpc.Verdict{}
	}
	class, key := classifyRequest(preview.Method, preview.HeaderPrefix, preview.IsPeer)
	key = separateLongFlow(key, preview.Timeout)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := newArrival(class, key, preview.ReceivedAt, preview.Timeout, preview.IsRetry)
	if class == ClassNew {
		policy := c.queues[ClassNew].policy
		if policy.RecordInput(key, inputWait); policy.NeedsArrivals() && !c.isFiltering.Load() {
			c.isFiltering.Store(true)
		}
		request.InputWait, request.NetworkWait = inputWait, inputWait-preview.ReadyWait
	}
	verdict := c.filterRequest(preview, request)
	// A reset costs a handshake later, so it pays only if the packets of paused connections delay the others.
	verdict.MayClose = verdict.MayClose && c.queues[ClassNew].policy.IsInputLate()
	if verdict.Refusal != nil && !verdict.IsAdmitted {
		c.reportRefusal(preview.Method, preview.HeaderPrefix, preview.IsRetry)
	}
	return verdict
}

func (c *Controller) reportRefusal(method rpc.Method, header []byte, isRetry bool) {
	if c.onRefusal != nil && !isRetry {
		c.onRefusal(method, header)
	}
}

// HandleCall implements rpc.Handler.
func (c *Controller) HandleCall(call *rpc.Call) {
	if call.IsRetry && !call.Principal.IsPeer && !c.isDisabled {
		delayRefusal(call)
	}
	c.admitCall(call, c.tryServe != nil)
}

// admitCall refuses or queues call. If mayTryServe is set, the call may also start on this goroutine.
func (c *Controller) admitCall(call *rpc.Call, mayTryServe bool) {
	class, key := classifyRequest(call.Method, call.Header, call.Principal.IsPeer)
	key = separateLongFlow(key, call.Timeout)
	now := call.ReceivedAt
	if now.IsZero() {
		now = time.Now()
	}
	if mayTryServe {
		isOffered, isTaken := c.bypassQueue(call, class, now)
		if mayTryServe = !isOffered; isTaken {
			return
		}
	}
	c.enqueueCall(call, class, key, now, mayTryServe)
}

// continueCall queues a call that TryServe could not finish. The node has admitted it and done part of its work, so it
// neither competes with new requests nor counts twice towards their service rate.
func (c *Controller) continueCall(call *rpc.Call) {
	class, key := classifyRequest(call.Method, call.Header, call.Principal.IsPeer)
	c.enqueueCall(call, min(class, ClassContinuation), separateLongFlow(key, call.Timeout), time.Now(), false)
}

func (c *Controller) enqueueCall(call *rpc.Call, class Class, key uint64, now time.Time, mayTryServe bool) {
	size := len(call.Header) + len(call.Body)
	t := &task{call: call, mayTryServe: mayTryServe, enqueuedAt: now, size: size, slotCount: countSlots(&call.Request)}
	c.mutex.Lock()
	switch queue := c.queues[class]; {
	case c.isClosed:
		c.mutex.Unlock()
		respondClosed(call)
	case c.isDisabled:
		c.statistics[class].AdmittedCount++
		c.goroutines.Go(func() { c.serve(call) })
		c.mutex.Unlock()
	case (!call.HasPassedGate || queue.isFull(key)) && c.decideRequest(newArrival(class, key, now, call.Timeout, call.IsRetry)).IsRefused:
		c.mutex.Unlock()
		c.refuseTask(t)
	default:
		c.observeQueue(queue, now)
		queue.pushRequest(key, t)
		c.wakeWorker(now)
		c.mutex.Unlock()
	}
}

// arrival describes a new request.
type arrival struct {
	overload.Request
	class Class
}

func newArrival(class Class, key uint64, receivedAt time.Time, timeout time.Duration, isRetry bool) *arrival {
	return &arrival{overload.Request{Flow: key, ReceivedAt: receivedAt, IsRetry: isRetry, MayWaitLong: timeout >= wire.LongTimeout}, class}
}

// decideRequest decides on a new request and counts a refusal. The caller holds the mutex.
func (c *Controller) decideRequest(request *arrival) (outcome overload.Decision) {
	queue := c.queues[request.class]
	if c.observeQueue(queue, request.ReceivedAt); queue.policy != nil {
		outcome = queue.policy.DecideRequest(&request.Request)
		outcome.IsRefused = outcome.IsRefused || request.IsRetry && c.isLimiting.Load()
	}
	if outcome.IsRefused {
		c.refusedAt = request.ReceivedAt
	}
	if outcome.IsRefused = outcome.IsRefused || queue.isFull(request.Flow); outcome.IsRefused {
		c.statistics[request.class].RefusedCount++
		if !c.isFiltering.Load() {
			c.isFiltering.Store(true)
		}
	}
	return outcome
}

// observeQueue feeds the queue's policy, and publishes the result at the end of a window. The caller holds the mutex.
func (c *Controller) observeQueue(queue *fairQueue, now time.Time) {
	if queue.policy == nil || !queue.policy.ObserveQueue(now) {
		return
	}
	var delay time.Duration
	needsArrivals := false
	for _, other := range c.queues {
		if other.policy != nil {
			other.policy.ObserveQueue(now)
			delay, needsArrivals = max(delay, other.policy.GetMeanDelay()), needsArrivals || other.policy.NeedsArrivals()
		}
	}
	policy := c.queues[ClassNew].policy
	isLimiting := policy.HasSuspensions() || policy.HasLimitedSince(now.Add(-sheddingDuration))
	c.isFiltering.Store(needsArrivals)
	c.isLimiting.Store(isLimiting)
	c.load.publishLoad(now, delay, isLimiting || now.Sub(c.refusedAt) < loadLifetime)
	c.scheduleCreditReturns()
}
