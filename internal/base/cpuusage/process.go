package cpuusage

import (
	"syscall"
	"time"
)

// readProcessTime returns the user and system time of this process.
func readProcessTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
