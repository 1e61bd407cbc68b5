package node

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/serving/frontend"
	"github.com/reelhouse/reelstore/internal/serving/hotcache"
)

// maxProcessShare is the largest part of a node's CPU time that its own process may use for moderation to apply.
// Above it the process is the bottleneck, and batches form by themselves.
const maxProcessShare = 0.65

// reportUtilization samples the node's CPU utilization until ctx ends. clients gets each sample, and the store and
// the event loop a moving average.
func (n *Node) reportUtilization(ctx context.Context, clients *frontend.Frontend) {
	if n.options.Store.IsSimulation { // Many nodes share the process, so only queueing delay counts.
		for clock.Sleep(ctx, hotcache.BalanceInterval) == nil {
			sample := cpuusage.Sample{Duration: hotcache.BalanceInterval}
			if n.options.SampleCPU != nil {
				sample = n.options.SampleCPU()
			}
			clients.RecordCPUSample(sample)
			n.recordUtilization(cpuusage.Sample{})
		}
		return
	}
	var total, process float64
	// Background work makes room for requests, so it must not make the node batch, shed or split as if it were busy.
	getSpareTime := func() time.Duration {
		return n.options.EventLoop.GetSpinTime() + n.Store.GetBackgroundBudget().GetUsedTime()
	}
	for sampler := cpuusage.NewSampler(getSpareTime); clock.Sleep(ctx, hotcache.BalanceInterval) == nil; {
		sample := sampler.TakeSample()
		clients.RecordCPUSample(sample)
		n.recordUtilization(sample)
		total, process = (total+sample.Total)/2, (process+sample.Process)/2
		n.Admission.SetUtilization(sample.Machine)
		n.Store.SetUtilization(total)
		n.options.EventLoop.AdjustPacing(total)
		switch loop := n.options.EventLoop; {
		case loop == nil:
		case process > maxProcessShare*total:
			loop.SetUtilization(0)
		default:
			loop.SetUtilization(total)
		}
	}
}
