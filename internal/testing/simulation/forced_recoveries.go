package simulation

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

const categoryForced category = "forced recoveries"

// applyForcedRecoveries turns the profile into one whose only lost disks are those of forceRecoveries.
func (p *profile) applyForcedRecoveries(r random) {
	p.category, p.links, p.machineCount = categoryForced, drawFocusedLinkFaults(r, p.links), max(p.machineCount, 6)
	p.duration, p.faultInterval, p.maxFaultDuration, p.configFaultRate = 6*time.Second, time.Second, 300*time.Millisecond, pickValue(r, 0, .1)
	p.isDirectoryWriteFaulty, p.largeRate, p.systemMoveRate, p.commandInterval = false, 0, 0, pickValue(r, 500*time.Millisecond, 3*time.Second)
	p.timing.DeadTimeout = node.DefaultDeadTimeout
}

// forceRecoveries destroys one source of a partition and restarts the others, so that it waits. Concurrent commands then force its
// recovery. Each acknowledged write is on a copy that answers, so every promise must still hold (R19).
func (r *run) forceRecoveries(stream random, deadline time.Time) {
	for sleepUntil(deadline, stream.drawUniform(2*time.Second)) {
		config := r.pickPartition(stream, mainBucket)
		sources := slices.Collect(config.GetOldSet().All())
		destroyed := r.getMachine(config.Sources[pickValue(stream, sources...)].Address)
		if config.IsRebuilding() || !r.diskBound.permitLoss(destroyed, destroyed.wipeDisk) {
			continue
		}
		for _, index := range sources {
			if host := r.getMachine(config.Sources[index].Address); host != destroyed && stream.drawEvent(.8) {
				host.crashProcess()
				host.startProcess()
			}
		}
		time.Sleep(stream.drawUniform(500 * time.Millisecond))
		var commands sync.WaitGroup
		for range pickValue(stream, 1, 2, 3) {
			via, delay := pickValue(stream, r.names...), stream.drawHeavyTailed(50*time.Millisecond)
			commands.Go(func() {
				time.Sleep(delay)
				r.runForcedRecovery(via, destroyed.getNodeID())
			})
		}
		commands.Wait()
		destroyed.startProcess()
	}
}

func (r *run) runForcedRecovery(via string, destroyedID routing.NodeID) {
	ctx, cancel := context.WithTimeout(context.Background(), commandTimeout)
	defer cancel()
	operator := adminapi.NewClient(&endpoint{network: r.network, name: "rescuer", principal: rpc.Principal{IsPeer: true}}, []string{via})
	reply, err := operator.ForceRecover(ctx, adminapi.ForceRecoverRequest{Name: mainBucket, Destroyed: []routing.NodeID{destroyedID}, IsConfirmed: true})
	if r.trace.addEvent("operator: forced recovery without %s through %s: %+v, %v", destroyedID, via, reply, err); err == nil {
		r.monitor.countEvent("recovery forced")
	}
}
