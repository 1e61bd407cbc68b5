package dispatch

import (
	"cmp"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Writes of one key share rounds only on one coordinator (W6), and a put skips the prepare phase only on the issuer of
// its token (W3). So forwarders, and clients that have lost a race, choose the source by the key.

const contentionLifetime = 2 * time.Second

// contendedKeys holds, by the hash of a key, until when its writes count as racing.
type contendedKeys [64]atomicTime

func (c *contendedKeys) getSlot(key string) *atomicTime {
	return &c[xxh3.HashString(key)%uint64(len(c))]
}

func (c *contendedKeys) recordRace(key string) {
	c.getSlot(key).store(time.Now().Add(contentionLifetime))
}

// selectRaceCoordinator returns the source for a token of key if the key's writes race, and otherwise nil.
func (d *Dispatcher) selectRaceCoordinator(bucket, key string) *server {
	if now := time.Now(); !d.contendedKeys.getSlot(key).isBefore(now) {
		if found := d.findKeyRoute(bucket, key); found != nil {
			return d.selectKeyCoordinator(found, key, now)
		}
	}
	return nil
}

// selectKeyCoordinator returns the source that every caller with the same information prefers for key, or nil.
func (d *Dispatcher) selectKeyCoordinator(found *route, key string, now time.Time) (selected *server) {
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
