// Package client is the Go client of reelstore.
//
// A [Client] caches each bucket's routing config, sends requests straight to the bucket's sources, and follows moves,
// hedges slow requests and retries by itself. Every key is linearizable: a read returns the last acknowledged write or
// a later one.
//
// A failed write matches either [ErrRefused], in which case nothing was stored, or [ErrOutcomeUnknown].
package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// defaultMaxConnections lets a busy client reach each of 1,000 nodes directly, with small requests and with chunks.
const defaultMaxConnections = 2048

// Options configure a [Client].
type Options struct {
	// Addresses lists some of the cluster's nodes, as host:port. The client learns the others.
	Addresses            []string
	AccessKey, SecretKey string
	// SessionToken accompanies the keys of temporary [Credentials], and is "" otherwise.
	SessionToken string
	// CACertificate is the cluster's CA certificate in PEM form.
	CACertificate string
	// Timeout bounds each request, retries included. A large body is many requests of 1 MiB each, so use a context to
	// bound a whole transfer. On a slow link, the transit of this client's own bodies extends it. The default is 3 s.
	Timeout time.Duration
	// MaxConnections bounds the connection pool. With a full pool, a connected node forwards requests for the client.
	// The default of 2,048 suits a server; 4 suits a phone.
	MaxConnections int
	// IsPlaintext turns TLS off, for clusters that were started that way for benchmarks.
	IsPlaintext bool
}

// Client is a connection to one cluster. It is safe for concurrent use, and a process should share one.
type Client struct {
	pool       *rpc.Pool
	dispatcher *dispatch.Dispatcher
	admin      *adminapi.Client
	lifetime   context.Context // Close cancels it.
	cancel     context.CancelFunc
	accessKey  string
	secretKey  *string // Package fmt prints a nested pointer as an address.
}

// LoadOptions reads a cluster file. An empty path selects $REELSTORE_CLUSTER, or else .reelstore/cluster.json.
func LoadOptions(path string) (Options, error) {
	file, err := clusterfile.Load(clusterfile.ResolvePath(path))
	if err != nil {
		return Options{}, fmt.Errorf("reelstore: %w", err)
	}
	return Options{Addresses: file.ListAddresses(), AccessKey: file.AccessKey, SecretKey: file.SecretKey, SessionToken: file.SessionToken,
		CACertificate: file.CACertificate, IsPlaintext: file.IsPlaintext}, nil
}

// Open is [New] with the result of [LoadOptions].
func Open(path string) (*Client, error) {
	options, err := LoadOptions(path)
	if err != nil {
		return nil, err
	}
	return New(options)
}

// New returns a client, which connects on first use. The caller must close it.
func New(options Options) (*Client, error) {
	if options.Timeout < 0 || options.MaxConnections < 0 {
		return nil, fmt.Errorf("reelstore: Timeout %v and MaxConnections %d must not be negative", options.Timeout, options.MaxConnections)
	}
	file := clusterfile.File{AccessKey: options.AccessKey, SecretKey: options.SecretKey, CACertificate: options.CACertificate,
		SessionToken: options.SessionToken, IsPlaintext: options.IsPlaintext}
	for _, index := range rand.Perm(len(options.Addresses)) {
		file.Nodes = append(file.Nodes, clusterfile.Node{Address: options.Addresses[index]})
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("reelstore: invalid options: %w", err)
	}
	poolOptions, err := file.NewPoolOptions()
	if err != nil {
		return nil, fmt.Errorf("reelstore: invalid options: %w", err)
	}
	poolOptions.MaxConnections = cmp.Or(options.MaxConnections, defaultMaxConnections)
	poolOptions.ReusesBodies = true
	pool, addresses := rpc.NewPool(poolOptions), file.ListAddresses()
	c := &Client{pool: pool, admin: adminapi.NewClient(pool, addresses), dispatcher: dispatch.New(dispatch.Options{
		Transport: pool, Seeds: addresses, Timeout: options.Timeout, ConnectionLimit: poolOptions.MaxConnections,
		Congestion: getCongestionController(&options)})}
	c.admin.ListKnownAddresses, c.admin.Timeout = c.dispatcher.ListKnownAddresses, cmp.Or(options.Timeout, dispatch.DefaultTimeout)
	c.accessKey, c.secretKey = options.AccessKey, &options.SecretKey
	c.admin.MayRenewTimeout = c.dispatcher.MayRenewTimeout
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// bindContext returns a child of ctx that [Client.Close] also cancels. The caller must call release.
func (c *Client) bindContext(ctx context.Context) (bound context.Context, release func()) {
	bound, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(c.lifetime, cancel)
	return bound, func() {
		stop()
		cancel()
	}
}

// Close closes the connections and fails the requests in flight. It always returns nil.
func (c *Client) Close() error {
	c.cancel()
	c.pool.Close()
	return nil
}
