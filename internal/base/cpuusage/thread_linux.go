package cpuusage

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadThreadTime returns the ID and the CPU time of the calling thread.
func ReadThreadTime() (threadID int, used time.Duration) {
	var reading unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading) // It fails only on invalid arguments.
	return unix.Gettid(), time.Duration(reading.Nano())
}
