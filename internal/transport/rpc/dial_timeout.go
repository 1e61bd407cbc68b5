package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/reelhouse/reelstore/internal/base/rawio"
)

var errDialTimeout = fmt.Errorf("no answer to the dial within %s: %w", connectTimeout, os.ErrDeadlineExceeded)

// timedDial is a dial that fails after connectTimeout unless the kernel has completed it. A deadline would also fail
// the dials that a starved process is only late to notice, to every server alike.
type timedDial struct {
	socket atomic.Pointer[syscall.RawConn] // Nil until the dial function has reported it.
	timer  *time.Timer
}

type timedDialKey struct{}

func dialWithTimeout(ctx context.Context, dial func(context.Context, string) (net.Conn, error), address string) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timed := new(timedDial)
	timed.timer = time.AfterFunc(connectTimeout, func() {
		if socket := timed.socket.Load(); socket == nil || !rawio.IsWritable(*socket) {
			cancel(errDialTimeout)
		}
	})
	defer timed.timer.Stop()
	conn, err := dial(context.WithValue(ctx, timedDialKey{}, timed), address)
	if err != nil && errors.Is(context.Cause(ctx), errDialTimeout) {
		return nil, errDialTimeout
	}
	return conn, err
}

// recordDialSocket starts the timeout of the dial under ctx again, for a socket that is about to connect.
func recordDialSocket(ctx context.Context, socket syscall.RawConn) {
	if timed, isTimed := ctx.Value(timedDialKey{}).(*timedDial); isTimed {
		timed.socket.Store(&socket)
		timed.timer.Reset(connectTimeout)
	}
}
