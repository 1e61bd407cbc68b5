package dispatch

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A parallel read saves the round trip in which a source confirms its entry with a peer. The dispatcher asks that peer at the
// same time, and so collects the quorum of R4 itself. It replaces one attempt of an operation, which gets only a confirmed
// answer. See journal/designs/parallel-reads.md.

const (
	// Below minParallelRoundTrip, a round trip is not worth a second request.
	minParallelRoundTrip = 500 * time.Microsecond
	// Reads that take maxParallelRoundTripCount round trips wait in queues, which a second request would lengthen. Those may be
	// in the network or in this process, where no node sees them.
	maxParallelRoundTripCount = 8
	// withheldOfferLifetime is for how long a node is asked for no vote after a reply without an offer.
	withheldOfferLifetime = 2 * time.Second
	// maxVoterIdleTime is how recently a node must have answered a client that asks for its vote. A rollback of the node
	// breaks only the connections that were used since its snapshot (R18), and clients have far more idle ones than peers.
	maxVoterIdleTime = 10 * time.Second
)

// voteOffer records the last Status.OffersVotes of one node.
type voteOffer struct {
	isOffered     atomic.Bool
	withheldUntil atomicTime
}

func (v *voteOffer) recordStatus(status *wire.Status, now time.Time) {
	if v.isOffered.Load() != status.OffersVotes {
		v.isOffered.Store(status.OffersVotes)
	}
	v.withheldUntil.update(!status.OffersVotes, now.Add(withheldOfferLifetime))
}

// voteLatency decides when a dispatcher hedges a request for a vote.
type voteLatency struct {
	estimate health.Estimate
	budget   health.HedgeBudget
}

func (l *voteLatency) getHedgeDelay() time.Duration {
	return max(l.estimate.GetTimeout(), l.budget.GetMinDelay(), health.MinTimeout)
}

func (l *voteLatency) recordAnswer(latency, hedgeDelay time.Duration, now time.Time) {
	l.estimate.AddSample(now, min(latency, hedgeDelayGrowth*hedgeDelay))
	l.budget.RecordAnswer(latency, hedgeDelay)
}

// sendRequest is Transport.Send for the attempt at chosen.
func (o *operation) sendRequest(chosen candidate, request rpc.Request, done func(rpc.Response, error)) {
	if read := o.planParallelRead(chosen); read != nil {
		read.request, read.done = request, done
		read.start(encodeAcceptingVote(o.call.request))
		return
	}
	o.dispatcher.options.Transport.Send(chosen.server.address, request, done)
}

// findSingleKey returns the key of a request that reads one entry with its body.
func findSingleKey(request wire.RoutedRequest) (key string, isFound bool) {
	switch request := request.(type) {
	case *wire.GetRequest:
		return request.Key, !request.IsHeadOnly
	case *wire.GetBatchRequest:
		if len(request.Queries) == 1 {
			return request.Queries[0].Key, true
		}
	}
	return "", false
}

// encodeAcceptingVote encodes a request that satisfies findSingleKey.
func encodeAcceptingVote(request wire.RoutedRequest) []byte {
	if get, isGet := request.(*wire.GetRequest); isGet {
		accepting := *get
		accepting.AcceptsVote = true
		return wire.Encode(&accepting)
	}
	accepting := *request.(*wire.GetBatchRequest)
	accepting.AcceptsVote = true
	return wire.Encode(&accepting)
}

// planParallelRead returns nil if chosen should confirm the read itself. It never causes a handshake.
func (o *operation) planParallelRead(chosen candidate) *parallelRead {
	d := o.dispatcher
	key, isSingle := findSingleKey(o.call.request)
	if !isSingle || !chosen.server.voteOffer.isOffered.Load() || !d.isRoundTripWorthSaving() || o.route == nil || o.call.isBulk ||
		chosen.isForwarded || o.isQuietClient() || o.isHot() {
		return nil
	}
	config, now := o.route.config, time.Now()
	holder := o.route.selectServer(chosen.server)
	if holder == 0 || !o.mayAskForVote(chosen.server, now) || o.route != o.partition.route.Load() || !config.DecidesKey(key) {
		return nil
	}
	var voters []*server
	selected := selection{operation: o, now: now}
	for index, source := range o.route.servers {
		if config.Sources[index].ServesClients() && config.HasQuorum(holder|routing.NewSet(index)) && !o.isExcluded(source) &&
			o.mayAskForVote(source, now) && !source.isUnreachable(now) {
			selected.considerServer(source, 0, false)
			voters = append(voters, source)
		}
	}
	if selected.best.server == nil {
		return nil
	}
	read := &parallelRead{dispatcher: d, route: o.route, key: key, holder: chosen.server, firstVoter: selected.best.server,
		startedAt: now, hedgeDelay: d.voteLatency.getHedgeDelay()}
	for _, voter := range voters {
		if voter != read.firstVoter {
			read.reserveVoter = voter
		}
	}
	return read
}

