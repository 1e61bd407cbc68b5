package server

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/auth"
)

func TestRenewedCertificateIsUsedOnceItsKeyMatches(t *testing.T) {
	bubble.Run(t, func(t *testing.T) {
		config := &Config{CertificateFile: filepath.Join(t.TempDir(), "crt"), KeyFile: filepath.Join(t.TempDir(), "key")}
		writeCertificate := func() (certificate []byte, writeKey func()) {
			pair := auth.GenerateSecret().NewServerTLSConfig().Certificates[0]
			key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey.(ed25519.PrivateKey))
			require.NoError(t, errors.Join(err, os.WriteFile(config.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Certificate[0]}), 0o600)))
			return pair.Certificate[0], func() {
				require.NoError(t, os.WriteFile(config.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
			}
		}
		first, writeKey := writeCertificate()
		writeKey()
		tlsConfig, err := LoadHTTPSConfig(config, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		requireCertificate := func(expected []byte) {
			time.Sleep(certificateReloadInterval)
			actual, err := tlsConfig.GetCertificate(nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual.Certificate[0])
		}
		second, writeKey := writeCertificate()
		requireCertificate(first)
		writeKey()
		requireCertificate(second)
	})
}
