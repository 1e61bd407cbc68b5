//go:build !linux

// Package childprocess ties the lifetime of a process to that of its parent.
package childprocess

import "syscall"

// NewAttributes returns nil: only Linux can kill a process when its parent dies.
func NewAttributes() *syscall.SysProcAttr { return nil }
