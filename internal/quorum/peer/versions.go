package peer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/paxos"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/consensus"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	maxBatchQueries = 1024
	// A batch is sent while others are in flight if it has minPipelinedQueries, which are worth two packets. A smaller one
	// is sent once per smallBatchInterval, in bursts of up to smallBatchBurst. So a quiet node does not wait for the
	// previous answer, and a busy one still forms batches (journal/measurements/tail-latency.md).
	minPipelinedQueries = 16
	smallBatchInterval  = 10 * time.Millisecond
	smallBatchBurst     = 6
	maxInFlightBatches  = 8
	// While the connection is paced, batches share its packets. To wait for the one in flight would double the delay.
	maxPacedBatches     = 64
	maxQueuedQueries    = 16 * maxBatchQueries
	batchTimeout        = time.Second
	spaceReportLifetime = time.Second
	// maxStalledRoundCount rounds may wait for a quorum that is silent. Each holds one of the node's admission slots, which
	// other buckets need.
	maxStalledRoundCount = 256
)

// VersionRound describes one round of version queries.
type VersionRound struct {
	Config *routing.Config
	Key    string
	// AcceptsDamage also completes a read whose highest version a quorum holds damaged. Holders is then empty.
	AcceptsDamage bool
	IsRead        bool
	Write         wire.WriteKind
	// See wire.VersionQuery.
	IsForToken     bool
	PriorityMillis uint32
	Prepare        *paxos.Ballot
	// Excluded are not asked, because they have failed to send the value that they reported.
	Excluded routing.Set
	// Known holds this node's own answer, if the caller has read it since the client's request arrived.
	Known consensus.Versions
}

// GetQuery returns the query that each source receives.
func (r *VersionRound) GetQuery() wire.VersionQuery {
	return wire.VersionQuery{Fence: wire.NewFence(r.Config), Key: r.Key, Write: r.Write, IsForToken: r.IsForToken, PriorityMillis: r.PriorityMillis,
		Prepare: r.Prepare}
}

// needsMoreAnswers reports whether further answers to a complete round could spare its caller a Paxos phase or a write-back.
func (r *VersionRound) needsMoreAnswers(versions *consensus.Versions) bool {
	if !r.IsRead {
		return false
	}
	pending := versions.FindPending(r.Config, r.Key)
	return pending != nil && !pending.IsDurable(r.Config) || r.Prepare != nil && !versions.HasPromises(r.Config)
}

type versionResult struct {
	index   int
	isVoter bool
	answer  wire.VersionAnswer
	err     error
}

type versionWaiter struct {
	round     *VersionRound
	index     int
	hasPushed bool
	// One of these receives the result.
	results      chan<- versionResult
	confirmation *Confirmation
}

// CollectVersions asks the fastest quorum for a key's version, and the other voters too if one is slow or fails.
// Errors are those of Gather, and CodeDiskFull.
func (c *Caller) CollectVersions(ctx context.Context, round *VersionRound) (consensus.Versions, error) {
	config, versions := round.Config, round.Known
	if silent := c.selectSilent(config); silent != 0 && !config.HasQuorum(config.GetPossibleVoters()&^silent) {
		defer c.stalledRoundCount.Add(-1)
		if c.stalledRoundCount.Add(1) > maxStalledRoundCount {
			return versions, DescribeFailure(config, silent, 0, 0, make([]error, len(config.Sources)))
		}
	}
	results := make(chan versionResult, len(config.Sources))
	sent, answered := versions.Voters|round.Excluded, versions.Voters|round.Excluded
	sendTo := func(targets routing.Set) {
		for index := range (targets &^ sent).All() {
			c.getVersionQueue(config.Sources[index].NodeID).addWaiter(versionWaiter{round: round, index: index, results: results})
		}
		sent |= targets
	}
	sendTo(c.SelectQuorum(config))
	hedge := time.NewTimer(c.computeHedgeDelay(config, sent&^answered))
	defer hedge.Stop()
	var errs [routing.MaxSourceCount]error
	// A complete round is extended by one hedge delay if it needs more answers.
	for isExtended, hasExpired := false, false; ; {
		// An accepted value above a damaged entry completes a read too.
		isComplete := versions.IsComplete(config, round.IsRead) || round.IsRead && config.HasQuorum(versions.Voters) && versions.FindPending(config, round.Key) != nil
		switch isDamaged := !isComplete && round.AcceptsDamage && config.HasQuorum(versions.Reporters); {
		case isComplete || isDamaged:
			mayWait := !hasExpired && round.needsMoreAnswers(&versions)
			if mayWait && !isExtended {
				sendTo(config.GetPossibleVoters()) // A source with a slow disk counts as unreachable, but answers a query.
				hedge.Reset(c.computeHedgeDelay(config, c.SelectReachable(config, sent&^answered)))
				isExtended = true
			}
			if !mayWait || answered == sent {
				if isDamaged {
					versions.Holders = 0
				}
				return versions, nil
			}
		case versions.Full != 0 && !config.HasQuorum(config.GetMembers()&^versions.Full):
			return versions, describeFullSources(config, versions.Full)
		default:
			for index := range versions.Full.All() {
				errs[index] = errLacksSpace
			}
			if answered != versions.Voters&^versions.Full || answered == sent {
				sendTo(config.GetPossibleVoters())
			}
			if answered == sent {
				return versions, DescribeFailure(config, config.GetMembers(), versions.Intact&^versions.Full, answered|config.GetMembers()&^sent, errs[:])
			}
		}
		select {
		case result := <-results:
			if newer := GetNewerConfig(config, result.err); newer != nil {
				return versions, c.followRedirect(newer)
			}
			answered |= routing.NewSet(result.index)
			if errs[result.index] = result.err; result.isVoter {
				versions.Add(result.index, &result.answer)
			}
		case <-hedge.C:
			hasExpired = isExtended
			sendTo(config.GetPossibleVoters())
		case <-ctx.Done():
			return versions, DescribeFailure(config, sent, versions.Intact&^versions.Full, answered, errs[:])
		}
	}
}