func (d *Dispatcher) isRoundTripWorthSaving() bool {
	roundTrip := d.getRoundTrip()
	return roundTrip >= minParallelRoundTrip && d.estimates[classRead].GetLatency() < maxParallelRoundTripCount*roundTrip
}

// mayAskForVote is false for this dispatcher's own node, whose ordinary read takes only one round trip too.
func (o *operation) mayAskForVote(source *server, now time.Time) bool {
	localAddress := o.dispatcher.options.LocalAddress
	return source.address != localAddress && source.voteOffer.withheldUntil.isBefore(now) &&
		(localAddress != "" || now.Sub(source.getAnswerTime()) < maxVoterIdleTime) && o.isConnected(source)
}

// selectServer returns the sources at the address of target.
func (r *route) selectServer(target *server) routing.Set {
	return r.config.SelectSources(func(source *routing.Source) bool { return source.Address == target.address })
}

// parallelRead is the state of one attempt. It does not refer to the operation, which it may outlive.
type parallelRead struct {
	dispatcher *Dispatcher
	route      *route
	key        string
	request    rpc.Request // The ordinary read.
	done       func(rpc.Response, error)
	// holder is asked for the body, and firstVoter for its vote. reserveVoter, which may be nil, gets the hedge of that request.
	holder, firstVoter, reserveVoter *server
	startedAt                        time.Time
	hedgeDelay                       time.Duration

	mutex        sync.Mutex
	response     rpc.Response     // Of holder, with holderVote.
	holderVote   *wire.ReadVote   // nil until holder has sent an unconfirmed answer.
	votes        []*wire.ReadVote // Of the other sources that have answered. nil stands for an answer without a vote.
	hedgeTimer   *time.Timer
	isHedged     bool
	hasFallback  bool
	isTerminated bool
}

func (r *parallelRead) start(header []byte) {
	request := r.request
	request.Header = header
	r.dispatcher.options.Transport.Send(r.holder.address, request, r.handleBody)
	r.requestVote(r.firstVoter, false)
}

func (r *parallelRead) requestVote(voter *server, isHedge bool) {
	d, config, sent := r.dispatcher, r.route.config, health.Request{SentAt: time.Now()}
	header := wire.Encode(&wire.ReadVoteRequest{Target: wire.Target{PartitionID: config.PartitionID, ConfigVersion: config.Version}, Key: r.key})
	request := rpc.Request{Method: wire.MethodReadVote, Header: header, Timeout: r.request.Timeout, Flow: r.request.Flow, IsRetry: r.request.IsRetry || isHedge}
	voter.endpoint.BeginRequest(sent)
	d.options.Transport.Send(voter.address, request, func(response rpc.Response, err error) {
		d.recordLiveness(voter, sent, response.IsLocal, err)
		var status *wire.Status
		if now := time.Now(); err == nil {
			status, _ = wire.DecodeResponse(response, nil)
			if voter.voteOffer.recordStatus(status, now); status.Code == wire.CodeOK {
				d.voteLatency.recordAnswer(now.Sub(sent.SentAt), r.hedgeDelay, now)
			}
		}
		r.reportAttempt(wire.MethodReadVote, voter, sent.SentAt, status, err)
		r.handleVote(status, isHedge)
	})
}

