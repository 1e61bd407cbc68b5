package adminapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	pingTimeout = time.Second
	// maxExtraAddressCount bounds how many more nodes a call tries with Client.ListKnownAddresses.
	maxExtraAddressCount = 6
	// livenessPeriod is how long after an answer a node receives requests without a ping.
	livenessPeriod       = 500 * time.Millisecond
	defaultTimeout       = 15 * time.Second
	longOperationTimeout = 2 * time.Minute
	// maxRefusalCount is the number of retryable failure codes after which a call fails.
	maxRefusalCount = 6
	// passCount is how often a call tries each address that does not answer.
	passCount = 2
)

// Client calls administrative operations on any reachable node. It is safe for concurrent use. Its errors are
// *wire.Status.
type Client struct {
	// ListKnownAddresses, unless nil, returns further nodes to try. Set it before the first call.
	ListKnownAddresses func() []string
	// Timeout, unless 0, bounds each request with its retries. Set it before the first call.
	Timeout time.Duration
	// MayRenewTimeout, unless nil, reports whether a request that no node has answered gets another Timeout, after it has had
	// renewalCount further ones. Set it before the first call.
	MayRenewTimeout func(renewalCount int) bool

	transport rpc.Transport
	addresses []string
	current   atomic.Pointer[answer]
}

// answer records which node answered last, and when.
type answer struct {
	address    string
	receivedAt time.Time
}

// NewClient returns a client that tries addresses in order and then stays with the node that answers.
func NewClient(transport rpc.Transport, addresses []string) *Client {
	client := &Client{transport: transport, addresses: slices.Clone(addresses)}
	client.current.Store(&answer{})
	return client
}

// Send performs one attempt of an operation at one address, and decodes the response into reply unless that is nil.
// An error that is not a *wire.Status comes from the transport or from ctx.
func Send(ctx context.Context, transport rpc.Transport, address string, timeout time.Duration, envelope Envelope, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return wire.NewError(wire.CodeInvalid, "encode the request of %s: %v", envelope.Operation, err)
	}
	body, err = exchangeCalls(ctx, transport, address, time.Now().Add(timeout), envelope, body)
	if err != nil || reply == nil {
		return err
	}
	if err := json.Unmarshal(body, reply); err != nil {
		return wire.NewError(wire.CodeInternal, "malformed reply to %s from %s: %v", envelope.Operation, address, err)
	}
	return nil
}

// exchangeCalls sends a request and answers its challenges until it has the result. A node that relays a command
// passes each challenge on to its own client first.
func exchangeCalls(ctx context.Context, transport rpc.Transport, address string, deadline time.Time, envelope Envelope, body []byte) ([]byte, error) {
	for answerCount := 0; ; answerCount++ {
		var challenge Challenge
		response, err := wire.Call(ctx, transport, address,
			rpc.Request{Method: wire.MethodAdmin, Header: wire.Encode(&envelope), Body: body, Timeout: time.Until(deadline)})
		if err == nil {
			_, err = wire.DecodeResponse(response, &challenge)
		}
		isRefused := errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrUnauthenticated) || wire.GetCode(err) == wire.CodeOverloaded
		if isRefused && answerCount > 1 {
			return nil, wire.NewError(wire.CodeOutcomeUnknown, "%s at %s was interrupted after its first change: %v", envelope.Operation, address, err)
		}
		if answerCount == 0 && wire.GetCode(err) == wire.CodeUnavailable && envelope.Operation != OperationDeleteBucket {
			return nil, unexecutedError{err}
		}
		if err != nil || challenge.ID == 0 {
			return response.Body, err
		}
		if err := cmp.Or(requester.CheckWaiting(ctx), ctx.Err()); err != nil {
			return nil, err
		}
		if !time.Now().Before(deadline) {
			return nil, rpc.ErrTimeout
		}
		envelope.ChallengeID, body = challenge.ID, nil
	}
}

// unexecutedError is the failure of an attempt that has answered no challenge. A command changes nothing before that,
// except a deletion that finds its bucket sealed.
type unexecutedError struct{ error }

func (e unexecutedError) Unwrap() error { return e.error }

func callOperation[Reply any](ctx context.Context, client *Client, operation string, request any) (*Reply, error) {
	reply := new(Reply)
	if err := client.executeOperation(ctx, operation, request, reply); err != nil {
		return nil, err
	}
	return reply, nil
}

// orderAddresses returns the addresses to try, from lastAddress on. With ListKnownAddresses, connected nodes come next,
// and then the seeds among a random sample of the others.
func (c *Client) orderAddresses(lastAddress string) []string {
	if c.ListKnownAddresses == nil {
		return rotateAddresses(c.addresses, max(slices.Index(c.addresses, lastAddress), 0))
	}
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.addresses, c.ListKnownAddresses()))))
	rand.Shuffle(len(addresses), func(first, second int) { addresses[first], addresses[second] = addresses[second], addresses[first] })
	var last, connected, others []string
	for _, address := range addresses {
		switch {
		case address == lastAddress:
			last = append(last, address)
		case c.transport.IsConnected(address):
			connected = append(connected, address)
		default:
			others = append(others, address)
		}
	}
	extraCount := 0
	return slices.DeleteFunc(slices.Concat(last, connected, others), func(address string) bool {
		if slices.Contains(c.addresses, address) {
			return false
		}
		extraCount++
		return extraCount > maxExtraAddressCount
	})
}

