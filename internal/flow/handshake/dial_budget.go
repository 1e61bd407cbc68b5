package handshake

import (
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
)

const (
	// HedgeInterval is the time in which a client that has a connection earns one hedge that dials. It saves up to two. A rejected
	// dial and an overload are remembered for as long.
	HedgeInterval = 10 * time.Second
	// BusyDelay is about how long a client dials no node after one had no room. The others are likely full too.
	BusyDelay = time.Second
	// rejectedSpacing is about the time between dials after a node has ignored or refused one.
	rejectedSpacing = HedgeInterval / 4
	// A dial that no request waits for costs backgroundSpacing, as when the nodes of a whole zone return.
	backgroundSpacing = 100 * time.Millisecond
	backgroundBurst   = 4
)

// DialBudget bounds the handshakes of one client. Under overload every answer is late or a refusal, and the handshakes of all
// quiet clients would cost more than the overload itself (journal/designs/admission-policy.md). The zero value is ready for concurrent use.
type DialBudget struct {
	hedges, backgroundDials                                deadline // The ends of their backlogs.
	rejectedUntil, spacedUntil, busyUntil, overloadedUntil deadline
}

// HasHedge reports whether the client may dial although it has a connection.
func (b *DialBudget) HasHedge(now time.Time) bool {
	return b.hedges.computeRemaining(now) < HedgeInterval
}

// IsSpacing reports whether the last dial is too recent, after a rejected one.
func (b *DialBudget) IsSpacing(now time.Time) bool { return b.spacedUntil.computeRemaining(now) > 0 }

// IsBusy reports whether RecordBusy was called within about BusyDelay.
func (b *DialBudget) IsBusy(now time.Time) bool { return b.busyUntil.computeRemaining(now) > 0 }

// IsOverloaded reports whether RecordOverload was called within HedgeInterval.
func (b *DialBudget) IsOverloaded(now time.Time) bool {
	return b.overloadedUntil.computeRemaining(now) > 0
}

// RecordDial charges a dial that a request waits for.
func (b *DialBudget) RecordDial(now time.Time, isHedge bool) {
	if b.rejectedUntil.computeRemaining(now) > 0 {
		b.spacedUntil.store(now.Add(clock.AddJitter(rejectedSpacing)))
	}
	if isHedge {
		b.hedges.store(now.Add(min(b.hedges.computeRemaining(now), HedgeInterval) + HedgeInterval - 1))
	}
}

// ReserveBackgroundDial reports whether the client may start a dial that no request waits for.
func (b *DialBudget) ReserveBackgroundDial(now time.Time) (isReserved bool) {
	if b.HasHedge(now) && !b.IsBusy(now) {
		_, isReserved = b.backgroundDials.reserve(now, backgroundSpacing, backgroundBurst*backgroundSpacing-1)
	}
	return isReserved
}

// RefundHedges follows a dial that has shown the cluster to be responsive.
func (b *DialBudget) RefundHedges() { b.hedges.nanoseconds.Store(0) }

// RecordRejection follows a dial that a node has ignored or refused.
func (b *DialBudget) RecordRejection(now time.Time) { b.rejectedUntil.store(now.Add(HedgeInterval)) }

// RecordBusy follows a refusal that further handshakes would make worse.
func (b *DialBudget) RecordBusy(now time.Time) {
	b.busyUntil.store(now.Add(clock.AddJitter(BusyDelay)))
}

// RecordOverload follows any refusal for lack of capacity, and takes the saved hedges.
func (b *DialBudget) RecordOverload(now time.Time) {
	b.hedges.store(now.Add(2 * HedgeInterval))
	b.overloadedUntil.store(now.Add(HedgeInterval))
}
