// Package cpuusage measures how busy a node keeps its processors.
package cpuusage

import (
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// maxOverheadFactor bounds the machine's busy time that is charged to the node, as a multiple of the process's own time.
const maxOverheadFactor = 4

// Sample is the CPU utilization of one interval, from 0 to 1 of the processors that the process may use.
type Sample struct {
	Duration time.Duration
	Process  float64
	// Total includes the machine's busy time if the process may use every CPU. On a virtual machine, the network stack
	// and the hypervisor can take three quarters of a saturated core, none of which Process shows.
	Total float64
	// Machine is like Total, but includes all of the machine's busy time, whoever caused it.
	Machine float64
	// Steal is the part of Machine that the host has given to other machines.
	Steal float64
}

// Sampler measures consecutive intervals. It is not safe for concurrent use.
type Sampler struct {
	getSpinTime                         func() time.Duration
	sampledAt                           time.Time
	processTime, machineTime, stealTime time.Duration
}

// NewSampler starts the first interval. getSpinTime returns the CPU time that the process has spent waiting for work,
// which counts as idle.
func NewSampler(getSpinTime func() time.Duration) *Sampler {
	spinTime := getSpinTime()
	busyTime, stealTime := readMachineTimes()
	return &Sampler{getSpinTime, time.Now(), readProcessTime() - spinTime, busyTime - spinTime, stealTime}
}

// TakeSample ends the current interval and starts the next.
func (s *Sampler) TakeSample() Sample {
	start := *s
	*s = *NewSampler(s.getSpinTime)
	sample := computeSample(s.sampledAt.Sub(start.sampledAt), max(s.processTime-start.processTime, 0), s.machineTime-start.machineTime, runtime.GOMAXPROCS(0))
	sample.Steal = min(max(s.stealTime-start.stealTime, 0).Seconds()/(sample.Duration.Seconds()*float64(runtime.GOMAXPROCS(0))), 1)
	return sample
}

func computeSample(duration, processTime, machineTime time.Duration, processorCount int) Sample {
	capacity := duration.Seconds() * float64(processorCount)
	totalTime := max(processTime, min(machineTime, maxOverheadFactor*processTime))
	return Sample{Duration: duration, Process: min(processTime.Seconds()/capacity, 1), Total: min(totalTime.Seconds()/capacity, 1),
		Machine: min(max(processTime, machineTime).Seconds()/capacity, 1)}
}

// machineCPUCount spares a confined process the parsing of /proc/stat, which takes 0.3 ms with 32 CPUs.
var machineCPUCount atomic.Int32

// readMachineTimes returns zeros if the process is confined to some of the CPUs, or the system has no /proc/stat.
func readMachineTimes() (busyTime, stealTime time.Duration) {
	if int(machineCPUCount.Load()) > runtime.GOMAXPROCS(0) {
		return 0, 0
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := filesystem.Stat()
	if machineCPUCount.Store(int32(len(stat.CPU))); err != nil || len(stat.CPU) != runtime.GOMAXPROCS(0) {
		return 0, 0
	}
	cpu := stat.CPUTotal
	return time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal) * float64(time.Second)), time.Duration(cpu.Steal * float64(time.Second))
}
