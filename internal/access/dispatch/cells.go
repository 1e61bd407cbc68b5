package dispatch

import (
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// costThirdCopy keeps small requests on the sources that share a cell, whose messages to each other share packets. It is
// below costConnect and costAvoided, and a busy cell source can outweigh it.
const costThirdCopy = 8 * time.Millisecond

// selectThirdCopies returns the sources that cost costThirdCopy. There are none while a cell source fails or has been tried, so that
// its cellmate does not get all of its requests, and none once a scheduled move is due at wallTime, which may change the cell.
func (s *selection) selectThirdCopies(wallTime int64) routing.Set {
	o := s.operation
	cellSources := o.route.config.SelectCellSources()
	if cellSources == 0 || o.call.isBulk {
		return 0
	}
	var connected routing.Set
	for index, source := range o.route.servers {
		isMoveDue := o.route.config.Sources[index].State == routing.StatePending && o.route.config.Sources[index].IsWindowOpen(wallTime)
		if isMoveDue || cellSources.Contains(index) && (o.isExcluded(source) || source.isUnreachable(s.now)) {
			return 0
		}
		if s.avoidsDialing && o.dispatcher.options.Transport.IsConnected(source.address) {
			connected |= routing.NewSet(index)
		}
	}
	if connected != 0 && connected&cellSources == 0 { // The alternative would be a forwarder, which costs more packets.
		return 0
	}
	return o.route.config.GetAllSources() &^ cellSources
}
