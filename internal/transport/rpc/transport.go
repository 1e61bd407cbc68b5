// Package rpc carries multiplexed, batched request and response frames between authenticated parties. It does not
// interpret headers or bodies; package wire does.
package rpc

import (
	"errors"
	"time"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// MaxFrameSize bounds the header plus the body of one request or response.
const MaxFrameSize = 8 << 20

// Method identifies an operation.
type Method uint8

// Recipient names the server that a request is meant for, whose address another one may have taken over. A zero field
// matches any server. The Handler checks it.
type Recipient struct {
	ClusterID, NodeHash uint32
}

// Request is one call. Nobody may modify Header or Body after it has been sent or received.
type Request struct {
	Method    Method
	Header    []byte
	Body      []byte
	Timeout   time.Duration // Required. It travels with the request, so that the server can drop expired work.
	IsBulk    bool          // The request or its response is large, and must not delay other calls.
	IsRetry   bool          // The request repeats or hedges another. An overloaded server refuses it first.
	Recipient Recipient
	// IsDeferrable is not sent. No client waits for the response, so the request may wait for a write that it can share.
	IsDeferrable bool
	// IsOneWay lets a node's Pool omit the response. It then passes an empty, local Response to done once the request is queued.
	IsOneWay bool
	// Flow and IsContinuation are not sent. A throttle covers the requests of one Flow or of all, but no continuation of
	// work that a server has begun.
	Flow           string
	IsContinuation bool
	// Buffer may hold Body. Send takes over this reference, and may release it once nothing reads Body.
	Buffer BodyBuffer
	// BodyChecksums is not sent. Unless nil, this process has computed it while it received Body.
	BodyChecksums *object.BlockChecksums
}

// Response is the answer to one call. Nobody may modify Header or Body after it has been sent or received.
type Response struct {
	Header []byte
	Body   []byte
	// Buffer may hold Body. A Server reuses it once the response is written. The receiver of a Response may release it.
	Buffer BodyBuffer
	// IsLocal marks the refusal that a Pool repeats during a throttle. The server has not seen the request.
	IsLocal bool
	// PacingDelay is how long the two nodes have held the request and the response to save packets. A Pool sets it.
	PacingDelay time.Duration
}

// Errors that a Transport passes to done, possibly wrapped. After any error other than ErrNotSent and
// ErrUnauthenticated, the server may have executed the request.
var (
	ErrNotSent         = errors.New("request was not sent")
	ErrTimeout         = errors.New("request timed out")
	ErrUnauthenticated = errors.New("authentication failed")
)

// Transport sends requests. Tests and simulations supply their own.
type Transport interface {
	// Send does not block. It calls done exactly once, on any goroutine and possibly before it returns, and soon after
	// request.Timeout at the latest, which a starved node's Pool extends. done must not block.
	Send(address string, request Request, done func(Response, error))
	// IsConnected reports whether Send can reach address without a new connection.
	IsConnected(address string) bool
}

// HandshakeObserver is an optional interface of a Transport.
type HandshakeObserver interface {
	// IsHandshakeQueued reports whether the server at address has accepted a connection that is not established yet.
	// Such a server is alive, so a second handshake with another one only adds load.
	IsHandshakeQueued(address string) bool
}

// RoundTripObserver is an optional interface of a Transport.
type RoundTripObserver interface {
	// GetRoundTrip returns the network's round trip as the last dials measured it, or 0 before the first.
	GetRoundTrip() time.Duration
}

// GetRoundTrip returns the round trip that transport has measured, or 0.
func GetRoundTrip(transport Transport) time.Duration {
	if observer, isObserver := transport.(RoundTripObserver); isObserver {
		return observer.GetRoundTrip()
	}
	return 0
}

// Connector is an optional interface of a Transport.
type Connector interface {
	// Connect starts a connection to address unless there is one. It does not block.
	Connect(address string)
}

// Principal is the authenticated sender of a call.
type Principal struct {
	IsPeer    bool   // The sender holds the cluster secret.
	AccessKey string // Set unless IsPeer.
	// Grant is set for temporary credentials, and may have expired. The directory does not have their AccessKey.
	Grant *auth.Grant
}

// Call is a received request.
type Call struct {
	Request
	Principal     Principal
	ReceivedAt    time.Time
	ReadyWait     time.Duration // See Preview.
	HasPassedGate bool          // The Handler is a Gate, and has admitted this call.
	// UsesClientProtocol is set unless the sender has negotiated a cluster version.
	UsesClientProtocol bool
	// Respond must be called exactly once. It does not block.
	Respond func(Response)
	// OwnsBuffer makes ReleasePayload release Buffer. Only a transport that delivers a request once may set it.
	OwnsBuffer bool

	pooledPayload *[]byte // Backs Header and Body, unless nil.
}

// ReleasePayload lets the Server reuse the memory of Header and Body. It is optional, and nothing may refer to them
// afterwards.
func (c *Call) ReleasePayload() {
	if c.OwnsBuffer {
		c.Buffer.Release()
	}
	if c.pooledPayload != nil {
		getPayloadPool(len(*c.pooledPayload)).put(c.pooledPayload)
		c.pooledPayload, c.Header, c.Body = nil, nil, nil
	}
}

// Handler serves calls.
type Handler interface {
	// HandleCall runs on the connection's reader and must not block.
	HandleCall(call *Call)
}

// HeaderPrefixSize is how much of a request's header a Gate sees.
const HeaderPrefixSize = 32

// Preview describes a request whose payload is still unread.
type Preview struct {
	Method       Method
	HeaderPrefix []byte // Up to HeaderPrefixSize bytes, valid only during FilterCall.
	Size         int    // Header plus body.
	IsBulk       bool
	IsPeer       bool
	IsRetry      bool
	ReceivedAt   time.Time
	Timeout      time.Duration
	Backlog      time.Duration // How long the request waited behind earlier ones of its connection.
	ReadyWait    time.Duration // How long the connection waited behind others for an EventLoop to read it.
	// TransitDelay is how much longer than usual the request took to arrive, ReadyWait included and Backlog not.
	TransitDelay time.Duration
	// IsTransitSample marks a few requests of each connection, whose delays together show the state of this machine's network.
	IsTransitSample bool
	Connection      Resumer
	// GateState belongs to the Gate. What it stores here is in the next Preview of the same connection.
	GateState any
}

// Resumer is a connection as a Gate sees it. The Gate may retain it.
type Resumer interface {
	// Resume ends the pause and the throttles of earlier verdicts. It does not block.
	Resume()
}

// Verdict is a Gate's decision. The zero value admits the request.
type Verdict struct {
	Refusal  []byte // If not nil, the payload is discarded and this is the response header.
	IsSilent bool   // Refusal is not sent, and the call times out.
	// IsAdmitted serves the request nevertheless. The throttle then goes with its response.
	IsAdmitted bool
	// Delay postpones Refusal, and so the retry that it provokes.
	Delay time.Duration
	// Throttle is how long the caller's Pool repeats Refusal itself on this connection: for all requests if ScopeSize is
	// 0, and otherwise for those of the same flow, which the first ScopeSize bytes of the header identify.
	Throttle  time.Duration
	ScopeSize int
	// IsRetryOnly limits Throttle to requests with IsRetry.
	IsRetryOnly bool
	// Pause is how long the connection stays unread once its backlog is consumed. It is ignored for peers.
	Pause time.Duration
	// MayClose lets a Server that filters dials reset the connection instead. A pause does not stop the caller's packets.
	MayClose bool
}

// Gate is an optional interface of a Handler. It refuses requests before the Server allocates memory for them.
type Gate interface {
	// FilterCall runs on the connection's reader and must not block or retain preview itself.
	FilterCall(preview *Preview) Verdict
}
