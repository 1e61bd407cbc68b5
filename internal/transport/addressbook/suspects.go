package addressbook

import (
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// suspicionLifetime is how long a node is probed after the last call to it has failed.
const suspicionLifetime = time.Minute

// suspect is a node that has failed a call, or that must be told this node's claim. Book.mutex guards it.
type suspect struct {
	listedAddress string
	failedAt      time.Time
	isProbing     bool
	isUnreachable bool // A probe has failed.
}

// probe is one request to a suspect.
type probe struct {
	suspect       *suspect
	nodeID        routing.NodeID
	listedAddress string
}

// AddSuspect searches for nodeID until it answers a probe. It does not block. b may be nil.
func (b *Book) AddSuspect(nodeID routing.NodeID, listedAddress string) {
	if b == nil || nodeID == "" || nodeID == b.self.NodeID {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.suspects) == 0 {
		b.signalChange()
	}
	if b.suspects[nodeID] == nil {
		b.suspects[nodeID] = new(suspect)
	}
	b.suspects[nodeID].listedAddress, b.suspects[nodeID].failedAt = listedAddress, time.Now()
}

// listUnreachable returns, in order, the nodes that have failed a recent call and every probe since.
func (b *Book) listUnreachable() []routing.NodeID {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.suspects)), func(nodeID routing.NodeID) bool { return !b.suspects[nodeID].isUnreachable })
}

// beginProbes returns a probe for each suspect that has none in flight, and whether there is any suspect.
func (b *Book) beginProbes() (probes []probe, hasSuspects bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for nodeID, suspected := range b.suspects {
		if time.Since(suspected.failedAt) > suspicionLifetime {
			delete(b.suspects, nodeID)
		} else if !suspected.isProbing {
			suspected.isProbing, probes = true, append(probes, probe{suspected, nodeID, suspected.listedAddress})
		}
	}
	return probes, len(b.suspects) > 0
}

// endProbe ignores the probe of an address that a claim has replaced meanwhile.
func (b *Book) endProbe(ended probe, isAnswered bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if ended.suspect.isProbing, ended.suspect.isUnreachable = false, true; isAnswered && b.suspects[ended.nodeID] == ended.suspect {
		delete(b.suspects, ended.nodeID)
	}
}
