package admin

import (
	"iter"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// hungDiskTimeout is the duration of one commit from which a node counts as down.
const hungDiskTimeout = 20 * time.Second

// localState implements monitor.Local.
type localState struct {
	nodeID              routing.NodeID
	address             string
	replicas            *replica.Registry
	store               *storage.Store
	listUnreachedPeers  func() map[routing.NodeID]time.Duration
	hasUnrepairedDamage func(routing.SourceID) bool
	getTraffic          atomic.Pointer[func() adminapi.Traffic]
	measureDemand       func() monitor.Demand
}

// SetDemandSource makes the node's load reports carry the result of measureDemand. It must precede Register.
func (s *Service) SetDemandSource(measureDemand func() monitor.Demand) {
	s.local.measureDemand = measureDemand
}

// CheckDisk returns an error while the node counts as down because its disk hangs.
func (s *Service) CheckDisk() error { return s.local.checkDisk() }

// checkDisk returns an error while a commit has lasted hungDiskTimeout.
func (l *localState) checkDisk() error {
	if duration := l.store.GetCommitDuration(); duration >= hungDiskTimeout {
		return wire.NewError(wire.CodeUnavailable, "a commit to the disk of node %s has not ended after %s", l.nodeID, duration.Truncate(time.Second))
	}
	return nil
}

func (l *localState) ReadNode() monitor.NodeReport {
	statistics := l.store.GetStatistics()
	report := monitor.NodeReport{NodeID: l.nodeID, Address: l.address, Incarnation: l.replicas.GetIncarnation(), DiskTotalBytes: statistics.TotalBytes,
		DiskFreeBytes: statistics.FreeBytes, DiskUsedBytes: statistics.UsedBytes, DiskReserveBytes: statistics.ReserveBytes, IsNearlyFull: statistics.IsNearlyFull,
		UnreferencedBytes: l.store.SumUnreferencedBytes(),
		DeadBodyAge:       statistics.DeadBodyAge.Truncate(time.Second), IsErasureOverdue: statistics.DeadBodyAge > statistics.EraseDeadline}
	for nodeID, duration := range l.listUnreachedPeers() {
		if duration >= monitor.LagThreshold {
			report.UnreachedPeers = append(report.UnreachedPeers, monitor.UnreachedPeer{NodeID: nodeID, Duration: duration.Truncate(time.Second)})
		}
	}
	if l.measureDemand != nil {
		report.Demand = l.measureDemand()
	}
	if getTraffic := l.getTraffic.Load(); getTraffic != nil {
		report.Traffic = monitor.Traffic((*getTraffic)())
	}
	return report
}

func (l *localState) ReadCopies() iter.Seq[monitor.CopyReport] {
	return func(yield func(monitor.CopyReport) bool) {
		for _, local := range l.replicas.ListReplicas() {
			if report, _ := l.readReplica(local); !yield(report) {
				return
			}
		}
	}
}

func (l *localState) ReadCopy(partitionID routing.PartitionID) (monitor.CopyReport, *routing.Config) {
	if local := l.replicas.GetReplica(partitionID); local != nil {
		return l.readReplica(local)
	}
	return monitor.CopyReport{}, nil
}

func (l *localState) readReplica(local *replica.Replica) (monitor.CopyReport, *routing.Config) {
	config, progress, summary, standing := local.GetConfig(), local.GetProgress(), local.GetSummary(), local.GetStanding()
	summary.ObjectCount = local.CountObjects()
	report := monitor.CopyReport{PartitionID: config.PartitionID, ConfigVersion: config.Version, HasData: local.HasData(),
		IsVoter: local.IsVoter(), IsLost: standing.IsLost, IsConfirmed: standing.IsConfirmed, IsConfirmable: local.IsConfirmable(), IsFenced: standing.IsFenced,
		Phase: progress.Phase, WaitReason: progress.WaitReason, BackfillSource: progress.BackfillSource,
		ObjectCount: summary.ObjectCount, ByteCount: summary.ByteCount, UnreferencedBytes: local.GetUnreferencedBytes(),
		RequestCount: progress.RequestCount, StaleRequestCount: progress.StaleRequestCount, Lag: l.readLag(local),
		HasUnrepairedDamage: l.hasUnrepairedDamage(local.GetSourceID()), PartBytes: l.store.GetPartBytes(local.GetSourceID())}
	report.HasRowsOfEarlierEpoch = local.HasRowsOfEarlierEpoch() && report.HasContent()
	return report, config
}

// readLag returns the lag of local, or zero if that is below the threshold.
func (l *localState) readLag(local *replica.Replica) monitor.Lag {
	lag := local.GetLag()
	if lag.Duration < monitor.FullDiskLagThreshold || lag.Duration < monitor.LagThreshold && !l.store.IsNearlyFull() {
		return monitor.Lag{}
	}
	lag.Duration = lag.Duration.Truncate(time.Second)
	return monitor.Lag(lag)
}
