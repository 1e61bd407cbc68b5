package rpc

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/rawio"
)

const (
	// maxClientHandshakes bounds the client handshakes in progress. One that waits for the rate limit holds about 8 KB.
	maxClientHandshakes = 4096
	// maxHandshakeDelay is how long a client may wait for the rate limit before it is refused instead.
	maxHandshakeDelay = time.Second
	// A handshake counts once towards the rate limit, and once more for each loadPerHandshakeCost of the server's load.
	loadPerHandshakeCost = 80
	// lingerTimeout is how long a refused connection stays open, since closing it with unread input would reset it
	// and could destroy the refusal.
	lingerTimeout = 100 * time.Millisecond
)

// serverHandshake is the server's side of the handshake.
type serverHandshake struct {
	transcript
	server  *Server
	conn    net.Conn
	hasSlot bool          // Counted in server.clientHandshakeCount.
	delay   time.Duration // Imposed by the rate limit.
}

// session is the result of a server's handshake.
type session struct {
	link         *link
	principal    Principal
	accessSecret string // To detect the replacement of the access key.
	isBulk       bool
	// usesClientProtocol: see Call.
	usesClientProtocol bool
	mayBeTwoWay        bool // The caller is a node, and each side has had the proof of continuity that it needs.
}

// acceptLink authenticates the caller on conn.
func (s *Server) acceptLink(conn net.Conn) (*session, error) {
	h := serverHandshake{server: s, conn: conn}
	defer func() {
		if h.hasSlot {
			s.clientHandshakeCount.Add(-1)
		}
	}()
	if err := conn.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	link, err := h.negotiateLink()
	if err != nil {
		return nil, err
	}
	result, err := h.verifyIdentity(link)
	if err != nil {
		return nil, err
	}
	prove, needsProof := s.options.ProveContinuity, h.preamble.Flags&flagNeedsProof != 0
	result.mayBeTwoWay = result.principal.IsPeer && !result.usesClientProtocol && !result.isBulk && (needsProof || prove == nil)
	if prove != nil && result.principal.IsPeer && needsProof {
		ctx, cancel := context.WithTimeout(s.ctx, proofTimeout)
		defer cancel()
		if err := prove(ctx); err != nil {
			return nil, err
		}
	}
	return result, conn.SetDeadline(time.Time{})
}

func (h *serverHandshake) negotiateLink() (*link, error) {
	if err := binary.Read(h.conn, binary.BigEndian, &h.preamble); err != nil {
		return nil, fmt.Errorf("read preamble: %w", err)
	}
	if h.preamble.Magic != getMagic() {
		return nil, fmt.Errorf("caller does not speak the reelstore protocol: it sent %q", h.preamble.Magic[:])
	}
	versions := getLocalVersions(h.preamble.isFromNode(), h.server.options.VersionBound)
	h.greeting = greeting{Magic: getMagic(), Version: versions.Clamp(h.preamble.Version)}
	h.greeting.Status = h.decideStatus()
	if err := h.greeting.checkCompatibility(h.preamble.getVersions()); err != nil {
		_ = binary.Write(h.conn, binary.BigEndian, &h.greeting)
		h.discardInput()
		if h.greeting.Status == statusUnsupportedVersion {
			err = &VersionError{"caller", h.preamble.getVersions(), versions}
		}
		return nil, err
	}
	_, _ = rand.Read(h.greeting.Nonce[:]) // rand.Read never returns an error.
	socket := newSocket(h.conn)
	if err := binary.Write(socket, binary.BigEndian, &h.greeting); err != nil {
		return nil, err
	}
	if h.delay > 0 {
		// The greeting tells the caller that this server is alive, so that it does not dial another meanwhile.
		if err := errors.Join(socket.flushBlocking(), clock.Sleep(h.server.ctx, h.delay)); err != nil {
			return nil, err
		}
	}
	if socket.raw != nil && rawio.IsClosed(socket.raw) {
		return nil, fmt.Errorf("caller abandoned the handshake: %w", io.EOF)
	}
	socket.beforeRead = socket.flushBlocking
	if h.server.tlsConfig != nil {
		// The TLS hello is already on its way, so the greeting waits to share a packet with the reply to it.
		socket.beforeRead = func() error {
			socket.beforeRead = socket.flushBlocking
			return nil
		}
		h.tlsConn = tls.Server(socket, h.server.tlsConfig)
		if err := h.tlsConn.Handshake(); err != nil { // Server.Close closes the connection.
			return nil, fmt.Errorf("TLS handshake: %w", err)
		}
	}
	return newLink(socket, h.tlsConn), nil
}