// handleVote receives the answer to a ReadVoteRequest, or nil if the transport has failed.
func (r *parallelRead) handleVote(status *wire.Status, isHedge bool) {
	r.mutex.Lock()
	var vote *wire.ReadVote
	if status != nil {
		vote = status.Vote
	} else if r.reserveVoter != nil && !r.isHedged && !r.isTerminated {
		r.hedgeAndUnlock()
		return
	}
	if isHedge && len(r.votes) == 0 && vote != nil {
		r.firstVoter.avoidedUntil.store(time.Now().Add(avoidanceDuration))
	}
	r.votes = append(r.votes, vote)
	r.advanceAndUnlock()
}

func (r *parallelRead) reportAttempt(method rpc.Method, target *server, startedAt time.Time, status *wire.Status, err error) {
	if config, report := r.route.config, r.dispatcher.options.OnAttempt; report != nil {
		report(Attempt{Address: target.address, Method: method, Bucket: config.Name, PartitionID: config.PartitionID, Key: r.key,
			ConfigVersion: config.Version, StartedAt: startedAt, Status: status, Err: err})
	}
}

// handleBody passes on any result but an unconfirmed answer.
func (r *parallelRead) handleBody(response rpc.Response, err error) {
	if err == nil {
		if status, _ := wire.DecodeResponse(response, nil); status.Vote != nil {
			r.mutex.Lock()
			r.response, r.holderVote = response, status.Vote
			r.advanceAndUnlock()
			return
		}
	}
	r.terminate(response, err)
}

// hasQuorum reports whether the voters that hold the version of holderVote form a quorum (R1, R4).
func hasQuorum(config *routing.Config, holderVote *wire.ReadVote, votes []*wire.ReadVote) bool {
	selectVoter := func(vote *wire.ReadVote) routing.Set {
		if vote != nil && vote.Version == holderVote.Version {
			if index := config.FindIndex(vote.NodeID); index >= 0 && config.IsVoter(index, routing.Standing{Incarnation: vote.Incarnation}) {
				return routing.NewSet(index)
			}
		}
		return 0
	}
	holder, others := selectVoter(holderVote), routing.Set(0)
	for _, vote := range votes {
		others |= selectVoter(vote)
	}
	return holder != 0 && config.HasQuorum(holder|others)
}

// advanceAndUnlock follows each answer.
func (r *parallelRead) advanceAndUnlock() {
	switch {
	case r.isTerminated || r.holderVote == nil:
	case hasQuorum(r.route.config, r.holderVote, r.votes):
		r.mutex.Unlock()
		r.terminate(r.response, nil)
		return
	case len(r.votes) > 0:
		r.fallBackAndUnlock()
		return
	default:
		r.hedgeTimer = time.AfterFunc(r.hedgeDelay-time.Since(r.startedAt), r.handleTimeout)
	}
	r.mutex.Unlock()
}

// handleTimeout runs while the body waits for a vote. It first asks the reserve voter, if there is one. After another delay it
// falls back, because holder may reach sources that this dispatcher does not.
func (r *parallelRead) handleTimeout() {
	r.mutex.Lock()
	switch {
	case r.isTerminated || r.hasFallback:
		r.mutex.Unlock()
	case r.isHedged:
		r.fallBackAndUnlock()
	default:
		r.hedgeTimer.Reset(r.hedgeDelay)
		r.hedgeAndUnlock()
	}
}

func (r *parallelRead) hedgeAndUnlock() {
	r.isHedged = true
	if r.mutex.Unlock(); r.reserveVoter != nil {
		r.requestVote(r.reserveVoter, true)
	}
}

// fallBackAndUnlock sends the ordinary read to holder, once.
func (r *parallelRead) fallBackAndUnlock() {
	hadFallback := r.hasFallback
	r.hasFallback = true
	if r.mutex.Unlock(); hadFallback {
		return
	}
	request := r.request
	request.Timeout = max(request.Timeout-time.Since(r.startedAt), time.Millisecond)
	r.reportAttempt(request.Method, r.holder, r.startedAt, new(wire.Status), nil) // The operation reports only the last request.
	r.dispatcher.options.Transport.Send(r.holder.address, request, r.terminate)
}

// terminate reports the first result, and ignores a later one.
func (r *parallelRead) terminate(response rpc.Response, err error) {
	r.mutex.Lock()
	wasTerminated := r.isTerminated
	if r.isTerminated = true; r.hedgeTimer != nil {
		r.hedgeTimer.Stop()
	}
	if r.mutex.Unlock(); !wasTerminated {
		r.done(response, err)
	}
}
