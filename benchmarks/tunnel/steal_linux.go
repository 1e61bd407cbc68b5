package main

import (
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// meanStall is the mean time for which a host takes the processor (journal/measurements/tail-latency.md).
const meanStall = 15 * time.Millisecond

var stolenNanoseconds atomic.Int64

// stealProcessor spins at a real-time priority for stealPercent of the time. The stalls and the gaps are exponentially
// distributed, and machineNumber seeds them.
func stealProcessor() {
	runtime.LockOSThread()
	exitOnError(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0))
	random := rand.New(rand.NewPCG(uint64(*machineNumber), 0))
	meanGap := float64(meanStall) * (100 - *stealPercent) / *stealPercent
	for {
		time.Sleep(time.Duration(random.ExpFloat64() * meanGap))
		stall := time.Duration(random.ExpFloat64() * float64(meanStall))
		spinFor(stall)
		stolenNanoseconds.Add(int64(stall))
	}
}
