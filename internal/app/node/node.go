// Package node assembles one server from its parts. It opens no socket and receives its disk, network and clock, so a
// simulation can run many nodes in one process.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/cpuusage"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/admin"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/expiry"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/control/standby"
	"github.com/reelhouse/reelstore/internal/control/webhook"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/flow/health"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/clustertime"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
	"github.com/reelhouse/reelstore/internal/s3/clockskew"
	"github.com/reelhouse/reelstore/internal/serving/admission"
	"github.com/reelhouse/reelstore/internal/serving/frontend"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/addressbook"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Defaults of Timing.
const (
	DefaultDiscardGrace = time.Minute
	DefaultAbortTimeout = 30 * time.Second
	DefaultDeadTimeout  = 10 * time.Minute
)

// Timing holds the delays that an operator may change. No safety rule depends on them. Zero selects the default.
type Timing struct {
	DiscardGrace time.Duration // How long a removed source keeps its data.
	AbortTimeout time.Duration // How long a joining source may be unreachable before its move is aborted.
	DeadTimeout  time.Duration // How long a node may be unreachable before its sources are replaced.
}

// DefaultOutboundRequestLimit lets a lone import run at its full speed.
const DefaultOutboundRequestLimit = 128

// Options configure Start.
type Options struct {
	ID                        routing.NodeID
	Address, Zone, S3Endpoint string
	Seeds                     []string
	Secret                    auth.Secret
	OtherSecrets              auth.Secrets       // Those that other nodes may use during a rotation.
	Store                     storage.Options    // Start sets NodeID, Logger and the callbacks.
	Admission                 admission.Options  // Start sets Serve, TryServe, OnRefusal and EventLoop.
	Transport                 rpc.Transport      // Authenticates with the peer credential.
	EventLoop                 *rpc.EventLoop     // That of Transport, or nil.
	Timeouts                  *handshake.Timeout // Those of Transport, or nil.
	// Continuity gates the new peer connections of Transport and of the node's server, but not those of HeartbeatTransport (R18).
	Continuity         *continuity.Monitor
	HeartbeatTransport rpc.Transport
	IsPeerConnected    func(string) bool // For Continuity. Default: Transport.IsConnected.
	Clock              clock.Clock       // Default: time.Now.
	Logger             *slog.Logger      // Default: discard.
	AuditLog           *audit.Log        // May be nil.
	Timing             Timing
	VersionBound       *version.LowerBound // That of Transport and of the node's server, or nil.
	ConnectToCluster   standby.Connector   // Reaches the origins of standbys.
	ConnectToS3        s3import.Connector  // Reaches the sources of imports.
	// OutboundRequestLimit bounds the requests in flight of imports and webhooks together. Default: DefaultOutboundRequestLimit.
	OutboundRequestLimit int
	// SampleCPU returns the CPU usage of a simulated machine since its last call. It may be nil.
	SampleCPU func() cpuusage.Sample
	// GetUptime is the monotonic clock of a simulated machine. It may be nil.
	GetUptime func() time.Duration
}

// Node is one running server.
type Node struct {
	Store        *storage.Store
	Replicas     *replica.Registry
	Directory    *directory.Directory
	Dispatcher   *dispatch.Dispatcher
	Puller       *replication.Puller
	Reconfigurer *reconfig.Reconfigurer
	Admin        *admin.Service
	Admission    *admission.Controller
	IsCrowded    atomic.Bool // See wire.Hints. The owner of the listeners sets it.
	Webhooks     *webhook.Service
	Standbys     *standby.Service
	Expiry       *expiry.Sweeper
	ClientClocks *clockskew.SharedClients

	options  Options
	ctx      context.Context
	cancel   context.CancelFunc
	tasks    sync.WaitGroup
	loopback *loopback
	repairer atomic.Pointer[replication.Repairer]
	failures chan error

	clockSampler *clustertime.Sampler

	meter     *keysample.Meter
	busyShare atomic.Uint64 // The bits of a float64: see recordUtilization.

	identity         *wire.Identity
	invitationMutex  sync.Mutex // Orders the calls of loadInvitations, which do not wait for a commit.
	isClusterIDSaved atomic.Bool
	isReady          atomic.Bool
	isServing        atomic.Bool
	addresses        *addressbook.Book
	addressChecks    sync.Map // Of *addressCheck, by address.
}

