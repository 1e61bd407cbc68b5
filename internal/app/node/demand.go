package node

import (
	"math"
	"net/netip"
	"strings"

	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// utilizationSmoothing gives the moving average a time constant of about a second.
const utilizationSmoothing = 0.2

// saturatedQueueLoad is a mean queueing delay of about 8 ms. It shows saturation whichever resource is short.
const saturatedQueueLoad = 185

// recordUtilization updates the utilization that the placer sees. Nodes on a loopback address share their machine, so a
// split relieves only what their own process uses.
func (n *Node) recordUtilization(sample cpuusage.Sample) {
	utilization := sample.Total
	if n.Admission.GetLoad() >= saturatedQueueLoad {
		utilization = 1
	} else if isLoopback(n.options.Address) {
		utilization = sample.Process
	}
	average := math.Float64frombits(n.busyShare.Load())
	average += utilizationSmoothing * (utilization - average)
	n.busyShare.Store(math.Float64bits(average))
	n.Store.GetBackgroundBudget().SetUtilization(average)
}

func isLoopback(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().IsLoopback() || strings.HasPrefix(address, "localhost:")
}

func (n *Node) measureDemand() monitor.Demand {
	return monitor.NewDemand(n.meter.MeasureLoads(), math.Float64frombits(n.busyShare.Load()))
}

// recordRefusal counts a refused request as demand. A write whose token is refused is never sent.
func (n *Node) recordRefusal(method rpc.Method, header []byte) {
	if target, isFound := wire.PeekTarget(&rpc.Request{Method: method, Header: header}); isFound && target.PartitionID != 0 {
		n.meter.RecordRefusal(target.PartitionID, method == wire.MethodToken || method == wire.MethodPut || method == wire.MethodPutChunk)
	}
}
