// Package server runs one node as a process: its settings, sockets, high-water mark, admin port and shutdown.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/app/metrics"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/continuity"
	"github.com/reelhouse/reelstore/internal/serving/admission"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// failureCloseTimeout bounds the cleanup after a failure, during which the disk may block forever.
const failureCloseTimeout = 2 * time.Second

type server struct {
	config Config
	logger *slog.Logger

	auditLog         *audit.Log
	descriptors      *descriptorBudget
	memory           membudget.Budget
	eventLoop        *rpc.EventLoop
	exchange         *rpc.Exchange
	traffic          rpc.TrafficMeter
	peerPool         *rpc.Pool
	unprovenPool     *rpc.Pool // For heartbeats and commands, which carry no vote and so need no proof of continuity.
	versionBound     version.LowerBound
	handshakeTimeout handshake.Timeout
	continuity       *continuity.Monitor
	node             *node.Node
	requests         *metrics.Requests
	calls            *callHandler
	rpcServer        *rpc.Server
	// drainS3 stops accepting S3 requests and waits for the active ones. It is nil if S3 is off.
	drainS3 func(context.Context) error

	closers       []func() error // Called in reverse order.
	serveFailures chan error
	isStopping    atomic.Bool
}

// Run serves until ctx ends, and then shuts down gracefully. After a failed write or fsync it returns an error at once,
// and the process must exit. config has been validated by Load.
func Run(ctx context.Context, config Config, logger *slog.Logger) error {
	signal.Ignore(syscall.SIGHUP) // The systemd unit sends it for a supervisor.
	for {
		if err := runIncarnation(ctx, config, logger); !errors.Is(err, continuity.ErrBroken) {
			return err
		}
	}
}

// runIncarnation is Run for one start of the node. It returns continuity.ErrBroken once it has released everything.
func runIncarnation(ctx context.Context, config Config, logger *slog.Logger) error {
	s := &server{config: config, logger: logger.With("node", config.NodeID), serveFailures: make(chan error, 1)}
	if err := s.startServices(); err != nil {
		return errors.Join(err, s.close())
	}
	var failure error
	select {
	case <-ctx.Done():
		s.drainRequests()
		err := s.close()
		s.logger.Info("stopped")
		return err
	case failure = <-s.node.Failed():
	case failure = <-s.serveFailures:
	}
	if errors.Is(failure, continuity.ErrBroken) {
		s.logger.Warn("restarting with a new incarnation", "reason", failure)
		s.isStopping.Store(true)
		return cmp.Or(s.close(), failure)
	}
	s.logger.Error("stopping after a failure", "error", failure)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		_ = s.close() // Its errors are consequences of the failure.
	}()
	select {
	case <-closed:
	case <-time.After(failureCloseTimeout):
	}
	return failure
}

func (s *server) startServices() error {
	secrets, err := ReadSecretFile(s.config.SecretFile)
	if err != nil {
		return err
	}
	if s.descriptors, err = readDescriptorBudget(); err != nil {
		return err
	}
	if err := s.openAuditLog(); err != nil {
		return err
	}
	// A port that is in use is found before the disk is touched.
	sockets, err := openListeners(&s.config, s.logger)
	if err != nil {
		return err
	}
	s.addCloser(sockets.close)
	admin := newAdminPort(s.logger)
	if sockets.admin != nil {
		s.closers = append(s.closers, admin.Close)
		s.serveListener(sockets.admin, admin.Serve)
	}
	if err := s.startNode(secrets, admin.setProgress); err != nil {
		return err
	}
	s.requests = metrics.NewRequests()
	s.node.Admin.SetTrafficSource(s.requests.NewTrafficSource())
	s.calls = newCallHandler(s.node.Handler(), s.requests)
	s.rpcServer, err = rpc.NewServer(rpc.ServerOptions{Secret: secrets[0], OtherSecrets: secrets[1:], LookupAccessSecret: s.node.LookupAccessSecret, VersionBound: &s.versionBound,
		ProveContinuity: s.continuity.Prove, Handler: s.calls, EventLoop: s.eventLoop, GetLoad: s.node.Admission.GetLoad, ShouldLimitAccepts: s.node.Admission.IsLimitingClients,
		GetCongestion: s.node.Admission.GetCongestion, GetConnectionLimit: s.descriptors.getNativeLimit, MemoryBudget: &s.memory, TrafficMeter: &s.traffic,
		Exchange: s.exchange, HandshakeTimeout: &s.handshakeTimeout, IsPlaintext: s.config.IsPlaintext, Logger: s.logger})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.rpcServer.Close)
	s.descriptors.countNativeConnections = func() int { return s.rpcServer.GetStatistics().ConnectionCount }
	if sockets.s3 != nil {
		s.startS3(sockets.s3, sockets.s3TLS)
	}
	s.serveListener(sockets.native, s.rpcServer.Serve)
	s.startTask(s.trackFreeMemory)
	s.startTask(s.trackCrowding)
	s.startTask(s.sweepUploads)
	s.startTask(s.reportReadiness)
	admin.handler.Store(s.newAdminHandler())
	s.closers = append(s.closers, admin.Close) // It must close before the node, whose store its handlers read.
	if s.config.IsPlaintext {
		s.logger.Warn("the native protocol runs without TLS, because of --plaintext")
	}
	s.logger.Info("listening", "version", version.GetInfo().Version, "address", s.config.Address, "zone", s.config.Zone,
		"s3_endpoint", s.config.getS3Endpoint(), "admin_address", s.config.AdminListenAddress, "data_directory", s.config.DataDirectory)
	return nil
}

