package dispatch

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// costStalling exceeds costThirdCopy, and is below costConnect.
const costStalling = 10 * time.Millisecond

// selectStallingSources returns the sources that stall much more than another one that the operation could use without a
// handshake. So a cluster that is slow as a whole, as under overload, changes no choice and causes no dial.
func (s *selection) selectStallingSources() (stalling routing.Set) {
	o := s.operation
	for index, source := range o.route.servers {
		for otherIndex, other := range o.route.servers {
			if source.endpoint.StallsMoreThan(&other.endpoint, s.now) && o.route.config.Sources[otherIndex].ServesClients() &&
				!o.isExcluded(other) && !other.isUnreachable(s.now) && o.isConnected(other) {
				stalling |= routing.NewSet(index)
			}
		}
	}
	return stalling
}
