package simulation

import (
	"sync"

	"github.com/reelhouse/reelstore/internal/routing"
)

// diskBound enforces the fault bound: at most one disk has lost data and not yet recovered. A disk with bit rot never
// counts as recovered, because the damage may stay unnoticed.
type diskBound struct {
	cluster *cluster

	mutex   sync.Mutex
	damaged *machine // The machine whose disk has lost data last, or nil.
	// isCreationPending is set while a bucket may yet be created with the incarnations that its creator has read. A
	// source whose node has lost that incarnation starts as lost, and two of those would exceed the bound.
	isCreationPending bool
}

// permitLoss calls injectLoss if the bound lets the disk of host lose data now.
func (b *diskBound) permitLoss(host *machine, injectLoss func()) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if damaged := b.findDamagedMachine(); damaged != nil && damaged != host || b.isCreationPending || b.isOtherSourceLost(host) {
		return false
	}
	b.damaged = host
	injectLoss()
	return true
}

// isOtherSourceLost reports whether a source that is not on host has yet to recover from a loss. A bucket that was
// created with an incarnation from before the last loss has one, although that machine had recovered by then.
func (b *diskBound) isOtherSourceLost(host *machine) bool {
	for _, config := range b.cluster.monitor.listNewestConfigs() {
		if config.SelectSources(func(source *routing.Source) bool { return source.IsLost && source.NodeID != host.getNodeID() }) != 0 {
			return true
		}
	}
	return false
}

func (b *diskBound) setCreationPending(isPending bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isCreationPending = isPending
}

// confirmIntactDisk confirms the disk of host, as an operator would, unless that assertion may be false.
func (b *diskBound) confirmIntactDisk(host *machine) {
	b.mutex.Lock()
	running, isIntact := host.getNode(), b.findDamagedMachine() != host
	b.mutex.Unlock()
	if running != nil && isIntact && running.Replicas.ConfirmDisk() == nil {
		b.cluster.trace.addEvent("operator: has confirmed the disk of %s", host.name)
		b.cluster.monitor.countEvent("disk confirmed")
	}
}

func (b *diskBound) findDamagedMachine() *machine {
	if b.damaged == nil || b.damaged.hasBitRot.Load() {
		return b.damaged
	}
	b.cluster.observeMachines()
	for _, config := range b.cluster.monitor.listNewestConfigs() {
		if !b.hasRecovered(config) {
			return b.damaged
		}
	}
	b.damaged = nil
	return nil
}

// hasRecovered reports whether the damaged votes under config, or is drained of its bucket in the sense of R10.
func (b *diskBound) hasRecovered(config *routing.Config) bool {
	running := b.damaged.getNode()
	if view := config.GetChildView(); view != nil { // The child's first config may yet name an incarnation from before the loss.
		if source := view.FindSource(b.damaged.getNodeID()); source != nil && source.Incarnation != b.damaged.getDestination().Incarnation {
			return false
		}
	}
	if config.FindSource(b.damaged.getNodeID()) != nil || running == nil {
		return b.damaged.checkVoter(config) == nil
	}
	installed := config.SelectSources(func(source *routing.Source) bool {
		return b.cluster.getMachine(string(source.NodeID)).checkVoter(config) == nil
	})
	local := running.Replicas.GetReplica(config.PartitionID)
	return running.Directory.IsRecorded(config) && (config.Status == routing.StatusDeleted || installed.HasMajorityOf(config.GetNewSet())) &&
		(local == nil || local.GetConfig().Version == config.Version)
}