var errLacksSpace = wire.NewError(wire.CodeDiskFull, "its disk is nearly full")

func describeFullSources(config *routing.Config, full routing.Set) error {
	var nodeIDs []routing.NodeID
	for index := range full.All() {
		nodeIDs = append(nodeIDs, config.Sources[index].NodeID)
	}
	return wire.NewError(wire.CodeDiskFull, "nodes %v of bucket %s have nearly full disks", nodeIDs, config.Name)
}

// HasReportedSpace reports whether the last version reply of nodeID is recent, and said that it takes uploads.
func (c *Caller) HasReportedSpace(nodeID routing.NodeID) bool {
	return clock.ToMonotonic(time.Now()) < c.getVersionQueue(nodeID).hasSpaceUntil.Load()
}

// versionQueue batches the queries to one peer. Most small batches wait for those in flight, so batches grow with the load.
// A query never joins a batch that has been sent, so its answer is produced after the client's request arrived.
type versionQueue struct {
	caller        *Caller
	nodeID        routing.NodeID
	hasSpaceUntil atomic.Int64

	mutex           sync.Mutex
	waiters         []versionWaiter
	batches         []*versionBatch // In flight, oldest first.
	isSendScheduled bool
	smallBatchDueAt time.Time // When the allowance for small batches is whole again.

	// These hedge the confirmations.
	hedgeTimer   *time.Timer
	isTimerArmed bool
	isSlow       bool // The oldest batch has been in flight past its hedgeAt.
}

type versionBatch struct {
	waiters         []versionWaiter
	sentAt, hedgeAt time.Time
	hedgeDelay      time.Duration
}

func (q *versionQueue) getHedgeDelay() time.Duration {
	return q.caller.GetHedgeDelay(q.nodeID)
}

func (c *Caller) getVersionQueue(nodeID routing.NodeID) *versionQueue {
	queue, isFound := c.queues.Load(nodeID)
	if !isFound {
		queue, _ = c.queues.LoadOrStore(nodeID, &versionQueue{caller: c, nodeID: nodeID})
	}
	return queue.(*versionQueue)
}

func (q *versionQueue) addWaiter(waiter versionWaiter) {
	q.mutex.Lock()
	if q.isSlow && waiter.confirmation != nil {
		defer waiter.confirmation.sendHedge() // This peer is asked too, because the other one may be silent.
	}
	if len(q.waiters) >= maxQueuedQueries {
		q.mutex.Unlock()
		waiter.failQuery(wire.NewError(wire.CodeOverloaded, "%d version queries are queued", maxQueuedQueries))
		return
	}
	q.waiters = append(q.waiters, waiter)
	q.scheduleBatchAndUnlock()
}

func (q *versionQueue) scheduleBatchAndUnlock() {
	isDue := !q.isSendScheduled && len(q.waiters) > 0 && (len(q.batches) == 0 ||
		len(q.batches) < maxPacedBatches && q.caller.EventLoop.GetWriteInterval() > 0 ||
		len(q.batches) < maxInFlightBatches && (len(q.waiters) >= minPipelinedQueries || q.reserveSmallBatch()))
	q.isSendScheduled = q.isSendScheduled || isDue
	q.mutex.Unlock()
	if isDue {
		q.caller.EventLoop.Defer(q.sendBatch)
	}
}

// reserveSmallBatch reports whether a small batch may join those in flight. The caller holds the mutex.
func (q *versionQueue) reserveSmallBatch() bool {
	now := time.Now()
	debt := max(q.smallBatchDueAt.Sub(now), 0) + smallBatchInterval
	if debt > smallBatchBurst*smallBatchInterval {
		return false
	}
	q.smallBatchDueAt = now.Add(debt)
	return true
}

