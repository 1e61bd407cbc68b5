// Package childprocess ties the lifetime of a process to that of its parent.
package childprocess

import "syscall"

// NewAttributes makes the kernel kill the process when the thread that has started it ends. The separate process group
// keeps a terminal's SIGINT away from it, so that the parent decides the order of the shutdown.
func NewAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
}
