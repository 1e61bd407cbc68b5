// Package admin serves the operations of package adminapi, and runs a node's share of monitoring and placement.
package admin

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/control/standby"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// refreshTimeout bounds the wait for the system bucket in operations that also work without it.
const refreshTimeout = time.Second

// Options are the parts of a node that the service uses.
type Options struct {
	// AcceptInvitation stores that this node may adopt a new cluster ID.
	AcceptInvitation func(wire.Invitation) error
	Self             routing.Destination
	Addresses        *addressbook.Book
	Directory        *directory.Directory
	Reconfigurer     *reconfig.Reconfigurer
	Standbys         *standby.Service
	Imports          *s3import.Service
	Replicas         *replica.Registry
	Store            *storage.Store
	Transport        rpc.Transport // Has the peer credential, and also reaches the node itself.
	Dispatcher       *dispatch.Dispatcher
	Clock            clock.Clock
	Logger           *slog.Logger
	AuditLog         *audit.Log // May be nil.
	// DeadTimeout is how long a node must be down before its sources are replaced.
	DeadTimeout time.Duration
	// SetBandwidthLimit receives the limit of backfill in bytes per second, or 0 for none, whenever it changes.
	SetBandwidthLimit func(bytesPerSecond int64)
	// RemoveProvisionalLimit is called once the directory's limit has been applied, or after limitsLoadTimeout.
	RemoveProvisionalLimit func()
	// ListUnreachedPeers is AntiEntropy.ListUnreachedPeers.
	ListUnreachedPeers func() map[routing.NodeID]time.Duration
	// ReadClusterTime is Coordinator.ReadClusterTime.
	ReadClusterTime func(context.Context, *routing.Config) time.Time
	// HasUnrepairedDamage is Repairer.HasUnrepairedDamage.
	HasUnrepairedDamage func(routing.SourceID) bool
	// VersionBound is that of the node's connections, or nil. The service keeps it at the format version of Store.
	VersionBound *version.LowerBound
	// ReportFailure stops the node.
	ReportFailure func(error)
}

// Service is one node's admin service.
type Service struct {
	options        Options
	operations     map[string]operation
	commands       *commandRunner
	flushEvents    func(context.Context, *routing.Config) error
	local          *localState
	reporter       *monitor.Reporter
	leadership     *monitor.Leadership
	collector      *monitor.Collector
	placer         *placer.Placer
	splits         directory.Table[placer.SplitRecord]
	creation       creationCache
	moveCandidates candidateCache
	unregistered   unregisteredNodes
	listPolledAt   atomic.Pointer[time.Time] // The end of the last poll for a list of buckets.
	nodeCount      atomic.Int64              // At the last poll interval.
	isPlacing      atomic.Bool               // This node leads, and has polled since it took over.
	hasWork        atomic.Bool               // The placer's last pass left work.
	pollSignal     signal                    // Starts the leader's next poll at once.
	workSignal     signal                    // Starts the placer's next pass at once.
}

// NewService returns a service that starts no goroutine until Run.
func NewService(options Options) *Service {
	options.VersionBound = cmp.Or(options.VersionBound, new(version.LowerBound))
	options.VersionBound.Raise(options.Store.GetOpenedFormatVersion())
	s := &Service{options: options, leadership: monitor.NewLeadership(options.Self), pollSignal: newSignal(), workSignal: newSignal()}
	s.local = &localState{nodeID: options.Self.NodeID, address: options.Self.Address,
		replicas: options.Replicas, store: options.Store, listUnreachedPeers: options.ListUnreachedPeers, hasUnrepairedDamage: options.HasUnrepairedDamage}
	s.reporter = monitor.NewReporter(s.local)
	s.collector = monitor.NewCollector(options.Transport, s.leadership, s.listPolledNodes)
	s.collector.Addresses = options.Addresses
	s.splits = directory.NewTable[placer.SplitRecord](options.Directory, "splits")
	s.placer = placer.New(placer.Options{Nodes: drainCheckingTable{options.Directory.Nodes, s.checkDrainIsPossible}, Propose: options.Reconfigurer.Propose,
		Splits: s.splits, RefreshDirectory: options.Directory.Refresh,
		Limits:           directory.NewTable[adminapi.Limits](options.Directory, "limits"),
		Rebalances:       directory.NewTable[placer.RebalanceRecord](options.Directory, "rebalance"),
		RebalanceResults: directory.NewTable[placer.RebalanceResult](options.Directory, "rebalance-result"), GetClusterVersion: options.Directory.GetClusterVersion,
		Sampler:      keysample.Client{Transport: options.Transport, Addresses: options.Addresses},
		TakeSnapshot: s.takeSnapshot, Logger: options.Logger})
	options.Reconfigurer.PlanCorrection = s.placer.PlanCorrection
	s.operations, s.commands = s.listOperations(), newCommandRunner()
	return s
}

