//go:build !linux

package driver

import "syscall"

const canChooseLoopbackSource = false

func deferPortChoice(_, _ string, _ syscall.RawConn) error { return nil }
