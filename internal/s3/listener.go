package s3

import (
	"net"
	"runtime"
	"time"

	"golang.org/x/time/rate"
)

const (
	// saturatedAcceptRate is how many connections a saturated server accepts per second and processor.
	saturatedAcceptRate  = 1000
	saturatedAcceptBurst = 16
)

// pacedListener leaves new connections in the kernel's backlog while the server is saturated. An HTTP/1.1 client opens a
// connection for each request that waits, and accepting, refusing and closing it costs more than serving a read.
type pacedListener struct {
	net.Listener
	isSaturated func() bool
	limiter     *rate.Limiter
}

func newPacedListener(listener net.Listener, isSaturated func() bool) *pacedListener {
	return &pacedListener{listener, isSaturated, rate.NewLimiter(rate.Limit(saturatedAcceptRate*runtime.GOMAXPROCS(0)), saturatedAcceptBurst)}
}

// Accept returns the connection unwrapped, because the gateway uses its descriptor.
func (l *pacedListener) Accept() (net.Conn, error) {
	if l.isSaturated() {
		time.Sleep(l.limiter.Reserve().Delay())
	}
	return l.Listener.Accept()
}
