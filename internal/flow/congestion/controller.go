package congestion

import (
	"sync"
	"time"
)

const (
	// A node's own sample counts for freshSampleLifetime. The cluster's then replaces it, and outlasts the pauses between a phone's requests.
	freshSampleLifetime   = time.Second
	clusterSampleLifetime = 30 * time.Second
	// After currentSampleLifetime, the load that a sample has reported counts too.
	currentSampleLifetime = 100 * time.Millisecond
	// Silence counts as a delay from minNodeSilenceCount requests to a node, or minClusterSilenceCount hedges to all nodes.
	// One operation sends fewer, so it is free to search for a node outside a silent zone.
	minNodeSilenceCount    = 4
	minClusterSilenceCount = 12
	// A hedge waits for hedgeDelayFactor times the queueing delay. A handshake passes the queue twice more.
	hedgeDelayFactor = 2
	dialDelayFactor  = 4
)

// Controller holds the measurements of any number of clients of one cluster. The zero value is ready for concurrent use.
type Controller struct {
	cluster path
	nodes   sync.Map // Address to *Node.
}

// Node is the part of a Controller that concerns one address.
type Node struct {
	path
	cluster *path
}

// GetNode returns the same Node for each call with address.
func (c *Controller) GetNode(address string) *Node {
	node, isFound := c.nodes.Load(address)
	if !isFound {
		node, _ = c.nodes.LoadOrStore(address, &Node{cluster: &c.cluster})
	}
	return node.(*Node) //nolint:forcetypeassert // The map holds one type.
}

// EstimateLateness returns for how long the cluster's queues explain that a request is unanswered.
func (c *Controller) EstimateLateness(now time.Time) time.Duration {
	delay, _ := c.cluster.getQueueDelay(now, clusterSampleLifetime)
	return hedgeDelayFactor * delay
}

// Attempt describes a request that a client is about to send.
type Attempt struct {
	IsHedge bool // Another attempt of its operation is outstanding.
	IsDial  bool // It needs a handshake.
	// IsUrgent is set once the operation cannot wait any longer and still leave a silent zone.
	IsUrgent bool
	// WaitDuration is the time since the operation's last attempt.
	WaitDuration time.Duration
	// Awaited is the node of the last outstanding attempt. A hedge requires it.
	Awaited *Node
}

// estimateDelay returns the queueing delay that answers have shown. A busy node may have built up a queue since an old sample.
func (n *Node) estimateDelay(now time.Time) time.Duration {
	if delay, isKnown := n.getQueueDelay(now, freshSampleLifetime); isKnown {
		return delay
	}
	if delay, isKnown := n.cluster.getQueueDelay(now, currentSampleLifetime); isKnown {
		return delay
	}
	return n.cluster.predictDelay(now)
}

// Verdict is the decision about an Attempt.
type Verdict uint8

// The values of Verdict.
const (
	Send   Verdict = iota // The attempt may be sent.
	Divert                // The node gets no more such attempts for now, but another may.
	Wait                  // Queues explain that the outstanding attempts are unanswered.
)

// CheckAttempt decides whether attempt may be sent to the node at now. A hedge must be likely to end long before the operation
// has waited as long again, which no attempt does behind a shared queue. Silence and urgency let only probes pass, whose prompt
// answer releases all other attempts. Dials are also spaced.
func (n *Node) CheckAttempt(attempt Attempt, now time.Time) Verdict {
	if !attempt.IsHedge && !attempt.IsDial {
		return Send
	}
	delay := n.estimateDelay(now)
	switch {
	case attempt.IsDial && !n.isDialDue(now, delay):
		return Divert
	case !attempt.IsHedge:
		return Send
	}
	factor := time.Duration(hedgeDelayFactor)
	if attempt.IsDial { // A node that is slow but answers is not worth a handshake.
		factor, delay = dialDelayFactor, max(delay, attempt.Awaited.estimateDelay(now))
	}
	isLate := attempt.WaitDuration < factor*delay
	switch silence := n.measureSilence(now, minNodeSilenceCount); {
	case isLate && (!attempt.IsUrgent || !n.cluster.isProbeDue(now, delay)):
		return Wait
	case attempt.WaitDuration < factor*n.cluster.measureSilence(now, minClusterSilenceCount) && !n.cluster.isProbeDue(now, 0):
		return Wait
	case attempt.WaitDuration < factor*silence && !n.isProbeDue(now, silence):
		return Divert
	}
	return Send
}

// RecordAttempt follows each request to the node. RecordAnswer, RecordSample or CancelAttempt follows it, unless the request times out.
func (n *Node) RecordAttempt(attempt Attempt, now time.Time) {
	n.recordRequest(now)
	if attempt.IsDial {
		n.recordDial(now, n.estimateDelay(now))
	}
	if attempt.IsHedge {
		n.recordProbe(now)
		n.cluster.recordRequest(now)
		n.cluster.recordProbe(now)
	}
}

// ReserveDial reports whether a dial that no request waits for may start, and if so records it.
func (n *Node) ReserveDial(now time.Time) bool {
	delay := n.estimateDelay(now)
	isDue := n.isDialDue(now, delay)
	if isDue {
		n.recordDial(now, delay)
	}
	return isDue
}

// ReserveLookup reports whether an operation that has waited at the node for waitDuration may look for a newer config. The
// lookup may need a handshake. While many hedges in a row are unanswered, it is a probe.
func (n *Node) ReserveLookup(now time.Time, waitDuration time.Duration) bool {
	if waitDuration < dialDelayFactor*n.estimateDelay(now) || n.cluster.measureSilence(now, minClusterSilenceCount) > 0 && !n.cluster.isProbeDue(now, 0) {
		return false
	}
	n.cluster.recordProbe(now)
	return true
}

// CancelAttempt records that attempt has failed without a timeout, as at a closed port.
func (n *Node) CancelAttempt(attempt Attempt) {
	if n.cancelRequest(); attempt.IsHedge {
		n.cluster.cancelRequest()
	}
}

// RecordAnswer records an answer whose latency does not measure a queue, such as that of a write.
func (n *Node) RecordAnswer() {
	n.endSilence()
	n.cluster.endSilence()
}

// Sample describes a request that an idle node serves at once.
type Sample struct {
	SentAt    time.Time
	IsDial    bool
	RoundTrip time.Duration // Of the network without queues, or 0 if it is unknown.
	Load      uint8         // The highest that the answer reports for a node, from 0 (idle) to 255.
}

// RecordSample records the answer to such a request. That of a dial is imprecise, and counts only if no other is fresh.
func (n *Node) RecordSample(sample Sample, now time.Time) {
	if !sample.IsDial {
		n.recordSample(sample, now)
	} else if _, isKnown := n.cluster.getQueueDelay(now, freshSampleLifetime); isKnown {
		n.RecordAnswer()
		return
	}
	n.endSilence()
	n.cluster.recordSample(sample, now)
}
