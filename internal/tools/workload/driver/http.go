package driver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// httpClient is the connection handling that drivers for HTTP APIs share.
type httpClient struct {
	options HTTPOptions
	// endpoints holds each *endpoint that was used, by index, so that a return to one does not add a second pool.
	endpoints sync.Map
	current   atomic.Pointer[endpoint]
	// connections holds each open *trackedConnection.
	connections sync.Map
}

// endpoint is the server that a client currently uses.
type endpoint struct {
	index        int
	scheme, host string
	client       *fasthttp.HostClient
}

type trackedConnection struct {
	net.Conn
	owner *httpClient
}

func (c *trackedConnection) Close() error {
	c.owner.connections.Delete(c)
	return c.Conn.Close()
}

// errNotConnected marks a request that failed before any of it was sent.
var errNotConnected = errors.New("could not connect")

func newHTTPClient(options HTTPOptions) (*httpClient, error) {
	if len(options.Endpoints) == 0 {
		return nil, errors.New("the target has no HTTP endpoint")
	}
	client := &httpClient{options: options}
	first, err := client.openEndpoint(options.FirstEndpoint)
	client.current.Store(first)
	return client, err
}

// ValidateEndpoint returns an error unless endpointURL is an HTTP or HTTPS URL without a path.
func ValidateEndpoint(endpointURL string) error {
	parsed, err := url.Parse(endpointURL)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || len(parsed.Path) > 1 {
		return fmt.Errorf("invalid endpoint %q: expected http://HOST[:PORT] or https://HOST[:PORT]", endpointURL)
	}
	return nil
}

func (c *httpClient) openEndpoint(index int) (*endpoint, error) {
	index %= len(c.options.Endpoints)
	if known, isKnown := c.endpoints.Load(index); isKnown {
		return known.(*endpoint), nil
	}
	if err := ValidateEndpoint(c.options.Endpoints[index]); err != nil {
		return nil, err
	}
	parsed, _ := url.Parse(c.options.Endpoints[index])
	isTLS := parsed.Scheme == "https"
	opened, _ := c.endpoints.LoadOrStore(index, &endpoint{index: index, scheme: parsed.Scheme, host: parsed.Host, client: &fasthttp.HostClient{
		Addr: fasthttp.AddMissingPort(parsed.Host, isTLS), IsTLS: isTLS, Dial: c.openConnection,
		MaxConns: c.options.MaxConnections, MaxConnWaitTimeout: c.options.Timeout, MaxIdleConnDuration: time.Minute,
		MaxIdemponentCallAttempts: 1, DisablePathNormalizing: true, NoDefaultUserAgentHeader: true, ReadBufferSize: 16 << 10,
		WriteBufferSize: 16 << 10,
	}})
	return opened.(*endpoint), nil
}

func (c *httpClient) openConnection(address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), c.options.Timeout)
	defer cancel()
	connection, err := dialServer(ctx, address)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotConnected, err)
	}
	tracked := &trackedConnection{Conn: connection, owner: c}
	c.connections.Store(tracked, nil)
	return tracked, nil
}

// sendRequest performs one request. After a failure of the transport, the client turns to the next endpoint.
func (c *httpClient) sendRequest(ctx context.Context, target *endpoint, request *fasthttp.Request, response *fasthttp.Response) error {
	deadline := time.Now().Add(c.options.Timeout)
	if limit, hasLimit := ctx.Deadline(); hasLimit && limit.Before(deadline) {
		deadline = limit
	}
	err := target.client.DoDeadline(request, response, deadline)
	if err == nil {
		return nil
	}
	if c.current.Load() == target {
		if next, openErr := c.openEndpoint(target.index + 1); openErr == nil && c.current.CompareAndSwap(target, next) {
			target.client.CloseIdleConnections()
		}
	}
	time.Sleep(time.Millisecond) // A failure without any delay, such as a lack of descriptors, would otherwise spin.
	if errors.Is(err, errNotConnected) || errors.Is(err, fasthttp.ErrNoFreeConns) {
		return wire.NewError(wire.CodeUnavailable, "%s: %v", target.host, err)
	}
	return wire.NewError(wire.CodeOutcomeUnknown, "%s: %v", target.host, err)
}

func (*httpClient) IsRetryable(err error) bool {
	code := wire.GetCode(err)
	return code == wire.CodeUnavailable || code == wire.CodeOutcomeUnknown
}

func (c *httpClient) DropConnections() {
	c.current.Load().client.CloseIdleConnections()
	for connection := range c.connections.Range {
		_ = connection.(net.Conn).Close()
	}
}

func (c *httpClient) Close() { c.DropConnections() }
