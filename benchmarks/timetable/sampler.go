package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/reelhouse/reelstore/internal/base/netdevice"
)

const samplesPerWrite = 5

// sampler reads the counters of this machine.
type sampler struct {
	machine
	system     procfs.FS
	disks      blockdevice.FS
	deviceName string
	pidPath    string
}

// sampleMachine rewrites its file every few seconds, so that it needs no notice of the run's end.
func sampleMachine(arguments []string) (err error) {
	s := sampler{machine: machine{Start: time.Now(), Log: logDigest{}}}
	flags := flag.NewFlagSet("timetable sample", flag.ExitOnError)
	flags.StringVar(&s.Name, "name", "", "the machine's name in the tables; a server's node ID")
	flags.IntVar(&s.Shard, "shard", -1, "the index of a generator's shard")
	flags.StringVar(&s.pidPath, "pid-file", "", "file with the current PID of the server or the generator")
	host := flags.String("host", "", "the machine's host name; packets are counted on the interface with its address")
	logPath := flags.String("log", "", "a server's log")
	directory := flags.String("directory", "", "a directory on the data disk")
	outputPath := flags.String("output", "", "the file to write")
	if _ = flags.Parse(arguments); s.Name == "" || *host == "" || *outputPath == "" { // Parse exits on an error.
		return errors.New("timetable sample needs -name, -host and -output")
	}
	var errs [4]error
	s.system, errs[0] = procfs.NewDefaultFS()
	s.disks, errs[1] = blockdevice.NewDefaultFS()
	s.Probe, errs[2] = probeMachine(*directory)
	if s.deviceName, errs[3] = netdevice.FindName(*host); errs[0] != nil || errs[1] != nil {
		return errors.Join(errs[:]...)
	} else if err := errors.Join(errs[:]...); err != nil {
		fmt.Fprintln(os.Stderr, "some figures will be missing:", err)
	}
	previous, logOffset := s.readCounters(), int64(0)
	previous[elapsedMillis] = 0
	for count, interval := 1, time.Second; ; count++ {
		time.Sleep(interval)
		current, rise := s.readCounters(), counters{}
		for counter, value := range current {
			rise[counter] = max(value-previous[counter], 0) // A restarted process counts from 0.
		}
		if previous = current; s.addInterval(rise) {
			interval *= 2
		}
		if count%samplesPerWrite == 0 {
			logOffset = s.Log.addFile(*logPath, logOffset)
			if err := s.writeFile(*outputPath); err != nil {
				return err
			}
		}
	}
}

// readCounters leaves those at 0 that the system does not provide.
func (s *sampler) readCounters() (read counters) {
	convertSeconds := func(seconds float64) int64 { return int64(math.Round(seconds * ticksPerSecond)) }
	read[elapsedMillis] = time.Since(s.Start).Milliseconds()
	if status, err := s.system.Stat(); err == nil {
		cpu := &status.CPUTotal
		s.CoreCount, read[interruptTicks], read[stealTicks] = len(status.CPU), convertSeconds(cpu.IRQ+cpu.SoftIRQ), convertSeconds(cpu.Steal)
		read[diskWaitTicks], read[idleTicks] = convertSeconds(cpu.Iowait), convertSeconds(cpu.Idle)
	}
	if status, err := s.readProcessStatus(); err == nil {
		read[processUserTicks], read[processKernelTicks] = int64(status.UTime), int64(status.STime)
		s.MaxMemoryBytes = max(s.MaxMemoryBytes, int64(status.ResidentMemory()))
	}
	if pressure, err := s.system.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		read[runQueueTicks] = convertSeconds(float64(pressure.Some.Total) / 1e6)
	}
	disks, _ := s.disks.ProcDiskstats()
	for index := range disks {
		read[diskBusyTicks] = max(read[diskBusyTicks], convertSeconds(float64(disks[index].IOsTotalTicks)/1e3))
	}
	devices, _ := s.system.NetDev()
	device := devices[s.deviceName]
	read[packetCount], read[networkKilobytes] = int64(device.RxPackets+device.TxPackets), int64(device.RxBytes+device.TxBytes)/1000
	return read
}

func (s *sampler) readProcessStatus() (procfs.ProcStat, error) {
	text, _ := os.ReadFile(s.pidPath) // Atoi fails for a missing file.
	pid, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return procfs.ProcStat{}, err
	}
	process, err := s.system.Proc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
