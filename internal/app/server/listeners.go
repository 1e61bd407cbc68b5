package server

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// listeners are the sockets of a server. s3 and admin are nil if they are off.
type listeners struct {
	native, s3, admin net.Listener
	s3TLS             *tls.Config // The gateway adds TLS itself. nil for plain HTTP.
}

func openListeners(config *Config, logger *slog.Logger) (opened *listeners, err error) {
	tlsConfig, err := LoadHTTPSConfig(config, logger)
	if err != nil {
		return nil, err
	}
	opened = &listeners{s3TLS: tlsConfig}
	opened.native, err = openListener("the native protocol", cmp.Or(config.ListenAddress, config.Address), nil)
	if err == nil {
		opened.s3, err = openListener("S3", config.S3ListenAddress, nil)
	}
	if err == nil {
		opened.admin, err = openListener("the admin port", config.AdminListenAddress, tlsConfig)
	}
	if err != nil {
		opened.close()
		return nil, err
	}
	return opened, nil
}

// openListener returns nil if address is "". tlsConfig may be nil.
func openListener(purpose, address string, tlsConfig *tls.Config) (net.Listener, error) {
	if address == "" {
		return nil, nil
	}
	listener, err := rpc.ListenTCP(address)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", purpose, err)
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	return listener, nil
}

func (l *listeners) close() {
	for _, listener := range []net.Listener{l.native, l.s3, l.admin} {
		if listener != nil {
			listener.Close()
		}
	}
}

// LoadHTTPSConfig reads the certificate of the S3 and admin ports. It returns nil if config.CertificateFile is "".
func LoadHTTPSConfig(config *Config, logger *slog.Logger) (*tls.Config, error) {
	if config.CertificateFile == "" {
		return nil, nil
	}
	source := &certificateSource{certificatePath: config.CertificateFile, keyPath: config.KeyFile, logger: logger,
		reloads: rate.Sometimes{Interval: certificateReloadInterval}}
	if err := source.loadKeyPair(); err != nil {
		return nil, err
	}
	return &tls.Config{GetCertificate: source.getCertificate, MinVersion: tls.VersionTLS12}, nil
}

// certificateReloadInterval is how soon a renewed certificate takes effect.
const certificateReloadInterval = time.Minute

// certificateSource holds the operator's certificate, and reads it again periodically, so that a renewal needs no restart.
type certificateSource struct {
	certificatePath, keyPath string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
	reloads                  rate.Sometimes
}

func (s *certificateSource) loadKeyPair() error {
	certificate, err := tls.LoadX509KeyPair(s.certificatePath, s.keyPath)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", s.certificatePath, s.keyPath, err)
	}
	s.current.Store(&certificate)
	return nil
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.reloads.Do(func() {
		if err := s.loadKeyPair(); err != nil {
			s.logger.Warn("the previous certificate stays in use", "error", err)
		}
	})
	return s.current.Load(), nil
}
