package metrics

import (
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
)

// minTrafficInterval is the shortest interval over which rates are computed. More frequent calls share one result.
const minTrafficInterval = 500 * time.Millisecond

// snapshot holds the totals of the native and S3 reads and writes at one instant.
type snapshot struct {
	takenAt          time.Time
	requestCounts    [kindCount]uint64
	errorCount       uint64
	cumulativeCounts []uint64 // Of the requests that took up to each of latencyBounds.
}

func (r *Requests) takeSnapshot() snapshot {
	taken := snapshot{takenAt: time.Now(), errorCount: r.errorCount.Load(), cumulativeCounts: make([]uint64, len(latencyBounds))}
	for _, protocol := range []int{protocolNative, protocolS3} {
		for _, requestKind := range []kind{kindRead, kindWrite} {
			var metric dto.Metric
			_ = r.histograms[protocol][requestKind].Write(&metric) // A histogram's Write returns no error.
			taken.requestCounts[requestKind] += metric.GetHistogram().GetSampleCount()
			for index, bucket := range metric.GetHistogram().GetBucket() {
				taken.cumulativeCounts[index] += bucket.GetCumulativeCount()
			}
		}
	}
	return taken
}

// NewTrafficSource returns a function that reports the traffic since its previous call.
func (r *Requests) NewTrafficSource() func() adminapi.Traffic {
	var mutex sync.Mutex
	var traffic adminapi.Traffic
	previous := r.takeSnapshot()
	return func() adminapi.Traffic {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(previous.takenAt) >= minTrafficInterval {
			current := r.takeSnapshot()
			traffic, previous = computeTraffic(&previous, &current), current
		}
		return traffic
	}
}

func computeTraffic(previous, current *snapshot) adminapi.Traffic {
	seconds := current.takenAt.Sub(previous.takenAt).Seconds()
	readCount := float64(current.requestCounts[kindRead] - previous.requestCounts[kindRead])
	writeCount := float64(current.requestCounts[kindWrite] - previous.requestCounts[kindWrite])
	return adminapi.Traffic{
		ReadsPerSecond:  readCount / seconds,
		WritesPerSecond: writeCount / seconds,
		ErrorsPerSecond: float64(current.errorCount-previous.errorCount) / seconds,
		P50Micros:       estimateLatency(previous, current, 0.50*(readCount+writeCount)).Microseconds(),
		P99Micros:       estimateLatency(previous, current, 0.99*(readCount+writeCount)).Microseconds(),
	}
}

// estimateLatency returns the latency of the request at rank among those between the snapshots. It interpolates
// linearly within a histogram bucket.
func estimateLatency(previous, current *snapshot, rank float64) time.Duration {
	if rank == 0 {
		return 0
	}
	var seconds, lowerCount float64
	for index, upperBound := range latencyBounds {
		upperCount := float64(current.cumulativeCounts[index] - previous.cumulativeCounts[index])
		if upperCount >= rank {
			seconds += (upperBound - seconds) * (rank - lowerCount) / (upperCount - lowerCount)
			break
		}
		seconds, lowerCount = upperBound, upperCount
	}
	return time.Duration(seconds * float64(time.Second))
}
