package httpconn

import (
	"crypto/tls"
	"errors"
	"math"
	"net"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

// acceptBurst lets the pool of one client connect at once, even to a congested server.
const acceptBurst = 128

const acceptRetryDelay = 20 * time.Millisecond

// pacedWriteSize fits one packet with segmentation offload. BBR arms a timer for every further packet of a write, even
// if the path is faster than the processor (journal/designs/large-objects.md).
const pacedWriteSize = 44 << 10

// Options configure a Listener.
type Options struct {
	TLS *tls.Config // nil serves plain HTTP.
	// CheckCongestion reports whether more connections would only add to the requests that wait. It is called about 20
	// times a second while connections arrive. isShedding means that the kernel drops some of them.
	CheckCongestion func(isShedding bool) bool
	// HasFreeDescriptor is called for each new connection, which is closed if the result is false. It may be nil.
	HasFreeDescriptor func() bool
	// MemoryBytes bounds the sum of ChargeRequestMemory and, for blocked writes, SetResponseMemory.
	MemoryBytes int64
	// ConnectionMemory is charged for each open connection. It may be nil.
	ConnectionMemory *ConnectionMemory
	// StallTimeout extends the deadline of a write until the client has received nothing for this long (Linux).
	StallTimeout time.Duration
}

// Listener accepts connections only as fast as the server can serve their requests. An HTTP/1.1 client opens a
// connection for each request that waits, and accepting, refusing and closing it costs more than serving a read. The
// kernel drops the excess, and the clients' TCP retransmits it.
type Listener struct {
	*net.TCPListener
	options Options
	pacer   pacer
	limiter *rate.Limiter
	usesBBR bool

	connections    connectionSet
	budget         memoryBudget
	lingeringCount atomic.Int32
}

// NewListener returns a Listener that accepts from listener.
func NewListener(listener *net.TCPListener, options Options) *Listener {
	if options.ConnectionMemory == nil {
		options.ConnectionMemory = &ConnectionMemory{LimitBytes: math.MaxInt64 / 8}
	}
	l := &Listener{TCPListener: listener, options: options, pacer: newPacer(runtime.GOMAXPROCS(0))}
	l.connections.members, l.budget.limit = map[*Connection]struct{}{}, options.MemoryBytes
	l.budget.shared = options.ConnectionMemory.Budget
	l.limiter = rate.NewLimiter(rate.Limit(l.pacer.rate), acceptBurst)
	raw, _ := listener.SyscallConn()                                              // It fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) { l.usesBBR = usesBBR(descriptor) }) // Only speed depends on it.
	return l
}

// Accept returns a *Connection. It fails only if the listener is closed, and is not safe for concurrent use.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			return nil, err
		} else if err != nil { // A lack of descriptors or memory, or a network error of the new connection: see accept(2).
			time.Sleep(acceptRetryDelay)
			continue
		}
		connection, now := l.newConnection(accepted), time.Now()
		if l.pacer.isWindowOver(now) {
			l.updatePacing(now)
		}
		// Connections that their clients gave up in the accept queue must not take the turns of those behind them.
		if l.pacer.isCautious(now) && connection.IsClosedByClient() || l.options.ConnectionMemory.IsExhausted() ||
			l.options.HasFreeDescriptor != nil && !l.options.HasFreeDescriptor() {
			accepted.Close()
			continue
		}
		if l.usesBBR {
			connection.socket.maxWriteSize = pacedWriteSize
		}
		l.pacer.acceptCount++
		time.Sleep(l.limiter.ReserveN(now, 1).DelayFrom(now))
		l.connections.addConnection(connection)
		connection.chargeConnection()
		return connection, nil
	}
}

func (l *Listener) updatePacing(now time.Time) {
	raw, _ := l.SyscallConn()                  // It fails only for a nil listener.
	_ = raw.Control(func(descriptor uintptr) { // On a closed listener, the next accept fails too.
		previousBacklog := l.pacer.backlog
		if l.pacer.endWindow(now, l.options.CheckCongestion(l.pacer.isShedding()), countQueuedConnections(descriptor)); l.pacer.backlog != previousBacklog {
			_ = syscall.Listen(int(descriptor), l.pacer.backlog) // If it fails, the queue keeps its size.
		}
		rawio.DiscardConnections(descriptor, l.pacer.excessCount)
		l.pacer.excessCount = 0
	})
	l.limiter.SetLimitAt(now, rate.Limit(l.pacer.rate))
}
