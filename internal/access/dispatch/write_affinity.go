package dispatch

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Writes of one key share rounds only on one coordinator (W6), and a put skips the prepare phase only on the issuer of
// its token (W3).

const (
	contentionLifetime = 2 * time.Second
	affinitySlotCount  = 256
)

// writeAffinity is what a dispatcher remembers of the keys with one hash. A collision costs a peer round at most.
type writeAffinity struct {
	contendedUntil atomicTime
	issuer         atomic.Pointer[server] // Of the last forwarded token.
}

// writeAffinities has no slots until it is first used, which most clients never do.
type writeAffinities struct {
	slots atomic.Pointer[[affinitySlotCount]writeAffinity]
}

func (a *writeAffinities) getSlot(key string) *writeAffinity {
	if a.slots.Load() == nil {
		a.slots.CompareAndSwap(nil, new([affinitySlotCount]writeAffinity))
	}
	slots := a.slots.Load()
	return &slots[xxh3.HashString(key)%uint64(len(slots))]
}

func (a *writeAffinity) recordRace() { a.contendedUntil.store(time.Now().Add(contentionLifetime)) }

// selectRaceCoordinator returns the source for a token of key if the key's writes race, and otherwise nil.
func (d *Dispatcher) selectRaceCoordinator(bucket, key string) *server {
	if now := time.Now(); d.writeAffinities.slots.Load() != nil && !d.writeAffinities.getSlot(key).contendedUntil.isBefore(now) {
		if found := d.findKeyRoute(bucket, key); found != nil {
			return selectKeyCoordinator(found, key, now)
		}
	}
	return nil
}

// forwardWrite is executeCall for the token or the put of a client, which cannot choose their source.
func (d *Dispatcher) forwardWrite(ctx context.Context, c *call) (err error) {
	affinity := d.writeAffinities.getSlot(c.key)
	if c.method == wire.MethodToken {
		c.preferred = d.selectRaceCoordinator(c.bucketName, c.key)
		if _, err = d.executeCall(ctx, c); err == nil {
			affinity.issuer.Store(c.servedBy)
		}
		return err
	}
	c.preferred = affinity.issuer.Load()
	if _, err = d.executeCall(ctx, c); wire.GetCode(err) == wire.CodeConflict {
		affinity.recordRace()
	}
	return err
}

// selectKeyCoordinator returns the source that every caller with the same information prefers for key, or nil.
func selectKeyCoordinator(found *route, key string, now time.Time) (selected *server) {
	candidates := cmp.Or(found.config.SelectCellSources(), found.config.SelectSources((*routing.Source).ServesClients))
	var highestScore uint64
	for index := range candidates.All() {
		source := found.servers[index]
		score := xxh3.HashStringSeed(key, uint64(found.config.Sources[index].ID))
		if score >= highestScore && !source.isUnreachable(now) && source.avoidedUntil.isBefore(now) {
			selected, highestScore = source, score
		}
	}
	return selected
}