// Start opens the node's store and starts its background work. The node joins a cluster through its seeds, or waits
// for `cluster init`.
func Start(options Options) (*Node, error) {
	if options.Clock == nil {
		options.Clock = time.Now
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Timing = Timing{cmp.Or(options.Timing.DiscardGrace, DefaultDiscardGrace),
		cmp.Or(options.Timing.AbortTimeout, DefaultAbortTimeout), cmp.Or(options.Timing.DeadTimeout, DefaultDeadTimeout)}
	n := &Node{options: options, failures: make(chan error, 1)}
	if err := n.openStore(); err != nil {
		return nil, err
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	tasks, err := n.assembleParts()
	if err != nil {
		n.cancel()
		n.Admission.Close()
		return nil, errors.Join(err, n.Store.Close())
	}
	if err := n.resumeWork(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	for _, task := range append(tasks, n.sweepDeletedBuckets, n.renewStamps, n.Webhooks.Run, n.Standbys.Run, n.Expiry.Run) {
		n.tasks.Go(func() { task(n.ctx) })
	}
	return n, nil
}

func (n *Node) openStore() (err error) {
	options := n.options.Store
	options.NodeID, options.Logger = n.options.ID, n.options.Logger
	options.OnFatal = func(err error) { n.reportFailure(fmt.Errorf("storage in %s failed: %w", options.Directory, err)) }
	options.OnDamage = func(damage storage.Damage) {
		if repairer := n.repairer.Load(); repairer != nil { // resumeWork lists earlier damage.
			repairer.AddDamage(damage)
		}
	}
	if n.Store, err = storage.Open(options); err != nil {
		return err
	}
	if n.Replicas, err = replica.Open(n.options.ID, n.Store, n.options.Logger); err != nil {
		return errors.Join(err, n.Store.Close())
	}
	return nil
}

// assembleParts connects the parts, and returns the loops that they need.
func (n *Node) assembleParts() (tasks []func(context.Context), err error) {
	n.identity, n.addresses = wire.NewIdentity(n.options.ID), addressbook.NewBook(n.options.ID, n.options.Address, n.checkPreviousAddress)
	options, mux := n.options, &wire.Mux{Identity: n.identity}
	serve := func(call *rpc.Call) { mux.ServeCall(n.ctx, call) }
	options.Admission.Serve, options.Admission.TryServe = serve, mux.TryServeCall
	n.meter = keysample.NewMeter(func(rootID routing.PartitionID, routingKey string) *routing.Config {
		return n.Directory.FindPartition(rootID, routingKey)
	})
	options.Admission.OnRefusal, options.Admission.EventLoop = n.recordRefusal, options.EventLoop
	n.Admission = admission.NewController(options.Admission)
	n.loopback = &loopback{Transport: options.Transport, address: options.Address, identity: n.identity, serve: serve,
		tryServe: mux.TryServeCall, handoff: make(chan *rpc.Call)}
	caller := &peer.Caller{NodeID: options.ID, Transport: n.loopback, EventLoop: options.EventLoop, Health: new(health.Tracker),
		Addresses: n.addresses, Promises: n.Replicas.Promises, Install: n.installConfigs}
	quorums := &coordinator.Coordinator{Context: n.ctx, Caller: caller, Replicas: n.Replicas, Clock: options.Clock, TokenKey: options.Secret.DeriveKey("write token"),
		OtherTokenKeys: options.OtherSecrets.DeriveKeys("write token"),
		GetKnownConfig: func(partitionID routing.PartitionID) *routing.Config { return n.Directory.GetConfig(partitionID) }}
	if err := n.assembleClock(quorums, mux); err != nil {
		return nil, err
	}
	n.Puller = replication.NewPuller(caller, n.Replicas, options.Logger, n.Store.GetBackgroundBudget())
	n.Directory, err = directory.Open(directory.Options{Seeds: options.Seeds, Store: n.Store, Replicas: n.Replicas, Caller: caller,
		Coordinator: quorums, Puller: n.Puller, Clock: options.Clock, Logger: options.Logger, BucketIDKey: options.Secret.DeriveKey("bucket ID"),
		OtherBucketIDKeys: options.OtherSecrets.DeriveKeys("bucket ID")})
	if err == nil {
		err = n.loadClusterID()
	}
	if err != nil {
		return nil, err
	}
	n.repairer.Store(replication.NewRepairer(n.Puller, n.advanceConfig))
	snapshots := replication.NewSnapshotDetector(caller, n.Replicas, options.Logger, mux)
	n.Reconfigurer = reconfig.New(reconfig.Options{Store: n.Store, Timeouts: options.Timeouts, Address: options.Address, Zone: options.Zone, Caller: caller, Replicas: n.Replicas, Coordinator: quorums,
		Puller: n.Puller, Directory: n.Directory, Clock: options.Clock, Logger: options.Logger,
		DiscardGrace: options.Timing.DiscardGrace, AbortTimeout: options.Timing.AbortTimeout, DeadTimeout: options.Timing.DeadTimeout}, mux)
	n.Replicas.AskWitnesses = func() { snapshots.AskWitnesses(n.ctx, n.listWitnesses) }
	n.Replicas.OnAccept, n.Replicas.OnFence = n.Reconfigurer.WatchProposal, n.Reconfigurer.WatchFence
	n.Replicas.OnInstall = func(local *replica.Replica) {
		n.Directory.AdvanceConfig(local.GetConfig())
		n.Reconfigurer.Observe(local)
		n.clockSampler.RequestSample()
	}
	n.Dispatcher = dispatch.New(dispatch.Options{Transport: n.loopback, Clock: options.Clock, LocalAddress: options.Address, Lookup: n.Directory.Lookup,
		GetKnownRoot: n.Directory.GetConfigByName})
	clients := frontend.New(frontend.Options{NodeID: options.ID, AuditLog: options.AuditLog, Logger: options.Logger, Coordinator: quorums, Directory: n.Directory, Replicas: n.Replicas,
		Dispatcher: n.Dispatcher, Admission: n.Admission, IsCrowded: n.IsCrowded.Load, Meter: n.meter, Health: caller.Health, CacheBytes: options.Store.CacheBytes / 4})
	exchanger := &addressbook.Exchanger{Book: n.addresses, Identity: n.identity, Transport: n.loopback, Seeds: options.Seeds, Logger: options.Logger,
		ListNodes: n.listNodes, ListPeers: n.listPeers, OnMisdirected: n.Directory.RequestDiscovery}
	exchanger.Register(mux)
	antiEntropy := replication.NewAntiEntropy(n.Puller, mux)
	n.Standbys = standby.NewService(standby.Options{Directory: n.Directory, Reconfigurer: n.Reconfigurer, Dispatcher: n.Dispatcher, Caller: caller,
		Connect: options.ConnectToCluster, Clock: options.Clock, Logger: options.Logger})
	n.Standbys.Register(mux)
	quorums.RegisterClock(mux)
	n.Expiry = &expiry.Sweeper{NodeID: options.ID, Replicas: n.Replicas, Coordinator: quorums, Logger: options.Logger, Day: lifecycle.GetDay()}
	connections := assignment.NewBudget(assignment.Limits{Capacity: int64(cmp.Or(options.OutboundRequestLimit, DefaultOutboundRequestLimit)), RemoteMinimum: 1})
	imports := s3import.NewService(s3import.Options{Context: n.ctx, Directory: n.Directory, Reconfigurer: n.Reconfigurer, Caller: caller, Connect: options.ConnectToS3,
		Connections: connections,
		Dispatcher:  dispatch.New(dispatch.Options{Transport: n.loopback, Clock: options.Clock, LocalAddress: options.Address, Lookup: n.Directory.Lookup}), Logger: options.Logger})
	imports.Register(mux)
	quorums.FetchUnwrittenKey, quorums.FetchUnwrittenPrefix = imports.FetchUnwrittenKey, imports.FetchUnwrittenPrefix
	n.Admin = admin.NewService(admin.Options{Standbys: n.Standbys, Imports: imports, Self: n.getDestination(), Addresses: n.addresses, AuditLog: options.AuditLog,
		Directory: n.Directory, Reconfigurer: n.Reconfigurer, Replicas: n.Replicas,
		Store: n.Store, Transport: n.loopback, Dispatcher: n.Dispatcher, Clock: options.Clock, Logger: options.Logger,
		DeadTimeout: options.Timing.DeadTimeout, SetBandwidthLimit: n.Puller.SetBandwidthLimit, ListUnreachedPeers: antiEntropy.ListUnreachedPeers,
		AcceptInvitation: n.AcceptInvitation, VersionBound: options.VersionBound, ReportFailure: n.reportFailure, ReadClusterTime: quorums.ReadClusterTime,
		HasUnrepairedDamage: n.repairer.Load().HasUnrepairedDamage, RemoveProvisionalLimit: n.Puller.SetProvisionalBandwidthLimit()})

	n.Replicas.Register(mux, n.Puller.StoreWithChunks)
	options.Continuity.Register(mux)
	quorums.Register(mux)
	n.Directory.Register(mux)
	clients.Register(mux)
	n.Admin.SetDemandSource(n.measureDemand)
	n.Admin.Register(mux)
	n.Webhooks = webhook.NewService(webhook.Options{Directory: n.Directory, Dispatcher: n.Dispatcher, Caller: caller, Connections: connections, Logger: options.Logger})
	n.Webhooks.Register(mux)
	flusher := webhook.NewFlusher(n.Webhooks)
	n.Admin.SetEventFlusher(flusher.FlushBucket)
	keysample.Server{Meter: n.meter, Replicas: n.Replicas, Store: n.Store}.Register(mux)
	n.ClientClocks = &clockskew.SharedClients{Caller: caller, GetClusterVersion: n.Directory.GetClusterVersion}
	n.ClientClocks.Register(mux)
	wire.Register(mux, wire.MethodInspect, n.serveInspect)
	overdue := replication.OverdueResolver{Replicas: n.Replicas, Commit: quorums.CommitAccepted, Logger: options.Logger}
	reportUtilization := func(ctx context.Context) { n.reportUtilization(ctx, clients) }
	detectSnapshots := func(ctx context.Context) { snapshots.Run(ctx, n.listWitnesses) }
	recoverSources := func(ctx context.Context) {
		n.Reconfigurer.RunFirstRecoveries(ctx, func() {
			for _, task := range []func(context.Context){antiEntropy.Run, n.registerSelf, detectSnapshots} {
				n.tasks.Go(func() { task(ctx) })
			}
		})
	}
	return []func(context.Context){n.Directory.Run, exchanger.Run, clients.ExchangeSlowReports, n.Admin.Run, reportUtilization,
		recoverSources, n.sampleClocks, overdue.Run, imports.Run, flusher.Run, n.sendHeartbeats}, nil
}

// advanceConfig has an unchanged successor chosen, which fences the requests of earlier versions.
func (n *Node) advanceConfig(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	return n.Reconfigurer.RaiseVersion(ctx, partitionID)
}

// installConfigs receives the chosen configs that peers reveal.
func (n *Node) installConfigs(configs ...*routing.Config) error {
	if err := n.joinCluster(configs); err != nil {
		return err
	}
	if err := n.Replicas.Install(configs...); err != nil {
		return err
	}
	for _, config := range configs {
		n.Directory.AdvanceConfig(config)
	}
	return nil
}

// resumeWork schedules the moves, recoveries and repairs that the stored state calls for.
func (n *Node) resumeWork() error {
	n.Reconfigurer.ObserveAll()
	damages, err := n.Store.ListDamage()
	for _, damage := range damages {
		n.repairer.Load().AddDamage(damage)
	}
	return err
}

// Handler returns the handler for the calls that arrive at the node's address.
func (n *Node) Handler() rpc.Handler { return n.Admission }

// Failed delivers the error of a store that accepts no more writes, or of a duplicate node ID. The process must then stop.
// After continuity.ErrBroken it must start the node again.
func (n *Node) Failed() <-chan error { return n.failures }

func (n *Node) reportFailure(err error) {
	select {
	case n.failures <- err:
	default: // An earlier failure stops the process.
	}
}

// Close stops all work and closes the store.
func (n *Node) Close() error {
	n.cancel()
	n.Admission.Close()
	n.loopback.close()
	n.Reconfigurer.Close()
	n.repairer.Load().Close()
	n.tasks.Wait()
	n.Replicas.RenewStamp() // Every backup of the running node precedes this stamp.
	return n.Store.Close()
}
