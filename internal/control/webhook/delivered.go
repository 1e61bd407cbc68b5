package webhook

import (
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// deliveredGenerationSize is the number of events in each generation of a deliveredSet.
const deliveredGenerationSize = 200_000

// deliveredSet holds the hashes of the latest accepted events of a node's workers, in two generations. Each worker has its own seed.
// The feed keeps only a key's last write, so a change of tags may be the only sign of a new object. It can be skipped only if this
// set has that object's event. It is safe for concurrent use.
type deliveredSet struct {
	mutex        sync.Mutex
	newer, older map[xxh3.Uint128]struct{}
}

func hashEvent(seed uint64, change *wire.Change) xxh3.Uint128 {
	return xxh3.HashString128Seed(change.GetCurrentSince().String()+change.Key, seed)
}

func (d *deliveredSet) addEvent(seed uint64, change *wire.Change) {
	hash := hashEvent(seed, change)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.newer == nil || len(d.newer) == deliveredGenerationSize {
		d.newer, d.older = make(map[xxh3.Uint128]struct{}), d.newer
	}
	d.newer[hash] = struct{}{}
}

// containsEvent reports whether change has left the current version in place, and the set has the event of that version under seed.
func (d *deliveredSet) containsEvent(seed uint64, change *wire.Change) bool {
	if change.CurrentSince.IsZero() {
		return false
	}
	hash := hashEvent(seed, change)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, isInNewer := d.newer[hash]
	_, isInOlder := d.older[hash]
	return isInNewer || isInOlder
}
