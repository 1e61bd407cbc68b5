package rpc

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

const maxAccessKeyLength = longIdentityMarker - 1

// Credentials identify a caller and the cluster that it trusts. Printing them reveals no key.
type Credentials struct {
	principal    Principal
	roots        *x509.CertPool
	keys         *callerKeys // Package fmt prints a nested pointer as an address.
	isNode       bool
	versionBound *version.LowerBound
}

type callerKeys struct {
	proofKey    []byte
	priorityTag [priorityTagSize]byte // Zero for clients.
}

func derivePeerKeys(secret auth.Secret) *callerKeys {
	return &callerKeys{
		proofKey:    secret.DeriveKey("rpc peer proof"),
		priorityTag: [priorityTagSize]byte(secret.DeriveKey("rpc peer priority")),
	}
}

// NewPeerCredentials returns the credentials of a node. It proves the first of secrets, and trusts the servers of all.
func NewPeerCredentials(secrets ...auth.Secret) Credentials {
	roots, err := auth.ParseCACertificate(auth.Secrets(secrets).GetCACertificates())
	if err != nil {
		panic(fmt.Sprintf("parse derived CA certificate: %v", err))
	}
	return Credentials{principal: Principal{IsPeer: true}, roots: roots, keys: derivePeerKeys(secrets[0]), isNode: true}
}

// WithVersionBound returns a node's credentials that refuse the servers below bound.
func (c Credentials) WithVersionBound(bound *version.LowerBound) Credentials {
	c.versionBound = bound
	return c
}

// NewOperatorCredentials returns the credentials of a holder of the cluster secret that calls no peer method.
func NewOperatorCredentials(secrets ...auth.Secret) Credentials {
	credentials := NewPeerCredentials(secrets...)
	credentials.isNode = false
	return credentials
}

// NewClientCredentials returns the credentials of an access key, for the cluster whose CA certificate is caPEM.
func NewClientCredentials(caPEM, accessKey, secretKey string) (Credentials, error) {
	if accessKey == "" || len(accessKey) > maxAccessKeyLength {
		return Credentials{}, fmt.Errorf("access key has %d bytes, expected 1 to %d", len(accessKey), maxAccessKeyLength)
	}
	if secretKey == "" {
		return Credentials{}, errors.New("secret key is empty")
	}
	roots, err := auth.ParseCACertificate(caPEM)
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{principal: Principal{AccessKey: accessKey}, roots: roots, keys: &callerKeys{proofKey: []byte(secretKey)}}, nil
}

// WithSessionToken returns the credentials of a temporary access key. It returns c if token is "".
func (c Credentials) WithSessionToken(token string) (_ Credentials, err error) {
	if token == "" {
		return c, nil
	} else if c.principal.Grant, err = auth.ParseSessionToken(token); err != nil {
		return Credentials{}, err
	} else if auth.DeriveTemporaryKeyID(token) != c.principal.AccessKey {
		return Credentials{}, fmt.Errorf("the session token does not belong to access key %q", c.principal.AccessKey)
	}
	return c, nil
}

func (c Credentials) String() string {
	if c.principal.IsPeer {
		return "cluster secret"
	} else if grant := c.principal.Grant; grant != nil {
		return fmt.Sprintf("temporary credentials of access key %q, whose expiry time is %s", grant.ParentKey, grant.ExpiresAt.Format(time.RFC3339))
	}
	return fmt.Sprintf("access key %q", c.principal.AccessKey)
}
