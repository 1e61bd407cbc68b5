package server

import (
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a sleep of this process.
const timerSlack = time.Millisecond

// ConfigureTimerSlack slows the Go runtime's monitor thread in a process with one processor. That thread otherwise wakes
// every 70 µs while a system call or a due timer is pending, which costs a seventh of the CPU time of a small node
// (journal/measurements/tail-latency.md). The monitor also takes the processor from a blocked thread, so storage gives it up by itself.
func ConfigureTimerSlack() {
	if runtime.GOMAXPROCS(0) == 1 {
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0) // A build with cgo refuses, which costs only that time.
	}
}
