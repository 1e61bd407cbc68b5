package rpc

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/reelhouse/reelstore/internal/transport/auth"
)

// A caller's identity is its access key, its session token, or "" for a peer.

const (
	// longIdentityMarker as the AccessKeyLength says that the length follows in two bytes.
	longIdentityMarker = 255
	// expiryGrace is how long expired credentials still have connections, on which each request gets an error with the cause.
	expiryGrace = time.Minute
)

func (p Principal) formatIdentity() string {
	if p.Grant != nil {
		return p.Grant.FormatToken()
	}
	return p.AccessKey
}

func encodeIdentity(proof []byte, identity string) ([]byte, error) {
	encoded, err := binary.Append(nil, binary.BigEndian, identityPrefix{[sha256.Size]byte(proof), uint8(min(len(identity), longIdentityMarker))})
	if len(identity) >= longIdentityMarker {
		encoded = binary.BigEndian.AppendUint16(encoded, uint16(len(identity)))
	}
	return append(encoded, identity...), err
}

func readIdentity(stream io.Reader) (proof []byte, identity string, err error) {
	var prefix identityPrefix
	if err := binary.Read(stream, binary.BigEndian, &prefix); err != nil {
		return nil, "", fmt.Errorf("read proof: %w", err)
	}
	length := uint16(prefix.AccessKeyLength)
	if length == longIdentityMarker {
		if err := binary.Read(stream, binary.BigEndian, &length); err != nil {
			return nil, "", fmt.Errorf("read length of session token: %w", err)
		} else if length > auth.MaxSessionTokenLength {
			return nil, "", fmt.Errorf("session token has %d bytes; the limit is %d", length, auth.MaxSessionTokenLength)
		}
	}
	text := make([]byte, length)
	if _, err := io.ReadFull(stream, text); err != nil {
		return nil, "", fmt.Errorf("read access key: %w", err)
	}
	return prefix.Proof[:], string(text), nil
}

// identifyClient sets the principal of result, and returns the secret that the client with identity must prove.
func (s *Server) identifyClient(result *session, identity string) (secret string, isKnown bool, err error) {
	result.principal = Principal{AccessKey: identity}
	if auth.IsSessionToken(identity) {
		grant, parseErr := auth.ParseSessionToken(identity)
		if result.principal = (Principal{AccessKey: auth.DeriveTemporaryKeyID(identity), Grant: grant}); parseErr != nil || result.hasExpired() {
			return "", false, nil
		}
	}
	result.accessSecret, isKnown, err = s.lookupAccessSecret(result.getCredential().accessKey)
	if result.principal.Grant != nil {
		return auth.DeriveTemporarySecret(result.accessSecret, identity), isKnown, err
	}
	return result.accessSecret, isKnown, err
}

func (s *session) hasExpired() bool {
	return s.principal.Grant != nil && time.Since(s.principal.Grant.ExpiresAt) > expiryGrace
}
