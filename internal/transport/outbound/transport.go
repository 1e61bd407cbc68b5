// Package outbound configures the HTTP connections to servers outside the cluster, such as webhook receivers and the sources of imports.
package outbound

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

// Transport is an http.Transport whose requests fail once the server has been silent for a timeout, in any of their phases.
type Transport struct {
	*http.Transport
	timeout time.Duration
}

// NewTransport returns a Transport that uses the proxy of the environment. The caller may set its limits before the first request.
func NewTransport(timeout time.Duration) *Transport {
	return &Transport{timeout: timeout, Transport: &http.Transport{Proxy: http.ProxyFromEnvironment, IdleConnTimeout: time.Minute,
		DialContext: (&net.Dialer{Timeout: timeout}).DialContext, TLSHandshakeTimeout: timeout, ResponseHeaderTimeout: timeout,
		// A compressed transfer would replace the bytes of an object with a Content-Encoding.
		DisableCompression: true,
		// A timeout of HTTP/2 resets only its stream. Without pings, every retry would use the silent connection again.
		ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{SendPingTimeout: timeout, PingTimeout: timeout}}}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancel(request.Context())
	response, err := t.Transport.RoundTrip(request.WithContext(ctx))
	if err != nil {
		cancel()
		return nil, err
	}
	response.Body = &timedBody{body: response.Body, timeout: t.timeout, cancel: cancel}
	return response, nil
}

// timedBody cancels its request if one Read outlasts timeout. The time between two calls does not count.
type timedBody struct {
	body    io.ReadCloser
	timeout time.Duration
	cancel  context.CancelFunc
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	timer := time.AfterFunc(b.timeout, b.cancel)
	count, err := b.body.Read(buffer)
	if isExpired := !timer.Stop(); isExpired && err != nil {
		err = fmt.Errorf("the server has sent no byte of the response's body for %v", b.timeout)
	}
	return count, err
}

func (b *timedBody) Close() error {
	defer b.cancel()
	return b.body.Close()
}
