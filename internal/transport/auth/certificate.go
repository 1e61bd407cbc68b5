package auth

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"time"
)

// serverName is the name in every node's certificate. It proves membership of the cluster, whatever the node's address.
// It is also the key of a client's session cache, so one ticket resumes on every node.
const serverName = "node.reelstore.invalid"

// getValidationTime replaces the clock in TLS, so that a wrong clock invalidates neither certificates nor tickets.
func getValidationTime() time.Time { return time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC) }

func newTemplate(serialNumber int64, commonName string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber:          big.NewInt(serialNumber),
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // No expiry (RFC 5280).
		BasicConstraintsValid: true,
	}
}

func newCATemplate() *x509.Certificate {
	template := newTemplate(1, "reelstore cluster CA")
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return template
}

func (s Secret) deriveCAKey() ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(s.DeriveKey("tls ca"))
}

// signCertificate returns a DER certificate for key. Ed25519 signatures are deterministic, and so is the result.
func (s Secret) signCertificate(template *x509.Certificate, key ed25519.PrivateKey) []byte {
	certificate, err := x509.CreateCertificate(rand.Reader, template, newCATemplate(), key.Public(), s.deriveCAKey())
	if err != nil {
		panic(fmt.Sprintf("sign certificate %q: %v", template.Subject.CommonName, err)) // The templates are constant.
	}
	return certificate
}

// GetCACertificate returns the PEM certificate by which clients recognize the nodes. It depends only on the secret.
func (s Secret) GetCACertificate() string {
	certificate := s.signCertificate(newCATemplate(), s.deriveCAKey())
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}

func newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		CurvePreferences:            []tls.CurveID{tls.X25519}, // The hybrid default needs two packets per hello.
		Time:                        getValidationTime,
		DynamicRecordSizingDisabled: true,
	}
}

// NewServerTLSConfig returns a node's TLS configuration. All nodes share the certificate and the session ticket key.
func (s Secret) NewServerTLSConfig() *tls.Config {
	key := ed25519.NewKeyFromSeed(s.DeriveKey("tls server"))
	template := newTemplate(2, "reelstore node")
	template.DNSNames = []string{serverName}
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	config := newTLSConfig()
	config.Certificates = []tls.Certificate{{Certificate: [][]byte{s.signCertificate(template, key)}, PrivateKey: key}}
	config.SetSessionTicketKeys([][32]byte{[32]byte(s.DeriveKey("tls session ticket"))})
	return config
}

// ParseCACertificate returns a pool that holds the certificates in caPEM.
func ParseCACertificate(caPEM string) (*x509.CertPool, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(caPEM)) {
		return nil, errors.New("CA certificate is not a PEM-encoded X.509 certificate")
	}
	return roots, nil
}

// NewClientTLSConfig returns a TLS configuration, with its own session cache, that trusts only the nodes under roots.
func NewClientTLSConfig(roots *x509.CertPool) *tls.Config {
	config := newTLSConfig()
	config.RootCAs, config.ServerName, config.ClientSessionCache = roots, serverName, tls.NewLRUClientSessionCache(1)
	return config
}