// takeBatch puts the next batch in flight, or returns nil if nobody waits. The caller holds the mutex.
func (q *versionQueue) takeBatch() *versionBatch {
	q.waiters = slices.DeleteFunc(q.waiters, func(w versionWaiter) bool { return w.confirmation != nil && w.confirmation.isDone.Load() })
	count := min(len(q.waiters), maxBatchQueries)
	if count == 0 {
		return nil
	}
	batch := &versionBatch{waiters: q.waiters[:count:count], sentAt: time.Now(), hedgeDelay: q.getHedgeDelay()}
	batch.hedgeAt = batch.sentAt.Add(batch.hedgeDelay)
	if q.waiters = q.waiters[count:]; len(q.waiters) == 0 {
		q.waiters = make([]versionWaiter, 0, count+count/2)
	}
	q.batches = append(q.batches, batch)
	q.armHedgeTimer()
	return batch
}

// endBatch postpones the hedge of the next batch after an answer. A peer that keeps answering is only busy, and hedges would
// add packets when they cost most.
func (q *versionQueue) endBatch(batch *versionBatch, isAnswered bool) {
	if isAnswered {
		q.caller.hedgeBudget.RecordAnswer(time.Since(batch.sentAt), batch.hedgeDelay)
	}
	q.mutex.Lock()
	index := slices.Index(q.batches, batch)
	if q.batches = slices.Delete(q.batches, index, index+1); index == 0 {
		if q.isSlow = false; isAnswered && len(q.batches) > 0 {
			q.batches[0].hedgeAt = time.Now().Add(q.getHedgeDelay())
		}
		q.armHedgeTimer()
	}
	q.scheduleBatchAndUnlock()
}

func (q *versionQueue) sendBatch() {
	q.mutex.Lock()
	batch := q.takeBatch()
	q.isSendScheduled = false
	q.mutex.Unlock()
	if batch == nil {
		return
	}
	messages := wire.AcquireVersionMessages()
	for _, waiter := range batch.waiters {
		messages.Request.Queries = append(messages.Request.Queries, waiter.round.GetQuery())
	}
	header := wire.Encode(&messages.Request)
	messages.Release()
	first := &batch.waiters[0]
	q.caller.GetTransport(q.nodeID).Send(first.round.Config.Sources[first.index].Address,
		rpc.Request{Method: wire.MethodVersions, Header: header, Timeout: batchTimeout},
		func(response rpc.Response, err error) {
			q.endBatch(batch, err == nil)
			q.deliverAnswers(batch.waiters, response, err)
		})
}

func (q *versionQueue) deliverAnswers(batch []versionWaiter, response rpc.Response, err error) {
	messages := wire.AcquireVersionMessages()
	defer messages.Release()
	reply := &messages.Reply
	if err == nil {
		_, err = wire.DecodeResponse(response, reply)
	}
	if err == nil && len(reply.Answers) != len(batch) {
		err = wire.NewError(wire.CodeInternal, "%d answers to %d version queries", len(reply.Answers), len(batch))
	}
	if q.caller.Promises != nil {
		q.caller.Promises.ObserveRound(reply.HighestRound)
	}
	if reply.IsNearlyFull {
		q.hasSpaceUntil.Store(0)
	} else if err == nil {
		q.hasSpaceUntil.Store(clock.ToMonotonic(time.Now().Add(spaceReportLifetime)))
	}
	for position, waiter := range batch {
		if err != nil {
			waiter.failQuery(err)
		} else {
			q.deliverAnswer(waiter, reply, &reply.Answers[position])
		}
	}
}

func (q *versionQueue) deliverAnswer(waiter versionWaiter, reply *wire.VersionsReply, answer *wire.VersionAnswer) {
	config := waiter.round.Config
	switch err := checkNodeID(&config.Sources[waiter.index], reply.NodeID); {
	case err != nil:
		waiter.failQuery(err)
	case answer.Code == wire.CodeOK:
		isVoter := config.IsVoter(waiter.index, routing.Standing{Incarnation: reply.Incarnation})
		waiter.deliverResult(versionResult{index: waiter.index, isVoter: isVoter, answer: *answer})
	case answer.Code == wire.CodeUnknownBucket && !waiter.hasPushed && waiter.confirmation == nil:
		retry := waiter
		retry.hasPushed = true
		q.caller.PushConfig(&config.Sources[waiter.index], config, func(error) { q.addWaiter(retry) })
	default:
		waiter.failQuery(&wire.Status{Code: answer.Code, Config: answer.Config})
	}
}

func (w versionWaiter) failQuery(err error) { w.deliverResult(versionResult{index: w.index, err: err}) }

func (w versionWaiter) deliverResult(result versionResult) {
	if w.confirmation != nil {
		w.confirmation.finishRound(result)
	} else {
		w.results <- result
	}
}
