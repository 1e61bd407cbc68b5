package dispatch

import (
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// costThirdCopy keeps small requests on the sources that share a cell, whose messages to each other share packets. It is
// below costConnect and costAvoided, and a busy cell source can outweigh it.
const costThirdCopy = 8 * time.Millisecond

// minSheddingNodeCount is how many nodes a dispatcher must be connected to before it moves requests off a cell. The other
// nodes of a smaller cluster would get too much of that load.
const minSheddingNodeCount = 15

// selectSecondarySources returns the sources that cost costThirdCopy.
func (s *selection) selectSecondarySources(wallTime int64) routing.Set {
	if cellmates := s.selectCellmatesOfSilentNodes(); cellmates != 0 {
		return cellmates
	}
	return s.selectThirdCopies(wallTime)
}

// selectCellmatesOfSilentNodes returns the sources whose cell has a silent node, unless no other source is reachable. Most requests of
// that node's partitions wait for one of them, so they should only confirm, which is half the work. See journal/designs/two-copies.md.
func (s *selection) selectCellmatesOfSilentNodes() (cellmates routing.Set) {
	o := s.operation
	silentNodes := o.dispatcher.silentNodes.listServers()
	if len(silentNodes) == 0 || o.call.isBulk || len(o.dispatcher.connections.listServers()) < minSheddingNodeCount {
		return 0
	}
	hasAlternative := false
	for index, source := range o.route.servers {
		cell := uint32(o.route.config.Sources[index].Cell)
		if cell != 0 && slices.ContainsFunc(silentNodes, func(silent *server) bool { return silent.cell.Load() == cell && silent.isReportedSilent(s.now) }) {
			cellmates |= routing.NewSet(index)
		} else if o.route.config.Sources[index].ServesClients() && !o.isExcluded(source) && !source.isUnreachable(s.now) {
			hasAlternative = true
		}
	}
	if !hasAlternative {
		return 0
	}
	return cellmates
}

// selectThirdCopies returns the sources outside the cell. There are none while a cell source fails or has been tried, so that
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
