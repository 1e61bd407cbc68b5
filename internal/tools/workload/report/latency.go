package report

import (
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Infinite is the latency of a failed operation.
const Infinite = time.Duration(math.MaxInt64)

const maxLatencyMicros = int64(time.Hour / time.Microsecond)

// Latency is a mergeable distribution with a relative error below 1%. The zero value is empty.
type Latency struct {
	FailureCount int64
	histogram    *hdrhistogram.Histogram
}

func (l *Latency) getHistogram() *hdrhistogram.Histogram {
	if l.histogram == nil {
		l.histogram = hdrhistogram.New(1, maxLatencyMicros, 2)
	}
	return l.histogram
}

// Record adds one operation, whose latency is Infinite if it failed.
func (l *Latency) Record(latency time.Duration) {
	if latency == Infinite {
		l.FailureCount++
		return
	}
	_ = l.getHistogram().RecordValue(min(max(latency.Microseconds(), 0), maxLatencyMicros)) // The value is within range.
}

// Merge adds other to l.
func (l *Latency) Merge(other *Latency) {
	if l.FailureCount += other.FailureCount; other.histogram != nil {
		l.getHistogram().Merge(other.histogram)
	}
}

// reduceResolution keeps eight values per power of two, so that the relative error is up to 6%.
func (l *Latency) reduceResolution() {
	const significantBitCount = 4
	if l.histogram == nil {
		return
	}
	bars := l.histogram.Distribution()
	l.histogram.Reset()
	for _, bar := range bars {
		shift := max(bits.Len64(uint64(bar.From))-significantBitCount, 0)
		_ = l.histogram.RecordValues(min(bar.From>>shift<<shift+1<<shift/2, maxLatencyMicros), bar.Count) // The value is within range.
	}
}

// subtract returns the operations of l that are not in its subset part.
func (l *Latency) subtract(part *Latency) Latency {
	difference := Latency{FailureCount: l.FailureCount - part.FailureCount, histogram: l.histogram}
	if part.histogram != nil {
		snapshot := l.getHistogram().Export()
		for index, count := range part.histogram.Export().Counts {
			snapshot.Counts[index] -= count
		}
		difference.histogram = hdrhistogram.Import(snapshot)
	}
	return difference
}

// GetSuccessCount returns the number of operations that did not fail.
func (l *Latency) GetSuccessCount() int64 {
	if l.histogram == nil {
		return 0
	}
	return l.histogram.TotalCount()
}

// GetCount returns the number of operations.
func (l *Latency) GetCount() int64 { return l.GetSuccessCount() + l.FailureCount }

// CountAbove returns the number of operations that failed or took longer than limit.
func (l *Latency) CountAbove(limit time.Duration) int64 {
	count := l.FailureCount
	for _, bar := range l.getHistogram().Distribution() {
		if bar.From > limit.Microseconds() {
			count += bar.Count
		}
	}
	return count
}

// GetQuantile returns the latency within which fraction of all operations succeeded, Infinite, or 0 if there are none.
func (l *Latency) GetQuantile(fraction float64) time.Duration {
	rank := int64(math.Ceil(fraction * float64(l.GetCount())))
	switch {
	case rank == 0:
		return 0
	case rank > l.GetSuccessCount():
		return Infinite
	}
	return time.Duration(l.histogram.ValueAtQuantile(100*float64(rank)/float64(l.GetSuccessCount()))) * time.Microsecond
}

// encodedLatency is the JSON form. A quantile is null if it is infinite.
type encodedLatency struct {
	Count        int64    `json:"count"`
	FailureCount int64    `json:"failure_count"`
	P50          *float64 `json:"p50_ms"`
	P99          *float64 `json:"p99_ms"`
	Histogram    string   `json:"histogram,omitempty"` // HdrHistogram's compressed encoding, in microseconds.
}

// MarshalJSON implements json.Marshaler.
func (l *Latency) MarshalJSON() ([]byte, error) {
	encodeQuantile := func(fraction float64) *float64 {
		if quantile := l.GetQuantile(fraction); quantile != Infinite {
			return new(float64(quantile.Microseconds()) / 1000)
		}
		return nil
	}
	encoded := encodedLatency{Count: l.GetCount(), FailureCount: l.FailureCount, P50: encodeQuantile(0.5), P99: encodeQuantile(0.99)}
	if l.histogram != nil {
		text, err := l.histogram.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, fmt.Errorf("encode histogram: %w", err)
		}
		encoded.Histogram = string(text)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Latency) UnmarshalJSON(data []byte) error {
	var encoded encodedLatency
	err := json.Unmarshal(data, &encoded)
	if *l = (Latency{FailureCount: encoded.FailureCount}); err == nil && encoded.Histogram != "" {
		l.histogram, err = hdrhistogram.Decode([]byte(encoded.Histogram))
	}
	return err
}
