package report

import "time"

// Values of Phase.Name, in their order.
const (
	PhaseCreate      = "create buckets"
	PhaseEarlySplits = "early splits"
	PhasePreload     = "preload"
	PhaseWarmup      = "warm-up"
	PhaseLoad        = "load"
	PhaseEvents      = "events after the load"
	PhaseCompare     = "convergence"
	PhaseReadBack    = "read-back"
	PhaseOutage      = "two copies down"
	PhaseCheck       = "history check"
)

// Phase is the time that one shard spent on one step of a run.
type Phase struct {
	Name  string    `json:"name"`
	Shard int       `json:"shard"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"`
	// The objects of a preload or a read-back, and the bucket that holds most of them.
	ObjectCount   int64  `json:"object_count,omitempty"`
	ByteCount     int64  `json:"byte_count,omitempty"`
	LargestBucket string `json:"largest_bucket,omitempty"`
}

// ShardLoad describes one shard during the measured load.
type ShardLoad struct {
	Index           int           `json:"index"`
	ReadP99         time.Duration `json:"read_p99_ns"`
	SendLagP99      time.Duration `json:"send_lag_p99_ns"`
	CollectionCount int64         `json:"collection_count"` // Of the garbage collector.
}

// SlowRequests counts requests, and those of them that failed or exceeded the p99 of their shard's reads or writes.
type SlowRequests struct {
	Count     int64 `json:"count"`
	SlowCount int64 `json:"slow"`
}

// Add returns the sum of s and other.
func (s SlowRequests) Add(other SlowRequests) SlowRequests {
	return SlowRequests{s.Count + other.Count, s.SlowCount + other.SlowCount}
}
