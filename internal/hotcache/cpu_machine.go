package hotcache

import (
	"runtime"
	"time"

	"github.com/prometheus/procfs"
)

// maxOverheadFactor bounds the machine's busy time that is charged to the node, as a multiple of the process's own time.
const maxOverheadFactor = 4

// NewCPUMeter returns a function that reports the CPU time that the node has cost so far. It is not safe for concurrent use.
//
// On a virtual machine, the network stack and the hypervisor can take three quarters of a saturated core, none of which
// the process's own time shows. So a node that may use every CPU of its machine is charged the machine's busy time.
func NewCPUMeter() func() time.Duration {
	var total time.Duration
	lastOwn, lastMachine := GetProcessCPUTime(), readMachineBusyTime()
	return func() time.Duration {
		own, machine := GetProcessCPUTime(), readMachineBusyTime()
		total += max(own-lastOwn, min(machine-lastMachine, maxOverheadFactor*(own-lastOwn)))
		lastOwn, lastMachine = own, machine
		return total
	}
}

// readMachineBusyTime returns 0 if the process is confined to some of the CPUs, or the system has no /proc/stat.
func readMachineBusyTime() time.Duration {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := filesystem.Stat()
	if err != nil || len(stat.CPU) != runtime.GOMAXPROCS(0) {
		return 0
	}
	cpu := stat.CPUTotal
	return time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal) * float64(time.Second))
}
