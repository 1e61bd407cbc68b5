package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"
)

// Indexes of counters. CPU times are in ticks, over all cores.
const (
	elapsedMillis = iota
	processUserTicks
	processKernelTicks
	interruptTicks
	stealTicks
	diskWaitTicks
	idleTicks
	runQueueTicks // Wall-clock time in which a task waited for a core.
	diskBusyTicks // Wall-clock time in which the disk had a request.
	packetCount
	networkKilobytes
	counterCount
)

const (
	ticksPerSecond = 100
	// maxIntervalCount intervals and maxLogEntryCount entries take less than 30 KB in a file.
	maxIntervalCount = 1000
)

type counters [counterCount]int64

// machine is the record of one machine.
type machine struct {
	Name      string    `json:"name"`  // A server's node ID.
	Shard     int       `json:"shard"` // -1 on a server.
	CoreCount int       `json:"core_count"`
	Probe     probe     `json:"probe"`
	Start     time.Time `json:"start"`
	// Rises holds, for each counter, its rise in consecutive intervals from Start on.
	Rises          [counterCount][]int64 `json:"rises"`
	MaxMemoryBytes int64                 `json:"max_memory_bytes"` // Of the process.
	Log            logDigest             `json:"log"`
}

// addInterval appends an interval. At maxIntervalCount, it first joins the intervals in pairs, and returns true.
func (m *machine) addInterval(rise counters) (isCompacted bool) {
	isCompacted = len(m.Rises[elapsedMillis]) == maxIntervalCount
	for counter, series := range m.Rises {
		if isCompacted {
			for index := range maxIntervalCount / 2 {
				series[index] = series[2*index] + series[2*index+1]
			}
			series = series[:maxIntervalCount/2]
		}
		m.Rises[counter] = append(series, rise[counter])
	}
	return isCompacted
}

// window is an interval of wall-clock time.
type window struct{ start, end time.Time }

// activity is what one machine or several did in a window.
type activity struct {
	rises     [counterCount]float64
	coreTicks float64 // The window's length times the cores.
}

// measureActivity interpolates within the intervals that span covers in part.
func (m *machine) measureActivity(span window) (measured activity) {
	from, to, offset := float64(span.start.Sub(m.Start).Milliseconds()), float64(span.end.Sub(m.Start).Milliseconds()), 0.0
	for index, length := range m.Rises[elapsedMillis] {
		if overlap := min(to, offset+float64(length)) - max(from, offset); overlap > 0 {
			for counter, series := range m.Rises {
				measured.rises[counter] += float64(series[index]) * overlap / float64(length)
			}
		}
		offset += float64(length)
	}
	measured.coreTicks = measured.getSeconds() * ticksPerSecond * float64(m.CoreCount)
	return measured
}

func (a *activity) addActivity(other activity) {
	for counter, rise := range other.rises {
		a.rises[counter] += rise
	}
	a.coreTicks += other.coreTicks
}

func (a activity) getSeconds() float64 { return a.rises[elapsedMillis] / 1000 }

// getShare returns the part of the cores' time that CPU counters have.
func (a activity) getShare(counters ...int) (share float64) {
	for _, counter := range counters {
		share += a.rises[counter] / a.coreTicks
	}
	return share
}

// getBusyShare excludes the time that the host gave to other tenants.
func (a activity) getBusyShare() float64 {
	return max(1-a.getShare(idleTicks, diskWaitTicks, stealTicks), 0)
}

// writeFile replaces the file at path atomically.
func (m *machine) writeFile(path string) error {
	var document bytes.Buffer
	compressor := gzip.NewWriter(&document)
	if err := errors.Join(json.NewEncoder(compressor).Encode(m), compressor.Close()); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", document.Bytes(), 0o666); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

func readMachineFile(path string) (*machine, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	read := new(machine)
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(decompressor).Decode(read)
	}
	for _, series := range read.Rises {
		if err == nil && (len(series) != len(read.Rises[elapsedMillis]) || read.CoreCount < 1) {
			err = errors.New("it is not a file of `timetable sample`")
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read machine file %s: %w", path, err)
	}
	return read, nil
}
