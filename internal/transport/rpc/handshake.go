package rpc

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"

	"github.com/reelhouse/reelstore/internal/base/version"
)

// The handshake delays the first request by one round trip after TCP's; docs/internals/protocol.md describes its messages.
const (
	protocolMagic   = "REEL"
	priorityTagSize = 16
	nonceSize       = 16
	exporterLabel   = "EXPORTER-reelstore-authentication"
)

const (
	flagTLS = 1 << iota
	flagBulk
	flagNeedsProof // The caller is a node, and the connection may carry votes.
	flagNode       // The caller offers cluster versions.
)

// preamble is the caller's first message. It precedes TLS, so that a server can refuse or favour the caller before any
// cryptography. Its layout and the greeting's are the same in every version, so that both sides can report a mismatch.
type preamble struct {
	Magic       [len(protocolMagic)]byte
	Version     uint8 // The caller's highest.
	Flags       uint8
	PriorityTag [priorityTagSize]byte
}

// greeting answers the preamble.
type greeting struct {
	Magic   [len(protocolMagic)]byte
	Version uint8 // The highest that both sides speak, or else the server's nearest.
	Status  handshakeStatus
	Nonce   [nonceSize]byte
}

// identityPrefix starts the caller's first message inside TLS. The access key follows it, and is empty for a peer.
type identityPrefix struct {
	Proof           [sha256.Size]byte
	AccessKeyLength uint8
}

type handshakeStatus uint8

const (
	statusAccepted handshakeStatus = iota
	statusBusy
	statusUnsupportedVersion
	statusTLSMismatch
	statusUnauthenticated
	statusKeyUnconfirmed
)

// ErrBusy accompanies ErrNotSent when a server has refused a connection for lack of capacity.
var ErrBusy = errors.New("server is at its limit of connections or handshakes")

// errKeyUnconfirmed ends a connection whose server has discarded its requests.
var errKeyUnconfirmed = fmt.Errorf("%w: server does not know the access key, and cannot reach the directory to look it up", ErrNotSent)

var errRejected = fmt.Errorf("%w: server rejected", ErrUnauthenticated)

// IsKeyRefused reports whether err shows that a server has completed the handshake up to the caller's credentials, and has not accepted them.
func IsKeyRefused(err error) bool {
	return errors.Is(err, errRejected) || errors.Is(err, errKeyUnconfirmed)
}

func getMagic() [len(protocolMagic)]byte { return [len(protocolMagic)]byte([]byte(protocolMagic)) }

// checkCompatibility returns an error unless the greeting lets the handshake of a caller with callerVersions continue.
func (g *greeting) checkCompatibility(callerVersions version.Range) error {
	switch {
	case g.Magic != getMagic():
		return fmt.Errorf("server does not speak the reelstore protocol: its greeting starts with %q", g.Magic[:])
	case g.Status == statusUnsupportedVersion || !callerVersions.Contains(g.Version):
		return &VersionError{"server", version.Range{Min: g.Version, Max: g.Version}, callerVersions}
	case g.Status == statusAccepted:
		return nil
	case g.Status == statusBusy:
		return ErrBusy
	case g.Status == statusTLSMismatch:
		return errors.New("only one of the caller and the server is configured for plaintext")
	}
	return fmt.Errorf("server refused the connection with status %d", g.Status)
}

// transcript is what a proof covers. The TLS exporter binds the proof to one session, so it cannot be relayed.
type transcript struct {
	preamble  preamble
	greeting  greeting
	accessKey string
	tlsConn   *tls.Conn // Nil for plaintext.
}

func (t *transcript) computeProof(key []byte) ([]byte, error) {
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte(exporterLabel))
	mac.Write([]byte{t.preamble.Version, t.preamble.Flags, t.greeting.Version})
	mac.Write(t.greeting.Nonce[:])
	if t.tlsConn != nil {
		state := t.tlsConn.ConnectionState()
		exporter, err := state.ExportKeyingMaterial(exporterLabel, nil, sha256.Size)
		if err != nil {
			return nil, fmt.Errorf("export TLS keying material: %w", err)
		}
		mac.Write(exporter)
	}
	mac.Write([]byte(t.accessKey))
	return mac.Sum(nil), nil
}

// flushBlocking is a socket's beforeRead during the handshake: each side sends all that it has in one packet, then waits.
func (s *socket) flushBlocking() error {
	_, err := s.flushOutput(true)
	return err
}
