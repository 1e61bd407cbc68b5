package webhook

import (
	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// deliveredGenerationSize is the number of events in each generation of a deliveredSet.
const deliveredGenerationSize = 4096

// deliveredSet holds the hashes of a worker's latest accepted events, in two generations. The feed keeps only a key's last
// write, so a change of tags may be the only sign of a new object. It can be skipped only if this set has that object's event.
type deliveredSet [2]map[xxh3.Uint128]struct{}

func hashEvent(change *wire.Change) xxh3.Uint128 {
	return xxh3.HashString128(change.GetCurrentSince().String() + change.Key)
}

func (d *deliveredSet) addEvent(change *wire.Change) {
	if d[0] == nil || len(d[0]) == deliveredGenerationSize {
		*d = deliveredSet{{}, d[0]}
	}
	d[0][hashEvent(change)] = struct{}{}
}

// containsEvent reports whether change has left the current version in place, and the set has the event of that version.
func (d *deliveredSet) containsEvent(change *wire.Change) bool {
	if change.CurrentSince.IsZero() {
		return false
	}
	hash := hashEvent(change)
	_, isInNewer := d[0][hash]
	_, isInOlder := d[1][hash]
	return isInNewer || isInOlder
}
