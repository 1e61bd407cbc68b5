//go:build !linux

package rpc

import (
	"errors"
	"os"
	"syscall"
)

// poller exists only on Linux. Elsewhere openPoller fails, so no method is called.
type poller struct{ moderator moderator }

func openPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) addSocket(syscall.RawConn) (*os.File, int, error) {
	return nil, 0, errors.ErrUnsupported
}
func (*poller) appendEvents(events []socketEvent) []socketEvent { return events }
func (*poller) hasEvents() bool                                 { return false }
func (*poller) setInputWatched(int, bool)                       {}
func (*poller) watch(func())                                    {}
func (*poller) arm(bool)                                        {}
func (*poller) stopWatching()                                   {}
func (*poller) close()                                          {}

func yieldThread() {}
