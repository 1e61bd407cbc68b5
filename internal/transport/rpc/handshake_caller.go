package rpc

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
)

// callerHandshake is the caller's side of the handshake.
type callerHandshake struct {
	transcript
	socket      *socket
	credentials Credentials
	isGreeted   *atomic.Bool
}

// openLink authenticates the server. The caller's proof leaves with the first flush, so the first requests cost no
// further round trip. tlsConfig is nil for plaintext. openLink sets isGreeted when the server has accepted conn.
func openLink(ctx context.Context, conn net.Conn, credentials Credentials, tlsConfig *tls.Config, flags uint8, isGreeted *atomic.Bool) (*link, error) {
	if tcpConn, isTCP := conn.(*net.TCPConn); isTCP && !credentials.principal.IsPeer {
		// Closing fails all calls, so nothing remains to be delivered. A reset takes one packet instead of four.
		_ = tcpConn.SetLinger(0)
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	h := callerHandshake{socket: newSocket(conn), credentials: credentials, isGreeted: isGreeted}
	h.accessKey = credentials.principal.formatIdentity()
	h.preamble = preamble{Magic: getMagic(), Flags: flags, PriorityTag: credentials.keys.priorityTag}
	h.preamble.offerVersions(credentials.isNode, getLocalVersions(credentials.isNode, credentials.versionBound))
	if tlsConfig != nil {
		h.preamble.Flags |= flagTLS
		h.tlsConn = tls.Client(h.socket, tlsConfig)
	}
	if err := h.negotiateLink(ctx); err != nil {
		return nil, err
	}
	link := newLink(h.socket, h.tlsConn)
	if err := h.proveIdentity(link); err != nil {
		return nil, err
	}
	if flags&flagBulk == 0 && !credentials.principal.IsPeer {
		link.recordSize = clientRecordSize
	}
	h.socket.beforeRead = nil
	return link, nil
}

// negotiateLink sends the preamble and the TLS hello in one packet, and completes TLS.
func (h *callerHandshake) negotiateLink(ctx context.Context) error {
	if err := binary.Write(h.socket, binary.BigEndian, &h.preamble); err != nil {
		return err
	}
	if h.tlsConn == nil {
		return h.readGreeting()
	}
	h.socket.beforeRead = h.readGreeting
	err := h.tlsConn.HandshakeContext(context.WithoutCancel(ctx)) // The end of ctx closes the connection.
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted {
		return fmt.Errorf("%w: server belongs to another cluster, or the cluster secret was rotated: %w", ErrUnauthenticated, err)
	}
	return err
}

func (h *callerHandshake) readGreeting() error {
	h.socket.beforeRead = h.socket.flushBlocking
	if err := h.socket.flushBlocking(); err != nil {
		return err
	}
	if err := binary.Read(h.socket.Conn, binary.BigEndian, &h.greeting); err != nil {
		return fmt.Errorf("read greeting: %w", err)
	}
	h.isGreeted.Store(h.greeting.Status == statusAccepted)
	return h.greeting.checkCompatibility(h.preamble.getVersions())
}

func (h *callerHandshake) proveIdentity(link *link) error {
	proof, err := h.computeProof(h.credentials.keys.proofKey)
	if err != nil {
		return err
	}
	identity, err := encodeIdentity(proof, h.accessKey)
	if err != nil {
		return err
	}
	_, err = link.stream.Write(identity)
	return err
}

// readAuthenticationResult reads the server's answer to the proof, which precedes the first response.
func readAuthenticationResult(stream io.Reader, credentials Credentials) error {
	var status [1]byte
	if _, err := io.ReadFull(stream, status[:]); err != nil {
		return err
	}
	if handshakeStatus(status[0]) == statusKeyUnconfirmed {
		return errKeyUnconfirmed
	} else if handshakeStatus(status[0]) != statusAccepted {
		return fmt.Errorf("%w the %s", errRejected, credentials)
	}
	return nil
}
