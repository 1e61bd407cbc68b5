package keysample

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	// WriteWeight is the cost of a write, in reads.
	WriteWeight = 5
	// bytesPerRequest is the body size that counts as one more request.
	bytesPerRequest = 32 << 10
	// Window is the time over which loads are averaged.
	Window = 8 * time.Second
	// A ring takes about samplesPerSecond at any load, and adjusts its period after adjustmentCount samples.
	samplesPerSecond = 200
	adjustmentCount  = 64
	ringCapacity     = 2048
)

// Meter samples the client requests that one node receives. A load is a rate in small reads per second. Its memory and
// the rate at which it takes a lock depend neither on the load nor on the number of partitions. Reads and writes are
// sampled apart, so that a flood of reads does not displace the writes. A nil Meter records nothing.
type Meter struct {
	findPartition func(bucketID routing.PartitionID, routingKey string) *routing.Config
	reads, writes ring
}

// NewMeter returns a Meter. findPartition is Directory.FindPartition. A request counts for the partition that has its
// key now, so the loads of parent and child are known as soon as a split commits.
func NewMeter(findPartition func(bucketID routing.PartitionID, routingKey string) *routing.Config) *Meter {
	return &Meter{findPartition: findPartition}
}

type ring struct {
	period atomic.Uint32 // The mean weight per sample, if a request weighs less.

	mutex        sync.Mutex
	entries      []entry
	addedCount   int
	adjustedAt   time.Time
	recentWeight float64 // Since adjustedAt.
}

type entry struct {
	partitionID routing.PartitionID
	bucketID    routing.PartitionID // 0 if the key is unknown.
	routingKey  string
	weight      float64
	takenAt     time.Time
}

// RecordRead counts a read of byteCount bytes of key, which config covers.
func (m *Meter) RecordRead(config *routing.Config, key string, byteCount int) {
	if m != nil {
		m.reads.recordRequest(config, key, uint32(1+byteCount/bytesPerRequest))
	}
}

// RecordWrite counts a write of byteCount bytes to key, which config covers.
func (m *Meter) RecordWrite(config *routing.Config, key string, byteCount int) {
	if m != nil {
		m.writes.recordRequest(config, key, uint32(WriteWeight*(1+byteCount/bytesPerRequest)))
	}
}

// RecordRefusal counts a request that admission control has refused before its key was read.
func (m *Meter) RecordRefusal(partitionID routing.PartitionID, isWrite bool) {
	selected, weight := &m.reads, uint32(1)
	if isWrite {
		selected, weight = &m.writes, WriteWeight
	}
	if sampledWeight := selected.drawWeight(weight); sampledWeight > 0 {
		selected.addEntry(entry{partitionID: partitionID, weight: sampledWeight})
	}
}

func (r *ring) recordRequest(config *routing.Config, key string, weight uint32) {
	if sampledWeight := r.drawWeight(weight); sampledWeight > 0 { // key may be a part of a larger buffer.
		r.addEntry(entry{partitionID: config.PartitionID, bucketID: config.GetBucketID(), weight: sampledWeight,
			routingKey: strings.Clone(config.Interval.ComputeRoutingKey(key))})
	}
}

// drawWeight returns 0 for a request that is not sampled. The expected result is weight.
func (r *ring) drawWeight(weight uint32) float64 {
	period := r.period.Load()
	if weight < period && rand.Uint32N(period) >= weight {
		return 0
	}
	return float64(max(weight, period))
}

func (r *ring) addEntry(added entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if added.takenAt = time.Now(); len(r.entries) < ringCapacity {
		r.entries = append(r.entries, added)
	} else {
		r.entries[r.addedCount%ringCapacity] = added
	}
	r.recentWeight += added.weight
	if r.addedCount++; r.addedCount%adjustmentCount == 0 {
		r.adjustPeriod(added.takenAt)
	}
}

// adjustPeriod requires r.mutex. The floor on the elapsed time keeps a burst from suppressing the samples after it.
func (r *ring) adjustPeriod(now time.Time) {
	const minElapsed, maxPeriod = 50 * time.Millisecond, 1 << 20
	r.period.Store(uint32(min(r.recentWeight/max(now.Sub(r.adjustedAt), minElapsed).Seconds()/samplesPerSecond, maxPeriod)))
	r.adjustedAt, r.recentWeight = now, 0
}

// listEntries returns the entries of the last Window, each with its load as its weight.
func (r *ring) listEntries(now time.Time) (recent []entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now.Sub(r.adjustedAt) > time.Second { // The load has fallen.
		r.adjustPeriod(now)
	}
	window := Window
	if len(r.entries) == ringCapacity {
		window = min(window, max(now.Sub(r.entries[r.addedCount%ringCapacity].takenAt), time.Millisecond))
	}
	for _, held := range r.entries {
		if now.Sub(held.takenAt) <= window {
			held.weight /= window.Seconds()
			recent = append(recent, held)
		}
	}
	return recent
}

// visitSamples visits the recent requests. hasKey is false for a refused one.
func (m *Meter) visitSamples(visit func(partitionID routing.PartitionID, sample Sample, hasKey bool)) {
	now := time.Now()
	for _, selected := range []*ring{&m.reads, &m.writes} {
		for _, held := range selected.listEntries(now) {
			if held.bucketID != 0 {
				if config := m.findPartition(held.bucketID, held.routingKey); config != nil {
					held.partitionID = config.PartitionID
				}
			}
			visit(held.partitionID, Sample{held.routingKey, held.weight, now.Sub(held.takenAt), selected == &m.writes}, held.bucketID != 0)
		}
	}
}

// MeasureLoads returns the load of each partition that has a recent sample.
func (m *Meter) MeasureLoads() map[routing.PartitionID]float64 {
	loads := map[routing.PartitionID]float64{}
	m.visitSamples(func(partitionID routing.PartitionID, sample Sample, _ bool) { loads[partitionID] += sample.Weight })
	return loads
}

// ListSamples returns the recent samples of a partition that have a key.
func (m *Meter) ListSamples(partitionID routing.PartitionID) (samples []Sample) {
	m.visitSamples(func(sampledID routing.PartitionID, sample Sample, hasKey bool) {
		if sampledID == partitionID && hasKey {
			samples = append(samples, sample)
		}
	})
	return samples
}