// callWithFailover tries the nodes in turn. isRepeated reports that an attempt before the last one may have been executed.
func (c *Client) callWithFailover(ctx context.Context, operation string, request, reply any) (isRepeated bool, err error) {
	for renewalCount := 0; ; renewalCount++ {
		mayHaveExecuted, isAnswered, err := c.callWithinTimeout(ctx, operation, request, reply)
		isRepeated = isRepeated || mayHaveExecuted
		if isAnswered || ctx.Err() != nil || c.MayRenewTimeout == nil || !c.MayRenewTimeout(renewalCount) {
			return isRepeated, err
		}
	}
}

// callWithinTimeout is callWithFailover without renewals. isAnswered reports that a node has returned a status.
func (c *Client) callWithinTimeout(ctx context.Context, operation string, request, reply any) (isRepeated, isAnswered bool, err error) {
	failure := wire.NewError(wire.CodeInvalid, "no node address is configured")
	last, refusalCount := c.current.Load(), 0
	addresses := c.orderAddresses(last.address)
	if c.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		defer cancel()
	}
	attemptLimit := passCount * len(addresses)
	for attempt := 0; attempt-refusalCount < attemptLimit && refusalCount < maxRefusalCount; attempt++ {
		address := addresses[attempt%len(addresses)]
		// The ping keeps a paused node from consuming the operation's timeout. Later passes omit it, for slow networks.
		shouldPing := attempt < len(addresses) && (attempt > 0 || time.Since(last.receivedAt) > livenessPeriod)
		var isSent bool
		if c.Timeout > 0 {
			address, isSent, err = c.sendToResponsiveNode(ctx, rotateAddresses(addresses, attempt), operation, request, reply)
		} else {
			isSent, err = c.sendAttempt(ctx, address, shouldPing, operation, request, reply)
		}
		status, isStatus := errors.AsType[*wire.Status](err)
		switch {
		case err == nil || isStatus && !isRetryable(status.Code):
			c.current.Store(&answer{address, time.Now()})
			return isRepeated, true, err
		case isStatus:
			failure, refusalCount = status, refusalCount+1
			delay := time.Duration(status.RetryAfterMicros)*time.Microsecond + clock.ComputeBackoff(refusalCount, 25*time.Millisecond, time.Second)
			_ = clock.Sleep(ctx, delay) // ctx is checked below.
		case errors.Is(err, rpc.ErrUnauthenticated):
			// Another node may already have received a new access key, so the remaining ones are tried.
			if refusalCount == 0 {
				failure = wire.NewError(wire.CodeDenied, "node %s: %v", address, err)
			}
		case refusalCount == 0 && failure.Code != wire.CodeDenied:
			failure = wire.NewError(wire.CodeUnavailable, "no node answered %s; the last one tried was %s: %v", operation, address, err)
		}
		if errors.Is(err, io.EOF) { // The node has closed the connection. A new handshake may give the reason, such as a revoked key.
			attemptLimit = passCount*len(addresses) + 1
		}
		_, isUnexecuted := errors.AsType[unexecutedError](err)
		isRepeated = isRepeated || isSent && !isUnexecuted && (!isStatus || status.Code != wire.CodeOverloaded)
		if ctx.Err() != nil {
			break
		}
	}
	return isRepeated, refusalCount > 0, failure
}

func (c *Client) sendAttempt(ctx context.Context, address string, shouldPing bool, operation string, request, reply any) (isSent bool, err error) {
	if shouldPing {
		if err := c.pingNode(ctx, address, pingTimeout); err != nil {
			return false, err
		}
	}
	timeout := GetTimeout(operation)
	if deadline, _ := ctx.Deadline(); c.Timeout > 0 {
		timeout = min(timeout, time.Until(deadline))
	}
	err = Send(ctx, c.transport, address, timeout, Envelope{Operation: operation, AccessKey: getAccessKey(ctx)}, request, reply)
	return !errors.Is(err, rpc.ErrNotSent) && !errors.Is(err, rpc.ErrUnauthenticated), err
}

func (c *Client) pingNode(ctx context.Context, address string, timeout time.Duration) error {
	return Send(ctx, c.transport, address, timeout, Envelope{Operation: OperationPing}, struct{}{}, nil)
}

// GetTimeout returns the timeout of one attempt of operation.
func GetTimeout(operation string) time.Duration {
	switch operation {
	case OperationInitialize, OperationRebalance, OperationDrainNode, OperationSplitBucket, OperationForceRecover, OperationFinalizeUpgrade:
		return longOperationTimeout
	}
	return defaultTimeout
}

func isRetryable(code wire.Code) bool {
	return code == wire.CodeUnavailable || code == wire.CodeOverloaded || code == wire.CodeOutcomeUnknown
}

// pollUntil calls check at a rising interval until it reports completion, fails with a code that is not retryable, or
// ctx ends. An outage of the cluster therefore does not end the wait.
func pollUntil(ctx context.Context, subject string, maxInterval time.Duration, check func() (isDone bool, err error)) error {
	for interval := 10 * time.Millisecond; ; interval = min(interval*3/2, maxInterval) {
		isDone, err := check()
		if isDone || err != nil && !isRetryable(wire.GetCode(err)) {
			return err
		}
		if clock.Sleep(ctx, interval) != nil {
			return wire.NewError(wire.CodeOutcomeUnknown, "stopped waiting for %s, which continues in the cluster: %v", subject, errors.Join(ctx.Err(), err))
		}
	}
}
