package rpc

import "syscall"

// yieldThread lets the kernel run any other thread that waits for this CPU.
func yieldThread() { _, _, _ = syscall.RawSyscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
