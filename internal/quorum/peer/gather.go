package peer

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/tinylib/msgp/msgp"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ErrPreempted ends a Paxos phase in which too few sources granted the ballot.
var ErrPreempted = wire.NewError(wire.CodeUnavailable, "another proposal has a higher ballot")

// Request is one fenced request to several sources of Config.
type Request struct {
	Config  *routing.Config
	Targets routing.Set
	// Reserves receive the request only if a target fails or has not answered after its hedge delay plus HedgeDelay,
	// which allows for the work of a request beyond that of a version query.
	Reserves   routing.Set
	HedgeDelay time.Duration
	Method     rpc.Method
	Message    msgp.Marshaler
	Body       []byte
	Timeout    time.Duration // DefaultTimeout if 0.
	IsBulk     bool
	Deferrable routing.Set // The targets whose request has rpc.Request.IsDeferrable.
	// BodyChecksums may be nil; see rpc.Request.
	BodyChecksums *object.BlockChecksums
}

// Replies holds the successful replies to one Request. The slices are indexed like Config.Sources.
type Replies[Reply any] struct {
	Responders, Voters, Acceptors, Lost routing.Set
	Failed                              routing.Set
	Messages                            []*Reply
	Bodies                              [][]byte
	Errors                              []error
}

// ReplyPointer is a pointer to a reply that embeds wire.Vote.
type ReplyPointer[Reply any] interface {
	*Reply
	msgp.Unmarshaler
	GetVote() *wire.Vote
}

type outcome[Reply any] struct {
	index   int
	message *Reply
	body    []byte
	err     error
}

// Gather sends request and collects replies until isComplete returns true. Requests still in flight then go on. If a
// source has a newer config, Gather installs it and returns that source's CodeRedirect. If every source has answered
// or failed first, or ctx ends, it returns CodeUnavailable. It returns the replies so far in every case.
func Gather[Reply any, Pointer ReplyPointer[Reply]](ctx context.Context, caller *Caller, request Request, isComplete func(*Replies[Reply]) bool) (*Replies[Reply], error) {
	return Send[Reply, Pointer](caller, request)(ctx, isComplete)
}

// gathering is one Request in progress.
type gathering[Reply any, Pointer ReplyPointer[Reply]] struct {
	caller         *Caller
	request        Request
	encoded        rpc.Request
	sent           routing.Set
	outcomes       chan outcome[Reply]  // Has room for all.
	observeOutcome func(outcome[Reply]) // Optional. It follows the send on outcomes.
}

func newGathering[Reply any, Pointer ReplyPointer[Reply]](caller *Caller, request Request) *gathering[Reply, Pointer] {
	return &gathering[Reply, Pointer]{caller: caller, request: request, outcomes: make(chan outcome[Reply], len(request.Config.Sources)),
		encoded: rpc.Request{Method: request.Method, Header: wire.Encode(request.Message), Body: request.Body,
			Timeout: cmp.Or(request.Timeout, DefaultTimeout), IsBulk: request.IsBulk, BodyChecksums: request.BodyChecksums}}
}

func (g *gathering[Reply, Pointer]) sendTo(targets routing.Set) {
	targets &^= g.sent
	g.sent |= targets
	for index := range targets.All() {
		g.sendFenced(index, true)
	}
}

func (g *gathering[Reply, Pointer]) reportOutcome(result outcome[Reply]) {
	if g.outcomes <- result; g.observeOutcome != nil {
		g.observeOutcome(result)
	}
}

func (g *gathering[Reply, Pointer]) collectReplies(ctx context.Context, isComplete func(*Replies[Reply]) bool) (*Replies[Reply], error) {
	request := &g.request
	config, sourceCount := request.Config, len(request.Config.Sources)
	replies := &Replies[Reply]{Messages: make([]*Reply, sourceCount), Bodies: make([][]byte, sourceCount), Errors: make([]error, sourceCount)}
	var hedge <-chan time.Time
	if request.Reserves&^g.sent != 0 {
		timer := time.NewTimer(g.caller.computeHedgeDelay(config, request.Targets) + request.HedgeDelay)
		defer timer.Stop()
		hedge = timer.C
	}
	for !isComplete(replies) {
		if replies.Failed != 0 || replies.Responders == g.sent {
			g.sendTo(request.Reserves)
		}
		if replies.Responders|replies.Failed == g.sent {
			return replies, DescribeFailure(config, g.sent, replies.Voters, replies.Responders, replies.Errors)
		}
		select {
		case result := <-g.outcomes:
			if newer := GetNewerConfig(config, result.err); newer != nil {
				return replies, g.caller.followRedirect(newer)
			}
			addOutcome[Reply, Pointer](replies, config, result)
		case <-hedge:
			g.sendTo(request.Reserves)
		case <-ctx.Done():
			return replies, DescribeFailure(config, g.sent, replies.Voters, replies.Responders, replies.Errors)
		}
	}
	return replies, nil
}

