package addressbook

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// The interval between rounds doubles while they bring no news.
	minRoundInterval = 100 * time.Millisecond
	maxRoundInterval = 2 * time.Second
	exchangeTimeout  = 2 * time.Second
)

// Exchanger trades claims with other nodes while its book has suspects. Otherwise it sends nothing.
type Exchanger struct {
	Book      *Book
	Identity  *wire.Identity
	Transport rpc.Transport // Names the cluster in each request.
	Seeds     []string
	Logger    *slog.Logger
	// ListNodes returns all nodes, and ListPeers those that share a bucket with this one, at their listed addresses.
	ListNodes, ListPeers func() map[routing.NodeID]string
	// OnMisdirected receives the address of a node that has refused an exchange as another node's or cluster's. It must not block.
	OnMisdirected func(address string)

	announced    Claim
	seedIndex    int
	contacts     ContactLimiter
	nodeCount    int    // At the last sample.
	tradedDigest uint64 // Of the book then.
	logLimiter   rate.Sometimes
}

// Register adds the handler of wire.MethodExchangeAddresses.
func (e *Exchanger) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodExchangeAddresses, func(_ context.Context, call *rpc.Call, request *exchangeRequest) (wire.Reply, error) {
		if clusterID := e.Identity.GetClusterID(); clusterID == 0 || clusterID != call.Recipient.ClusterID {
			return wire.Reply{}, wire.NewError(wire.CodeUnavailable, "node %s or its caller has not joined a cluster", e.Book.self.NodeID)
		}
		e.Book.AddClaims(request.Sender)
		return wire.Reply{Message: &exchangeReply{e.Book.listClaims(request.Digest)}}, nil
	})
}

// Run exchanges claims until ctx ends. Its first round fetches those that were issued while the node was down.
func (e *Exchanger) Run(ctx context.Context) {
	e.Seeds = slices.DeleteFunc(slices.Clone(e.Seeds), func(seed string) bool { return seed == e.Book.self.Address })
	e.seedIndex, e.logLimiter.Interval = rand.N(len(e.Seeds)+1), time.Minute
	for interval, isNeeded := minRoundInterval, true; e.Book.refuteDispute() == nil; {
		e.announceOwnClaim()
		probes, hasSuspects := e.Book.beginProbes()
		e.sendProbes(probes)
		if (isNeeded || hasSuspects) && e.Identity.GetClusterID() != 0 {
			e.askOtherNodes()
		}
		var nextRound <-chan time.Time
		if isNeeded = false; hasSuspects {
			nextRound = time.After(clock.AddJitter(interval))
		}
		select {
		case <-nextRound:
			interval = min(2*interval, maxRoundInterval)
		case <-e.Book.changed:
			interval, isNeeded = minRoundInterval, true
			_ = clock.Sleep(ctx, minRoundInterval) // Changes come in bursts. The next select meets the end of ctx.
		case <-ctx.Done():
			return
		}
	}
}

// announceOwnClaim has every peer probed after this node has issued a claim, since each probe carries it.
func (e *Exchanger) announceOwnClaim() {
	if own := e.Book.GetOwnClaim(); own.Generation > 0 && own != e.announced {
		e.announced = own
		for nodeID, address := range e.ListPeers() {
			e.Book.AddSuspect(nodeID, address)
		}
	}
}

func (e *Exchanger) sendProbes(probes []probe) {
	for _, next := range probes {
		address := e.Book.Resolve(next.nodeID, next.listedAddress)
		e.sendExchange(next.nodeID, address, func(response rpc.Response, err error) {
			e.Book.endProbe(next, err == nil && !wire.IsMisdirected(response))
		})
		if address != next.listedAddress { // The node may be back there, and have forgotten its claim.
			e.sendExchange(next.nodeID, next.listedAddress, func(rpc.Response, error) {})
		}
	}
}

// askOtherNodes trades claims with a seed and two other nodes. It does not wait for their answers. In a large cluster
// it omits most rounds without new claims: after a power cut every node has suspects.
func (e *Exchanger) askOtherNodes() {
	digest := e.Book.getDigest()
	if !e.contacts.ReserveContact(e.nodeCount) && digest == e.tradedDigest {
		return
	}
	e.tradedDigest = digest
	if e.seedIndex++; len(e.Seeds) > 0 {
		seed := e.Seeds[e.seedIndex%len(e.Seeds)]
		e.sendExchange("", seed, func(response rpc.Response, _ error) {
			if wire.IsMisdirected(response) {
				e.logLimiter.Do(func() { e.Logger.Warn("a node of --join belongs to another cluster", "address", seed) })
			}
		})
	}
	for _, address := range e.sampleAddresses() {
		e.sendExchange("", address, func(rpc.Response, error) {})
	}
}

// sampleAddresses returns the address of a random node that may be reachable, and that of a random unreachable one, which
// another node of the cluster may have taken over.
func (e *Exchanger) sampleAddresses() (sample []string) {
	unreachable, groups := e.Book.listUnreachable(), map[bool][]string{}
	nodes := e.ListNodes()
	e.nodeCount = len(nodes)
	for nodeID, address := range nodes {
		if _, isUnreachable := slices.BinarySearch(unreachable, nodeID); nodeID != e.Book.self.NodeID {
			groups[isUnreachable] = append(groups[isUnreachable], e.Book.Resolve(nodeID, address))
		}
	}
	for _, addresses := range groups {
		sample = append(sample, addresses[rand.N(len(addresses))])
	}
	return sample
}

// sendExchange trades claims with nodeID at address, or with any node of the cluster there if nodeID is "".
func (e *Exchanger) sendExchange(nodeID routing.NodeID, address string, done func(rpc.Response, error)) {
	request := rpc.Request{Method: wire.MethodExchangeAddresses, Timeout: exchangeTimeout, Recipient: rpc.Recipient{NodeHash: wire.HashNodeID(nodeID)},
		Header: wire.Encode(&exchangeRequest{Sender: e.Book.GetOwnClaim(), Digest: e.Book.getDigest()})}
	e.Transport.Send(address, request, func(response rpc.Response, err error) {
		var reply exchangeReply
		if err == nil {
			if _, refusal := wire.DecodeResponse(response, &reply); refusal == nil {
				e.Book.AddClaims(reply.Claims...)
			} else if wire.IsMisdirected(response) {
				e.OnMisdirected(address)
			}
		}
		done(response, err)
	})
}
