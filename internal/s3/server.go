// Package s3 serves the S3 API. It is a client of the cluster, so every node can serve every bucket.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/audit"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/flow/membudget"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/s3/clockskew"
	"github.com/reelhouse/reelstore/internal/s3/httpconn"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/s3/signature"
	"github.com/reelhouse/reelstore/internal/s3/transfer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// ConfigVersionHeader carries a bucket's config version: in a request the newest that the client has seen, and in a
// response the current one.
const ConfigVersionHeader = "x-reelstore-config-version"

// Defaults of Options.
const (
	DefaultMaxConnections = 8192
	DefaultTransferMemory = 192 << 20
	DefaultWaitingMemory  = 64 << 20
	DefaultClientTimeout  = time.Minute
)

const (
	region         = "us-east-1"
	maxHeaderBytes = 12 << 10
	// headerTimeout bounds the arrival of a request's head and of the first prefetchSize bytes of its body.
	headerTimeout = 20 * time.Second
	// prefetchSize is how much of a body fasthttp reads before it calls the handler.
	prefetchSize    = 8 << 10
	writeBufferSize = 4 << 10
	// unchargedResponseBytes is what any response may hold outside Options.WaitingMemory.
	unchargedResponseBytes = 16 << 10
	// idleSweepInterval is how long an idle connection is kept at least, when connections are short.
	idleSweepInterval = time.Second
)

// Dispatcher is the part of *dispatch.Dispatcher that the gateway uses.
type Dispatcher interface {
	multipart.Dispatcher
	transfer.ChunkStore
	AdvanceConfig(config *routing.Config)
	GetState(ctx context.Context, bucket string) (*routing.Config, error)
	GetNewestState(known *routing.Config) *routing.Config
	GetLostWriteBound(found *dispatch.Object) int64
	Export(ctx context.Context, bucket string, request wire.ExportRequest) (*dispatch.Object, error)
	ProbeSources(ctx context.Context, bucket, key string) error
	IsVersioned(bucket string) bool
	GetVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, options dispatch.GetOptions) (*dispatch.Object, error)
	FindVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector) (*dispatch.Object, error)
	RemoveSelectedVersion(ctx context.Context, bucket, key string, selector wire.VersionSelector, check func(*dispatch.Object) error) (*dispatch.Object, error)
	ChangeVersion(ctx context.Context, bucket string, request wire.ChangeVersionRequest) (wire.ChangeVersionReply, error)
	SetVersionAttribute(ctx context.Context, bucket, key string, selector wire.VersionSelector, action wire.VersionAction, value string,
		check func(*dispatch.Object, object.Version) error) (object.VersionState, error)
}

// Directory is the part of *directory.Directory that the gateway uses.
type Directory interface {
	LookupAccessKey(ctx context.Context, id string) (*directory.AccessKey, error)
	LookupName(ctx context.Context, name string) (*routing.Config, error)
	GetConfigByName(name string) *routing.Config
	ListConfigs() []*routing.Config
	Refresh(ctx context.Context) error
	CheckRestored(ctx context.Context, description string) error
}

// Admin is the part of *admin.Service that the gateway uses.
type Admin interface {
	CreateBucket(ctx context.Context, creation directory.Creation) (*routing.Config, error)
	DeleteBucket(ctx context.Context, name string) error
	UpdateSettings(ctx context.Context, name string, update func(*routing.Settings)) error
}

// Admission is the part of *admission.Controller that the gateway uses.
type Admission interface {
	AdmitExternal(bucket string) (release func(), retryAfter time.Duration, isAdmitted bool)
	EstimateExternalWait() time.Duration
	GetLoad() uint8
}

// Options configure a Server. Dispatcher, Directory and Admin are required.
type Options struct {
	Dispatcher Dispatcher
	Directory  Directory
	Admin      Admin
	Admission  Admission   // nil admits every request.
	TLS        *tls.Config // nil serves plain HTTP.

	Notifications Notifications // Required by the operations on a bucket's notification configuration.

	// Domains are those whose subdomains name buckets, besides "localhost".
	Domains []string
	// IsBehindProxy takes the host from X-Forwarded-Host, for a proxy that rewrites Host.
	IsBehindProxy  bool
	MaxConnections int
	// GetConnectionLimit returns how many connections the process has descriptors for at present. It may be nil.
	GetConnectionLimit func() int
	// TransferMemory bounds the bytes that all uploads and downloads hold, beyond 16 KiB each.
	TransferMemory int64
	// WaitingMemory bounds the bytes of partly received XML bodies and of responses that clients do not read.
	WaitingMemory int64
	MemoryBudget  *membudget.Budget // May be nil.
	// SpillDirectory holds the partial chunks of slow uploads and the responses to slow clients, in unlinked files. "" means os.TempDir.
	SpillDirectory string
	// GetSpillSpace returns the bytes that SpillDirectory can spare. nil means no limit.
	GetSpillSpace func() int64
	// ClientTimeout closes a connection that is idle, or makes no progress with a body, for this long.
	ClientTimeout time.Duration

	SourceReader clockskew.SourceReader   // nil takes the clocks of all nodes to equal Clock.
	SharedClocks *clockskew.SharedClients // May be nil.

	Clock    clock.Clock
	Logger   *slog.Logger
	AuditLog *audit.Log // May be nil.
	// OnRequest is called for each request, before its response is sent. operation is from a fixed set.
	OnRequest func(operation string, statusCode int, isOverloaded bool, duration time.Duration)
	// OnBucketRequest follows OnRequest for a request whose bucket exists.
	OnBucketRequest func(bucketID routing.PartitionID, operation string, duration time.Duration)
}

