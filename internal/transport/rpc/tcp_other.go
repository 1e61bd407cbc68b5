//go:build !linux

package rpc

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// delayAcknowledgements has an effect only on Linux.
func delayAcknowledgements(syscall.RawConn) {}

func setWriteTimestamps(syscall.RawConn, bool) {}

func discardWriteTimestamps(syscall.RawConn) {}

func readKernelRoundTrip(syscall.RawConn) time.Duration { return 0 }

func countUnacknowledgedBytes(syscall.RawConn) int { return 0 }

func setDialShare(net.Listener, float64) error { return errors.ErrUnsupported }