// Call sends request to the one source at index, and returns that source's own error if it fails. index may be the result of
// Config.FindIndex for a node that is no source.
func Call[Reply any, Pointer ReplyPointer[Reply]](ctx context.Context, caller *Caller, index int, request Request) (*Reply, []byte, error) {
	if index < 0 {
		return nil, nil, wire.NewError(wire.CodeUnavailable, "the node is no source of config version %d", request.Config.Version)
	}
	request.Targets = routing.NewSet(index)
	replies, err := Gather[Reply, Pointer](ctx, caller, request, func(replies *Replies[Reply]) bool { return replies.Responders != 0 })
	if replies.Errors[index] != nil {
		err = replies.Errors[index]
	}
	return replies.Messages[index], replies.Bodies[index], err
}

// Probe asks targets for their standing under config, which they install first if they are behind. It waits until
// isComplete returns true; if that is nil, until all have answered.
func (c *Caller) Probe(ctx context.Context, config *routing.Config, targets routing.Set, isComplete func(*Replies[wire.Vote]) bool) (*Replies[wire.Vote], error) {
	if isComplete == nil {
		isComplete = func(replies *Replies[wire.Vote]) bool { return replies.Responders == targets }
	}
	return Gather(ctx, c, Request{Config: config, Targets: targets, Method: wire.MethodProbe, Message: new(wire.NewFence(config))}, isComplete)
}

func (c *Caller) followRedirect(newer *routing.Config) error {
	if err := c.Install(newer); err != nil {
		return err
	}
	return &wire.Status{Code: wire.CodeRedirect, Config: newer}
}

func addOutcome[Reply any, Pointer ReplyPointer[Reply]](replies *Replies[Reply], config *routing.Config, result outcome[Reply]) {
	member := routing.NewSet(result.index)
	if result.err != nil {
		replies.Failed |= member
		replies.Errors[result.index] = result.err
		return
	}
	replies.Responders |= member
	replies.Messages[result.index], replies.Bodies[result.index] = result.message, result.body
	standing := Pointer(result.message).GetVote().Standing
	if config.IsVoter(result.index, standing) {
		replies.Voters |= member
	}
	if config.IsAcceptor(result.index, standing) {
		replies.Acceptors |= member
	}
	if standing.IsLost {
		replies.Lost |= member
	}
}

// sendFenced sends to one source. If that source is behind and mayPush is set, it pushes the config and sends again.
func (g *gathering[Reply, Pointer]) sendFenced(index int, mayPush bool) {
	caller, config := g.caller, g.request.Config
	source := &config.Sources[index]
	if len(g.encoded.Body) > 0 && caller.shouldSkipSource(config, index) {
		g.reportOutcome(outcome[Reply]{index: index, err: errLagging})
		return
	}
	encoded := g.encoded
	encoded.IsDeferrable = g.request.Deferrable.Contains(index)
	caller.GetTransport(source.NodeID).Send(source.Address, encoded, func(response rpc.Response, err error) {
		message := new(Reply)
		if err != nil {
			err = wire.NewError(wire.CodeUnavailable, "%v", err)
		} else if _, err = wire.DecodeResponse(response, Pointer(message)); err == nil {
			err = checkNodeID(source, Pointer(message).GetVote().NodeID)
		}
		if !mayPush || wire.GetCode(err) != wire.CodeUnknownBucket {
			g.reportOutcome(outcome[Reply]{index, message, response.Body, err})
			return
		}
		caller.PushConfig(source, config, func(err error) {
			if err != nil {
				g.reportOutcome(outcome[Reply]{index: index, err: wire.NewError(wire.CodeUnavailable, "push config: %v", err)})
				return
			}
			g.sendFenced(index, false)
		})
	})
}

func checkNodeID(source *routing.Source, nodeID routing.NodeID) error {
	if nodeID != source.NodeID {
		return wire.NewError(wire.CodeUnavailable, "address %s belongs to node %s", source.Address, nodeID)
	}
	return nil
}

// DescribeFailure returns the CodeUnavailable error that says why each source in asked did not count as a voter.
func DescribeFailure(config *routing.Config, asked, voters, responders routing.Set, errs []error) error {
	var causes []string
	for index := range (asked &^ voters).All() {
		cause := "no reply"
		if errs[index] != nil {
			cause = errs[index].Error()
		} else if responders.Contains(index) {
			cause = "has not recovered"
		}
		causes = append(causes, fmt.Sprintf("node %s: %s", config.Sources[index].NodeID, cause))
	}
	return wire.NewError(wire.CodeUnavailable, "too few sources of bucket %s agreed at config version %d (%s)",
		config.Name, config.Version, strings.Join(causes, "; "))
}
