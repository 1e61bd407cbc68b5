package simulation

import (
	"slices"
	"sync"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// diskBound enforces the fault bound: at most one disk has lost data and not yet recovered. With isPerPartition there may
// be a second, if no partition has ever listed both. A disk with bit rot never counts as recovered, because the damage may
// stay unnoticed.
type diskBound struct {
	cluster        *cluster
	isPerPartition bool

	mutex   sync.Mutex
	damaged []*machine // Whose disks have lost data, and may not have recovered.
	// isCreationPending is set while a bucket may yet be created with the incarnations that its creator has read. A
	// source whose node has lost that incarnation starts as lost, so a damaged disk does not count as recovered meanwhile.
	isCreationPending bool
}

// permitLoss calls injectLoss if the bound lets the disk of host lose data now.
func (b *diskBound) permitLoss(host *machine, injectLoss func()) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	others := slices.DeleteFunc(slices.Clone(b.listDamagedMachines()), func(damaged *machine) bool { return damaged == host })
	if len(others) > 1 || len(others) == 1 && (b.isCreationPending || b.isDependent(others[0], host)) {
		return false
	}
	if len(others) > 0 {
		b.cluster.monitor.countEvent("fault: disks of two partitions damaged at once")
	}
	b.damaged = append(others, host)
	injectLoss()
	return true
}

// isDependent reports whether a loss on host would count against the same bound as that on damaged.
func (b *diskBound) isDependent(damaged, host *machine) bool {
	if !b.isPerPartition || damaged.hasBitRot.Load() {
		return true
	}
	partitionIDs := b.cluster.monitor.listPartitionsOf(host.getNodeID())
	return slices.ContainsFunc(b.cluster.monitor.listPartitionsOf(damaged.getNodeID()), func(id routing.PartitionID) bool { return slices.Contains(partitionIDs, id) })
}

// selectDestinations removes the damaged machines from names while there are two, so that no partition comes to list both.
func (b *diskBound) selectDestinations(names []string) []string {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.damaged) < 2 || len(b.listDamagedMachines()) < 2 {
		return names
	}
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(b.damaged, b.cluster.getMachine(name)) })
}

func (b *diskBound) setCreationPending(isPending bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isCreationPending = isPending
}

// confirmIntactDisk confirms the disk of host, as an operator would, unless that assertion may be false.
func (b *diskBound) confirmIntactDisk(host *machine) {
	b.mutex.Lock()
	running, isIntact := host.getNode(), !slices.Contains(b.listDamagedMachines(), host)
	b.mutex.Unlock()
	if running != nil && isIntact && running.Replicas.ConfirmDisk() == nil {
		b.cluster.trace.addEvent("operator: has confirmed the disk of %s", host.name)
		b.cluster.monitor.countEvent("disk confirmed")
	}
}

func (b *diskBound) listDamagedMachines() []*machine {
	b.cluster.observeMachines()
	configs := b.cluster.monitor.listNewestConfigs()
	b.damaged = slices.DeleteFunc(b.damaged, func(damaged *machine) bool {
		return !damaged.hasBitRot.Load() && !damaged.isRolledBack.Load() && !b.isCreationPending && !slices.ContainsFunc(configs, func(config *routing.Config) bool { return !b.hasRecovered(damaged, config) })
	})
	return b.damaged
}

// hasRecovered reports whether damaged votes under config, or is drained of its bucket in the sense of R10.
func (b *diskBound) hasRecovered(damaged *machine, config *routing.Config) bool {
	running := damaged.getNode()
	if view := config.GetChildView(); view != nil { // The child's first config may yet name an incarnation from before the loss.
		if source := view.FindSource(damaged.getNodeID()); source != nil && source.Incarnation != damaged.getDestination().Incarnation {
			return false
		}
	}
	if config.FindSource(damaged.getNodeID()) != nil || running == nil {
		return damaged.checkVoter(config) == nil
	}
	installed := config.SelectSources(func(source *routing.Source) bool {
		return b.cluster.getMachine(string(source.NodeID)).checkVoter(config) == nil
	})
	local := running.Replicas.GetReplica(config.PartitionID)
	return running.Directory.IsRecorded(config) && (config.Status == routing.StatusDeleted || installed.HasMajorityOf(config.GetNewSet())) &&
		(local == nil || local.GetConfig().Version == config.Version)
}
