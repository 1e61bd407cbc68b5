package dispatch

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// In a large cluster, a client or forwarder uses each node only every few seconds. If each of them found a silent node by
// itself, those hedges would set the p99 of that node's buckets. So every reply names the nodes that their cellmates find
// silent. Nodes learn them from the replies to forwarded requests, which costs no packet. See journal/designs/peer-health.md.

const (
	// maxSilentNodeCount bounds the size of a reply. When a zone fails, the hints of each bucket name the others.
	maxSilentNodeCount = 4
	// silenceReportLifetime is how long a report spreads unless the cellmate renews it. That is many times what it takes to reach all nodes.
	silenceReportLifetime = 2 * time.Second
)

// silentNodes lists the servers whose reportedSilentAt is set. Readers take no lock, because every reply reads it.
type silentNodes struct {
	mutex   sync.Mutex                // Serializes the replacements of servers.
	servers atomic.Pointer[[]*server] // Immutable.
}

func (l *silentNodes) listServers() []*server {
	if servers := l.servers.Load(); servers != nil {
		return *servers
	}
	return nil
}

// addReport ignores a report that is older than the known one.
func (l *silentNodes) addReport(silent *server, observedAt time.Time) {
	if !slices.Contains(l.listServers(), silent) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		servers := l.listServers()
		if len(servers) == maxSilentNodeCount || slices.Contains(servers, silent) {
			return
		}
		l.servers.Store(new(append(slices.Clone(servers), silent)))
	}
	if silent.reportedSilentAt.isBefore(observedAt) {
		silent.reportedSilentAt.store(observedAt)
	}
}

// removeExpired returns the remaining servers. It runs only with a reply, so a quiet client keeps a report until its next request.
func (l *silentNodes) removeExpired(now time.Time) []*server {
	isExpired := func(silent *server) bool { return silent.reportedSilentAt.isBefore(now.Add(-silenceReportLifetime)) }
	if servers := l.listServers(); !slices.ContainsFunc(servers, isExpired) {
		return servers
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var remaining []*server
	for _, silent := range l.listServers() {
		if isExpired(silent) {
			silent.reportedSilentAt.update(false, now)
		} else {
			remaining = append(remaining, silent)
		}
	}
	l.servers.Store(&remaining)
	return remaining
}

// isReportedSilent reports whether the node has not answered since a recent report.
func (s *server) isReportedSilent(now time.Time) bool {
	return !s.reportedSilentAt.isBefore(now.Add(-unreachableHintLifetime)) && !s.reportedSilentAt.isBefore(s.getAnswerTime())
}

// applySilenceReports counts the ages from sentAt, when the request was sent. A report that circulates therefore never gets younger.
func (d *Dispatcher) applySilenceReports(hints *wire.Hints, sentAt, now time.Time) {
	if hints != nil {
		for _, report := range hints.SilentNodes {
			if report.Address != d.options.LocalAddress {
				d.silentNodes.addReport(d.getServer(report.Address), sentAt.Add(-time.Duration(report.AgeMillis)*time.Millisecond))
			}
		}
	}
	d.silentNodes.removeExpired(now)
}

// ReportSilentNode records that this node has found the node at address silent.
func (d *Dispatcher) ReportSilentNode(address string, now time.Time) {
	d.silentNodes.addReport(d.getServer(address), now)
}

// ListSilentNodes returns the reports that a reply passes on.
func (d *Dispatcher) ListSilentNodes(now time.Time) (reports []wire.SilenceReport) {
	for _, silent := range d.silentNodes.removeExpired(now) {
		if silent.isReportedSilent(now) {
			reports = append(reports, wire.SilenceReport{Address: silent.address, AgeMillis: uint32(max(now.Sub(silent.reportedSilentAt.load()), 0).Milliseconds() + 1)})
		}
	}
	return reports
}