func (s *server) startNode(secrets auth.Secrets, setProgress func(string)) (err error) {
	config := &s.config
	if config.DataDirectory, err = filepath.Abs(config.DataDirectory); err != nil {
		return err
	}
	if err := config.CheckDiskDirectory(); err != nil {
		return err
	}
	mark, closeMark, err := openMark(config, s.logger)
	if err != nil {
		return err
	}
	s.closers = append(s.closers, closeMark)
	// The directory's copy of the access keys is among the data, so only the owner may enter.
	if err := os.MkdirAll(config.DataDirectory, 0o700); err != nil {
		return fmt.Errorf("--data-dir: %w", err)
	}
	if s.eventLoop, err = rpc.NewEventLoop(); err != nil {
		return err
	}
	s.addCloser(s.eventLoop.Close)
	if config.PeerWriteInterval.IsFixed {
		s.eventLoop.FixWriteInterval(config.PeerWriteInterval.Duration)
	}
	s.continuity = continuity.NewMonitor(continuity.State{})
	poolOptions := rpc.PoolOptions{EventLoop: s.eventLoop, TrafficMeter: &s.traffic, Dial: rpc.DialPriorityTCP, HandshakeTimeout: &s.handshakeTimeout,
		Credentials: rpc.NewPeerCredentials(secrets...).WithVersionBound(&s.versionBound), IsPlaintext: config.IsPlaintext}
	s.unprovenPool = rpc.NewPool(poolOptions)
	s.addCloser(s.unprovenPool.Close)
	s.exchange = rpc.NewExchange()
	poolOptions.ProveContinuity, poolOptions.Exchange = s.continuity.Prove, s.exchange
	s.peerPool = rpc.NewPool(poolOptions)
	s.addCloser(s.peerPool.Close)
	// The node adds a cache of hot objects, a quarter the size of the store's. Both together make up --cache-size.
	storeCacheBytes := config.getStoreCacheBytes()
	s.node, err = node.Start(node.Options{
		ID: routing.NodeID(config.NodeID), Address: config.Address, Zone: config.Zone, S3Endpoint: config.getS3Endpoint(),
		Seeds: config.Seeds, Secret: secrets[0], OtherSecrets: secrets[1:], Transport: s.peerPool, EventLoop: s.eventLoop, Clock: time.Now, Logger: s.logger,
		Continuity: s.continuity, HeartbeatTransport: s.unprovenPool, Timeouts: &s.handshakeTimeout, AuditLog: s.auditLog, VersionBound: &s.versionBound,
		ConnectToCluster: connectToCluster, ConnectToS3: s3import.NewS3Connector(),
		Store: storage.Options{Directory: config.DataDirectory, Mark: mark, OnProgress: setProgress, CacheBytes: storeCacheBytes,
			CapacityBytes: int64(config.DiskCapacity), EraseDeadline: config.EraseDeadline, MaxOpenFiles: s.descriptors.storeFileCount},
		Admission: admission.Options{IsDisabled: config.IsAdmissionDisabled, MemoryBudget: &s.memory},
		Timing:    node.Timing{DiscardGrace: config.DiscardGrace, AbortTimeout: config.AbortTimeout, DeadTimeout: config.DeadTimeout},
	})
	if err != nil {
		return err
	}
	s.closers = append(s.closers, s.node.Close)
	return s.node.Admission.StartPollProbe()
}

// serveListener runs an accept loop in the background. Its end is a failure unless a shutdown has begun.
func (s *server) serveListener(listener net.Listener, acceptConnections func(net.Listener) error) {
	go func() {
		err := acceptConnections(listener)
		s.reportFailure(errors.Join(fmt.Errorf("stopped accepting connections on %s", listener.Addr()), err))
	}()
}

func (s *server) reportFailure(err error) {
	select {
	case s.serveFailures <- err:
	default: // An earlier failure stops the process.
	}
}

// drainRequests lets the requests in progress finish, and sends new ones elsewhere.
func (s *server) drainRequests() {
	s.logger.Info("shutting down", "delay", s.config.ShutdownDelay.String())
	s.isStopping.Store(true)
	time.Sleep(s.config.ShutdownDelay)
	ctx, cancel := context.WithTimeout(context.Background(), s.config.ShutdownTimeout)
	defer cancel()
	if s.drainS3 != nil {
		if err := s.drainS3(ctx); err != nil {
			s.logger.Warn("S3 requests were still in progress at the shutdown timeout", "error", err)
		}
	}
	s.calls.drainCalls(ctx)
}

// startTask runs task in the background until close.
func (s *server) startTask(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	s.addCloser(func() {
		cancel()
		group.Wait()
	})
}

func (s *server) addCloser(closeResource func()) {
	s.closers = append(s.closers, func() error {
		closeResource()
		return nil
	})
}

func (s *server) close() (err error) {
	for _, closeResource := range slices.Backward(s.closers) {
		err = errors.Join(err, closeResource())
	}
	return err
}
