package workload

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
)

const (
	stripeCount      = 32
	recordsPerBatch  = 2048
	samplesPerChunk  = 4096
	typicalKeyLength = 24
)

// sample is the timing of one logical operation. It holds no pointers, so the garbage collector does not scan it.
type sample struct {
	intendedAt    time.Duration // Since the start of the measured load.
	latencyMicros uint32        // From intendedAt to the end, also for a failure.
	lagMicros     uint32        // From intendedAt to the actual start.
	bucketIndex   int32
	keyEnd        int32 // The offset in sampleChunk.keys at which its key ends.
	groupIndex    uint16
	isWrite       bool
	status        sampleStatus
}

// sampleChunk holds samples with their keys, because a key's partition is known only after the load.
type sampleChunk struct {
	samples []sample
	keys    []byte
}

type sampleStatus uint8

const (
	statusSucceeded sampleStatus = iota
	statusFailed
	statusNeverSent
)

func (s *sample) getEnd() time.Duration {
	return s.intendedAt + time.Duration(s.latencyMicros)*time.Microsecond
}

// getLatency returns report.Infinite for a failure.
func (s *sample) getLatency() time.Duration {
	if s.status != statusSucceeded {
		return report.Infinite
	}
	return s.getEnd() - s.intendedAt
}

// recorder collects history records and samples from many goroutines.
type recorder struct {
	writer  *history.Writer
	flushes sync.WaitGroup
	stripes [stripeCount]stripe

	mutex  sync.Mutex
	errors map[string]*errorCount // By status code.
}

type errorCount struct {
	example string
	count   int64
}

type stripe struct {
	mutex       sync.Mutex
	batch       *history.History
	recordCount int
	chunks      []sampleChunk
	byteCount   int64
	_           [64]byte // Keeps neighbouring stripes off one cache line.
}

func (r *recorder) lockStripe() *stripe {
	chosen := &r.stripes[rand.IntN(stripeCount)]
	chosen.mutex.Lock()
	return chosen
}

// addRecord lets appendRecord add one record to a batch. It does not wait for the disk.
func (r *recorder) addRecord(appendRecord func(*history.History)) {
	chosen := r.lockStripe()
	defer chosen.mutex.Unlock()
	if chosen.batch == nil {
		chosen.batch = &history.History{Operations: make([]history.Operation, 0, recordsPerBatch)}
	}
	appendRecord(chosen.batch)
	if chosen.recordCount++; chosen.recordCount >= recordsPerBatch {
		r.flushStripe(chosen)
	}
}

func (r *recorder) flushStripe(locked *stripe) {
	if batch := locked.batch; batch != nil {
		r.flushes.Go(func() { r.writer.Append(batch) })
	}
	locked.batch, locked.recordCount = nil, 0
}

func (r *recorder) addOperation(operation *history.Operation) {
	r.addRecord(func(batch *history.History) { batch.Operations = append(batch.Operations, *operation) })
}

func (r *recorder) addConfigReport(report *history.ConfigReport) {
	r.addRecord(func(batch *history.History) { batch.ConfigReports = append(batch.ConfigReports, *report) })
}

func (r *recorder) addSample(added sample, key string, byteCount int64) {
	chosen := r.lockStripe()
	defer chosen.mutex.Unlock()
	if len(chosen.chunks) == 0 || len(chosen.chunks[len(chosen.chunks)-1].samples) == samplesPerChunk {
		chosen.chunks = append(chosen.chunks, sampleChunk{make([]sample, 0, samplesPerChunk), make([]byte, 0, samplesPerChunk*typicalKeyLength)})
	}
	chunk := &chosen.chunks[len(chosen.chunks)-1]
	chunk.keys = append(chunk.keys, key...)
	added.keyEnd = int32(len(chunk.keys))
	chunk.samples = append(chunk.samples, added)
	chosen.byteCount += byteCount
}

func (r *recorder) countError(cause string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.errors[cause] == nil {
		r.errors[cause] = &errorCount{example: err.Error()}
	}
	r.errors[cause].count++
}

// takeSamples returns the samples by partition, and their bytes. The load must have ended.
func (r *recorder) takeSamples(buckets []*bucket) (samples map[*partition][]sample, byteCount int64) {
	samples = map[*partition][]sample{}
	for index := range r.stripes {
		current := &r.stripes[index]
		for _, chunk := range current.chunks {
			keys, keyStart := string(chunk.keys), int32(0)
			for _, taken := range chunk.samples {
				target := buckets[taken.bucketIndex].findKeyPartition(keys[keyStart:taken.keyEnd])
				samples[target], keyStart = append(samples[target], taken), taken.keyEnd
			}
		}
		current.chunks, byteCount = nil, byteCount+current.byteCount
	}
	return samples, byteCount
}

// closeHistory completes the history file. All drivers must have been closed.
func (r *recorder) closeHistory() error {
	for index := range r.stripes {
		r.flushStripe(&r.stripes[index])
	}
	r.flushes.Wait()
	return r.writer.Close()
}
