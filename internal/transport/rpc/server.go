package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const (
	defaultServerIdleTimeout = 5 * time.Minute // Above the callers' default, so that they close first.
	defaultStallTimeout      = 30 * time.Second
	defaultHandshakeRate     = 2400 // Per second and processor, on an idle server.
	defaultMaxBufferedBytes  = 192 << 20
	defaultMaxConnections    = 1 << 15
	acceptRetryDelay         = 20 * time.Millisecond
)

// ServerOptions configure a Server. Zero fields other than Secret and Handler take defaults.
type ServerOptions struct {
	Secret       auth.Secret
	OtherSecrets auth.Secrets // Peers may prove these too, during a rotation.
	// LookupAccessSecret is called by each handshake, and once a second for each key that has connected. It may
	// block briefly for an unknown key, and returns an error if it cannot tell whether the key exists.
	// If it is nil, only peers can connect.
	LookupAccessSecret func(accessKey string) (secret string, isFound bool, err error)
	Handler            Handler // May also be a Gate.
	IsPlaintext        bool    // See PoolOptions.IsPlaintext.
	Logger             *slog.Logger
	EventLoop          *EventLoop    // May be nil.
	TrafficMeter       *TrafficMeter // May be nil.
	Exchange           *Exchange     // May be nil.
	// ProveContinuity is the server's side of PoolOptions.ProveContinuity. It may be nil.
	ProveContinuity func(context.Context) error
	// HandshakeTimeout is that of the node's pools, or nil. Only nodes' handshakes change it, since a client's link may be slow.
	HandshakeTimeout *handshake.Timeout
	// VersionBound excludes the nodes of earlier builds. It may be nil.
	VersionBound *version.LowerBound
	// MaxConnections defaults to 32,768. Peers may exceed it by a sixteenth.
	MaxConnections int
	// GetConnectionLimit returns how many connections, peers included, the process has descriptors for at present. It may be nil.
	GetConnectionLimit func() int
	// HandshakeRate limits the client handshakes per second. Default 2,400 per processor.
	HandshakeRate int
	// GetLoad returns 0 (idle) to 255 (refusing). At 255 the handshake rate falls to a quarter. It may be nil.
	GetLoad func() uint8
	// ShouldLimitAccepts reports an overload under which the server accepts few connections. It may be nil.
	ShouldLimitAccepts func() bool
	// GetCongestion returns the delay in the machine's network stack as a multiple of its target. Above 1, the server
	// filters dials. It may be nil.
	GetCongestion func() float64
	// MaxBufferedBytes bounds the memory that slow connections hold: two thirds of it for responses that wait for the
	// kernel, a third for client requests that are partly received, and a further quarter for such chunks. Default 192 MiB.
	MaxBufferedBytes int64
	MemoryBudget     *membudget.Budget // May be nil.
	IdleTimeout      time.Duration     // Default 5 minutes.
	// StallTimeout closes a connection that takes longer to deliver one request, or accepts no output for as long.
	// Default 30 s.
	StallTimeout time.Duration
}

// ServerStatistics are gauges and counters for metrics.
type ServerStatistics struct {
	ConnectionCount     int
	QueuedResponseBytes int64
	// Counters since the start.
	HandshakeCount        uint64 // Successful ones, resumed ones included.
	ResumedHandshakeCount uint64
	RefusedHandshakeCount uint64 // Over a limit.
	FailedHandshakeCount  uint64
	EvictionCount         uint64 // Connections closed as idle, stalled or revoked.
	ExpiredRequestCount   uint64 // Requests that timed out in a connection's backlog.
	PauseCount            uint64
}

// Server accepts connections and passes their requests to a Handler.
type Server struct {
	options         ServerOptions
	gate            Gate        // Nil unless the Handler is one.
	tlsConfig       *tls.Config // Nil for plaintext.
	peerKeys        []*callerKeys
	ctx             context.Context // It ends at Close.
	cancel          context.CancelFunc
	goroutines      sync.WaitGroup
	connections     connectionSet
	budget          *handshake.AcceptBudget
	bulkBudget      *receiveBudget
	ordinaryBudget  *receiveBudget
	memoryPressure  chan struct{}
	usedCredentials sync.Map // Has a key for each clientCredential that has connected and is not revoked.
	logLimiter      rate.Sometimes
	hasDialFilter   atomic.Bool // Set only during an overload that ShouldLimitAccepts reports.
	isSampling      atomic.Bool // See minSampledConnections.

	lentBufferCount                                         atomic.Int32
	queuedBytes                                             atomic.Int64
	handshakeCount, resumedCount, refusedCount, failedCount atomic.Uint64
	evictionCount, expiredCount, pauseCount                 atomic.Uint64
}