// Register adds the handlers of wire.MethodAdmin and wire.MethodReportLoad.
func (s *Service) Register(mux *wire.Mux) {
	build := version.GetInfo().Version
	wire.Register(mux, wire.MethodAdmin, s.serveCall)
	wire.Register(mux, wire.MethodReportLoad, func(_ context.Context, _ *rpc.Call, request *monitor.ReportRequest) (wire.Reply, error) {
		if err := s.local.checkDisk(); err != nil {
			return wire.Reply{}, err
		}
		report, versions := s.reporter.CreateReport(request), s.options.VersionBound.GetRange()
		report.Node.Build, report.Node.MinVersion, report.Node.MaxVersion = build, versions.Min, versions.Max
		report.AdvisoryDigest = s.leadership.ObserveRequest(request)
		return wire.Reply{Message: report}, nil
	})
}

// SetTrafficSource makes the node's load reports carry the result of getTraffic, which must not block.
func (s *Service) SetTrafficSource(getTraffic func() adminapi.Traffic) {
	s.local.getTraffic.Store(&getTraffic)
}

// listNodeRecords returns the nodes that have not been removed, ordered by ID.
func (s *Service) listNodeRecords() []*directory.NodeRecord {
	return slices.DeleteFunc(s.options.Directory.Nodes.List(), func(record *directory.NodeRecord) bool { return record.IsRemoved })
}

// listPolledNodes includes a removed node while a config lists it, and a system source without a record, because a node
// that is not polled counts as up.
func (s *Service) listPolledNodes() ([]routing.Destination, *routing.Config) {
	records, isUnused := s.options.Directory.Nodes.List(), map[routing.NodeID]bool{}
	for _, record := range records {
		if record.IsRemoved {
			isUnused[record.NodeID] = true
		}
	}
	if len(isUnused) > 0 {
		for _, config := range s.options.Directory.ListPartitions() {
			for index := range config.Sources {
				delete(isUnused, config.Sources[index].NodeID)
			}
		}
	}
	records = slices.DeleteFunc(records, func(record *directory.NodeRecord) bool { return isUnused[record.NodeID] })
	systemConfig := s.options.Directory.GetSystemConfig()
	for _, source := range cmp.Or(systemConfig, new(routing.Config)).Sources {
		if !slices.ContainsFunc(records, func(record *directory.NodeRecord) bool { return record.NodeID == source.NodeID }) {
			records = append(records, &directory.NodeRecord{Destination: routing.Destination{NodeID: source.NodeID, Address: source.Address}})
		}
	}
	return s.resolveDestinations(records), systemConfig
}

func (s *Service) resolveDestinations(records []*directory.NodeRecord) (nodes []routing.Destination) {
	for _, record := range records {
		node := record.Destination
		node.Address = s.options.Addresses.Resolve(node.NodeID, node.Address)
		nodes = append(nodes, node)
	}
	return nodes
}

func (s *Service) takeSnapshot() *monitor.Snapshot {
	return &monitor.Snapshot{View: s.collector.GetView(), Nodes: s.resolveAddresses(s.options.Directory.Nodes.List()), Configs: s.options.Directory.ListPartitions(),
		SystemConfig: s.options.Directory.GetSystemConfig(), Now: s.options.Clock(), DeadTimeout: s.options.DeadTimeout}
}

// refreshDirectory brings this node's copy of the directory up to date if the system bucket answers promptly.
func (s *Service) refreshDirectory(ctx context.Context) (isAvailable bool) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	return s.options.Directory.Refresh(ctx) == nil
}

// checkDirectoryCopy is refreshDirectory, but fails if this node then has no copy from which to describe the cluster.
func (s *Service) checkDirectoryCopy(ctx context.Context) (isAvailable bool, err error) {
	if s.options.Directory.GetSystemConfig() == nil {
		err = s.options.Directory.Refresh(ctx) // Its error says what to do.
		return err == nil, err
	}
	if isAvailable = s.refreshDirectory(ctx); !isAvailable && len(s.listNodeRecords()) == 0 {
		return false, wire.NewError(wire.CodeUnavailable, "the system bucket does not answer, and node %s has no copy of the directory; "+
			"ask a node with an intact disk", s.options.Self.NodeID)
	}
	return isAvailable, nil
}

// pollCluster returns a snapshot with a refreshed directory, if that is available, and current, exact load reports.
func (s *Service) pollCluster(ctx context.Context) (snapshot *monitor.Snapshot, isDirectoryAvailable bool, err error) {
	if isDirectoryAvailable, err = s.checkDirectoryCopy(ctx); err != nil {
		return nil, false, err
	}
	s.collector.PollNodes(ctx, true)
	return s.placer.TakeSnapshot(), isDirectoryAvailable, nil
}