// Server is the S3 endpoint of one node.
type Server struct {
	options        Options
	http           *fasthttp.Server
	verifier       signature.Verifier
	transfers      *transfer.Manager
	uploads        multipart.Service
	requests       sync.Pool // Of *request.
	lifecycleCache lifecycleCache
	corsCache      corsCache
	listings       *listingLimit
	clientClocks   clockskew.Clients
	sourceClocks   *clockskew.Sources
	// documentMemory is held by requests that work on a large XML body.
	documentMemory   *semaphore.Weighted
	connectionLimit  atomic.Int64
	connectionMemory httpconn.ConnectionMemory
	// hasAbandonedRequest is set when a client has closed its connection while its request waited.
	hasAbandonedRequest atomic.Bool

	listener       atomic.Pointer[httpconn.Listener] // Set by Serve.
	requestContext context.Context                   // Ends with Close.
	cancelRequests context.CancelFunc
}

// NewServer returns a Server.
func NewServer(options Options) *Server {
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.ClientTimeout = cmp.Or(options.ClientTimeout, DefaultClientTimeout)
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Domains = normalizeDomains(options.Domains)
	if options.Clock == nil {
		options.Clock = time.Now
	}
	s := &Server{
		options: options,
		transfers: transfer.NewManager(transfer.Options{Store: options.Dispatcher, SpillDirectory: options.SpillDirectory, GetSpillSpace: options.GetSpillSpace,
			MemoryBytes: cmp.Or(options.TransferMemory, DefaultTransferMemory), MaxSpillFileCount: int64(options.MaxConnections+1) / 2, MemoryBudget: options.MemoryBudget}),
		uploads: multipart.Service{Dispatcher: options.Dispatcher, Clock: options.Clock, MinPartSize: multipart.DefaultMinPartSize},
	}
	s.sourceClocks = &clockskew.Sources{Clock: options.Clock, Reader: options.SourceReader}
	s.documentMemory, s.listings = semaphore.NewWeighted(documentMemoryBytes), newListingLimit()
	s.connectionMemory.LimitBytes = int64(max(options.MaxConnections, DefaultMaxConnections)) * httpconn.BaseConnectionBytes
	s.connectionMemory.Budget = options.MemoryBudget
	s.requestContext, s.cancelRequests = context.WithCancel(context.Background())
	s.requests.New = func() any { return &request{server: s} }
	s.http = &fasthttp.Server{
		Handler: s.serveRequest, ExpectHandler: s.serveExpectation, ErrorHandler: s.serveMalformedRequest,
		ConnState: func(connection net.Conn, state fasthttp.ConnState) {
			connection.(*httpconn.Connection).SetServing(state == fasthttp.StateActive)
		},
		Name: "reelstore", Logger: connectionLogger{options.Logger}, SecureErrorLogMessage: true,
		Concurrency: options.MaxConnections, ReadBufferSize: maxHeaderBytes, WriteBufferSize: writeBufferSize,
		ReadTimeout: min(headerTimeout, options.ClientTimeout), WriteTimeout: options.ClientTimeout, IdleTimeout: options.ClientTimeout,
		StreamRequestBody: true, DisablePreParseMultipartForm: true, NoDefaultContentType: true, CloseOnShutdown: true, LazyRequestTime: true,
	}
	return s
}

// Serve accepts connections from listener until Shutdown. It then returns nil.
func (s *Server) Serve(listener *net.TCPListener) error {
	s.updateConnectionLimit()
	paced := httpconn.NewListener(listener, httpconn.Options{TLS: s.options.TLS, CheckCongestion: s.checkCongestion, ConnectionMemory: &s.connectionMemory,
		HasFreeDescriptor: s.hasFreeDescriptor, MemoryBytes: cmp.Or(s.options.WaitingMemory, DefaultWaitingMemory), StallTimeout: s.options.ClientTimeout})
	s.listener.Store(paced)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		for clock.Sleep(ctx, idleSweepInterval) == nil {
			s.updateConnectionLimit()
			if excessCount := s.countExcessConnections(); excessCount > 0 {
				paced.CloseIdleConnections(excessCount)
			}
		}
	}()
	return s.http.Serve(paced)
}

// Shutdown stops accepting connections, and waits for the requests in progress or for the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error { return s.http.ShutdownWithContext(ctx) }

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int { return int(s.http.GetOpenConnectionsCount()) }

func (s *Server) updateConnectionLimit() {
	limit := s.options.MaxConnections
	if s.options.GetConnectionLimit != nil {
		limit = min(limit, s.options.GetConnectionLimit())
	}
	s.connectionLimit.Store(int64(limit))
}

func (s *Server) hasFreeDescriptor() bool {
	return s.options.GetConnectionLimit == nil || s.CountConnections() < s.options.GetConnectionLimit()
}

// countExcessConnections is positive if responses and idle connections should close. The last quarter of the limit then
// circulates among the clients that have no connection, instead of idling.
func (s *Server) countExcessConnections() int {
	return max(s.CountConnections()-int(s.connectionLimit.Load())*3/4, s.connectionMemory.CountExcessConnections())
}

// connectionLogger logs fasthttp's messages, which any client can provoke, at debug level.
type connectionLogger struct{ logger *slog.Logger }

func (l connectionLogger) Printf(format string, arguments ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.logger.Debug("S3 connection failed", "error", fmt.Sprintf(format, arguments...))
	}
}