// NewServer returns a Server, which the caller must Close.
func NewServer(options ServerOptions) (*Server, error) {
	switch {
	case options.Handler == nil:
		return nil, errors.New("ServerOptions.Handler is nil")
	case options.Secret == auth.Secret{}:
		return nil, errors.New("ServerOptions.Secret is not set")
	}
	options.MaxConnections = cmp.Or(options.MaxConnections, defaultMaxConnections)
	options.HandshakeRate = cmp.Or(options.HandshakeRate, defaultHandshakeRate*runtime.GOMAXPROCS(0))
	options.MaxBufferedBytes = cmp.Or(options.MaxBufferedBytes, defaultMaxBufferedBytes)
	options.IdleTimeout = cmp.Or(options.IdleTimeout, defaultServerIdleTimeout)
	options.StallTimeout = cmp.Or(options.StallTimeout, defaultStallTimeout)
	options.HandshakeTimeout = cmp.Or(options.HandshakeTimeout, new(handshake.Timeout))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{
		options:        options,
		connections:    connectionSet{maxCount: options.MaxConnections, getDescriptorLimit: options.GetConnectionLimit, members: map[*serverConnection]struct{}{}},
		budget:         handshake.NewAcceptBudget(options.HandshakeRate),
		bulkBudget:     newReceiveBudget(options.MaxBufferedBytes / 4),
		ordinaryBudget: newReceiveBudget(options.MaxBufferedBytes / 3),
		memoryPressure: make(chan struct{}, 1),
		logLimiter:     rate.Sometimes{Interval: 10 * time.Second},
	}
	for _, secret := range append(auth.Secrets{options.Secret}, options.OtherSecrets...) {
		s.peerKeys = append(s.peerKeys, derivePeerKeys(secret))
	}
	options.MemoryBudget.SetCounter(&s.queuedBytes)
	s.gate, _ = options.Handler.(Gate)
	if !options.IsPlaintext {
		s.tlsConfig = options.Secret.NewServerTLSConfig()
	}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	if options.Exchange != nil {
		options.Exchange.server.Store(s)
	}
	s.goroutines.Go(s.runSweeper)
	s.goroutines.Go(s.runRevocationChecks)
	return s, nil
}

// Serve accepts connections until Close, and then returns nil. It closes listener.
func (s *Server) Serve(listener net.Listener) error {
	defer func() { _ = listener.Close() }()
	if !s.connections.addListener(listener) {
		return nil
	}
	pacer := newAcceptPacer(listener, s)
	for {
		pacer.waitForTurn(s.ctx)
		conn, err := pacer.acceptLiveConnection()
		switch {
		case err == nil:
			s.startConnection(conn)
		case s.ctx.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default: // Usually the file descriptor limit.
			s.logWarning("accept failed", listener.Addr(), err)
			s.connections.evictIdle()
			_ = clock.Sleep(s.ctx, acceptRetryDelay)
		}
	}
}

func (s *Server) startConnection(conn net.Conn) {
	connection := newServerConnection(s, conn, &sender{goroutines: &s.goroutines}, new(receiver))
	connection.callee.Store(connection)
	if !s.connections.addConnection(connection) {
		s.refusedCount.Add(1)
		connection.close(ErrBusy)
	}
}

// Close closes the listeners and connections, and waits for the server's goroutines. Later responses are discarded.
func (s *Server) Close() error {
	s.cancel()
	s.connections.close()
	s.goroutines.Wait()
	return nil
}

// GetStatistics returns the current gauges and counters.
func (s *Server) GetStatistics() ServerStatistics {
	return ServerStatistics{
		ConnectionCount:       s.connections.getCount(),
		QueuedResponseBytes:   s.queuedBytes.Load(),
		HandshakeCount:        s.handshakeCount.Load(),
		ResumedHandshakeCount: s.resumedCount.Load(),
		RefusedHandshakeCount: s.refusedCount.Load(),
		FailedHandshakeCount:  s.failedCount.Load(),
		EvictionCount:         s.evictionCount.Load(),
		ExpiredRequestCount:   s.expiredCount.Load(),
		PauseCount:            s.pauseCount.Load(),
	}
}

func (s *Server) lookupAccessSecret(accessKey string) (secret string, isFound bool, err error) {
	if s.options.LookupAccessSecret == nil {
		return "", false, nil
	}
	return s.options.LookupAccessSecret(accessKey)
}

// getResponseLimit returns the queued response bytes above which stalled connections are closed.
func (s *Server) getResponseLimit() int64 {
	return s.options.MemoryBudget.ComputeLimit(s.queuedBytes.Load(), s.options.MaxBufferedBytes/3*2)
}

func (s *Server) recordHandshakeFailure(remote net.Addr, err error) {
	if errors.Is(err, ErrBusy) {
		s.refusedCount.Add(1)
	} else {
		s.failedCount.Add(1)
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, net.ErrClosed) && !errors.Is(err, syscall.ECONNRESET) {
		s.logWarning("handshake failed", remote, err)
	}
}

func (s *Server) logWarning(message string, address net.Addr, err error) {
	s.logLimiter.Do(func() { s.options.Logger.Warn(message, "address", address.String(), "error", err) })
}