// findPeerKeys returns the keys of the secret whose priority tag the caller has sent, or nil.
func (h *serverHandshake) findPeerKeys() *callerKeys {
	for _, keys := range h.server.peerKeys {
		if hmac.Equal(h.preamble.PriorityTag[:], keys.priorityTag[:]) {
			return keys
		}
	}
	return nil
}

// decideStatus admits peers at once, and delays or refuses clients to keep within the server's limits.
func (h *serverHandshake) decideStatus() handshakeStatus {
	s := h.server
	switch {
	case !h.preamble.getVersions().Contains(h.greeting.Version):
		return statusUnsupportedVersion
	case (h.preamble.Flags&flagTLS != 0) != (s.tlsConfig != nil):
		return statusTLSMismatch
	case h.findPeerKeys() != nil:
		return statusAccepted
	}
	h.hasSlot = true
	if s.clientHandshakeCount.Add(1) > maxClientHandshakes || !s.connections.reserveClientSlot() {
		return statusBusy
	}
	now, cost := time.Now(), 1
	if s.options.GetLoad != nil {
		cost = min(1+int(s.options.GetLoad())/loadPerHandshakeCost, s.handshakeLimiter.Burst())
	}
	reservation := s.handshakeLimiter.ReserveN(now, cost)
	if h.delay = reservation.DelayFrom(now); h.delay > maxHandshakeDelay {
		reservation.CancelAt(now)
		return statusBusy
	}
	return statusAccepted
}

func (h *serverHandshake) verifyIdentity(link *link) (*session, error) {
	var identity identityPrefix
	if err := binary.Read(link.stream, binary.BigEndian, &identity); err != nil {
		return nil, fmt.Errorf("read proof: %w", err)
	}
	accessKey := make([]byte, identity.AccessKeyLength)
	if _, err := io.ReadFull(link.stream, accessKey); err != nil {
		return nil, fmt.Errorf("read access key: %w", err)
	}
	h.accessKey = string(accessKey)
	result := &session{link: link, isBulk: h.preamble.Flags&flagBulk != 0, usesClientProtocol: !h.preamble.isFromNode()}
	result.principal = Principal{IsPeer: h.accessKey == "", AccessKey: h.accessKey}
	key, isKnown := cmp.Or(h.findPeerKeys(), h.server.peerKeys[0]).proofKey, true
	var lookupErr error
	if !result.principal.IsPeer {
		result.accessSecret, isKnown, lookupErr = h.server.lookupAccessSecret(h.accessKey)
		key = []byte(result.accessSecret)
	}
	expected, err := h.computeProof(key)
	if err != nil {
		return nil, err
	}
	status := statusAccepted
	if lookupErr != nil {
		status, err = statusKeyUnconfirmed, lookupErr
	} else if !hmac.Equal(expected, identity.Proof[:]) || !isKnown {
		status, err = statusUnauthenticated, fmt.Errorf("%w for access key %q", ErrUnauthenticated, h.accessKey)
	}
	_, writeErr := link.stream.Write([]byte{byte(status)})
	if err = errors.Join(err, writeErr, link.socket.flushBlocking()); status != statusAccepted {
		h.discardInput()
	}
	return result, err
}

// discardInput keeps a refused connection open until the caller closes it, or for lingerTimeout.
func (h *serverHandshake) discardInput() {
	_ = h.conn.SetDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.CopyN(io.Discard, h.conn, MaxFrameSize)
}
