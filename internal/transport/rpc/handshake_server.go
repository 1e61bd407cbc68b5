package rpc

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/rawio"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// lingerTimeout is how long a refused connection stays open, since closing it with unread input would reset it and could
// destroy the refusal.
const lingerTimeout = 100 * time.Millisecond

// serverHandshake is the server's side of the handshake.
type serverHandshake struct {
	transcript
	server     *Server
	conn       net.Conn
	hasSlot    bool          // Counted in server.budget.
	delay      time.Duration // Imposed by the rate limit.
	hasPeerTag atomic.Bool
}

// session is the result of a server's handshake.
type session struct {
	link         *link
	principal    Principal
	accessSecret string // To detect the replacement of the access key, or of the parent of temporary credentials.
	isBulk       bool
	// usesClientProtocol: see Call.
	usesClientProtocol bool
	mayBeTwoWay        bool // The caller is a node, and each side has had the proof of continuity that it needs.
	proof              Proof
}

// acceptLink authenticates the caller on conn.
func (s *Server) acceptLink(conn net.Conn) (*session, error) {
	h := serverHandshake{server: s, conn: conn}
	defer func() {
		if h.hasSlot {
			s.budget.EndHandshake()
		}
	}()
	startedAt, timer := getTimestamp(), startHandshakeTimer(conn, s.options.HandshakeTimeout, h.hasPeerTag.Load)
	var result *session
	link, err := h.negotiateLink()
	if err == nil {
		result, err = h.verifyIdentity(link)
	}
	if err = cmp.Or(err, timer.stop()); err != nil {
		return nil, err
	}
	prove, needsProof := s.options.ProveContinuity, h.preamble.Flags&flagNeedsProof != 0
	result.mayBeTwoWay = result.principal.IsPeer && !result.usesClientProtocol && !result.isBulk && (needsProof || prove == nil)
	if prove != nil && result.principal.IsPeer && needsProof {
		result.proof, err = CompletedProof, waitForProof(s.ctx, prove, s.options.HandshakeTimeout)
	} else if s.options.WatchProof != nil && result.usesClientProtocol && !result.isBulk {
		result.proof = s.options.WatchProof()
	}
	if err == nil && result.principal.IsPeer && !result.usesClientProtocol {
		s.options.HandshakeTimeout.RecordHandshake(startedAt, getTimestamp())
	}
	return result, err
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
		h.hasPeerTag.Store(true)
		return statusAccepted
	}
	h.hasSlot = true
	if !s.budget.BeginHandshake() || !s.connections.reserveClientSlot(s.budget) {
		return statusBusy
	}
	var load uint8
	if s.options.GetLoad != nil {
		load = s.options.GetLoad()
	}
	var isReserved bool
	if h.delay, isReserved = s.budget.ReserveHandshake(time.Now(), load); !isReserved {
		return statusBusy
	}
	return statusAccepted
}

func (h *serverHandshake) verifyIdentity(link *link) (*session, error) {
	proof, identity, err := readIdentity(link.stream)
	if err != nil {
		return nil, err
	}
	h.accessKey = identity
	result := &session{link: link, isBulk: h.preamble.Flags&flagBulk != 0, usesClientProtocol: !h.preamble.isFromNode()}
	result.principal = Principal{IsPeer: identity == ""}
	key, isKnown := cmp.Or(h.findPeerKeys(), h.server.peerKeys[0]).proofKey, true
	var lookupErr error
	if !result.principal.IsPeer {
		var secret string
		secret, isKnown, lookupErr = h.server.identifyClient(result, identity)
		key = []byte(secret)
	}
	expected, err := h.computeProof(key)
	if err != nil {
		return nil, err
	}
	status := statusAccepted
	if lookupErr != nil {
		status, err = statusKeyUnconfirmed, lookupErr
	} else if !hmac.Equal(expected, proof) || !isKnown {
		status, err = statusUnauthenticated, fmt.Errorf("%w for access key %q", ErrUnauthenticated, auth.RedactUnlessAccessKey(result.principal.AccessKey))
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
