// Package spec defines, parses and validates workload files. workloads/README.md describes every field.
package spec

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Duration is a time.Duration written as a string such as "1.5s".
type Duration struct {
	time.Duration
	isInvalid bool
}

// NewDuration returns a Duration that Validate rejects if duration is out of range.
func NewDuration(duration time.Duration) Duration {
	return Duration{duration, duration < 0 || duration > maxDuration}
}

// UnmarshalText implements encoding.TextUnmarshaler. It leaves errors to Validate, because the decoder reports no line
// for a value that is not a string.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = NewDuration(parsed)
	d.isInvalid = d.isInvalid || err != nil
	return nil
}

// DefaultMaxSendLag is how late the 99th percentile of operations may be sent before the generator counts as behind.
const DefaultMaxSendLag = 10 * time.Millisecond

const defaultMinSuccessRate = 0.9999

// Workload is the content of a workload file.
type Workload struct {
	Seed           uint64    `toml:"seed"`
	Duration       Duration  `toml:"duration"` // Of the measured load. Event times count from its start.
	Warmup         Duration  `toml:"warmup"`   // Load before the measurement, which is checked but not timed.
	Rate           float64   `toml:"rate"`     // Operations per second over all shards.
	RateSteps      []float64 `toml:"-"`        // See SetRateSteps.
	IsClosedLoop   bool      `toml:"closed_loop"`
	Timeout        Duration  `toml:"timeout"`
	MaxOutstanding int       `toml:"max_outstanding"` // Per process.
	// A run fails if a smaller fraction of the requests to buckets with a quorum succeeds, overall or in any event.
	MinSuccessRate float64 `toml:"min_success_rate"`
	// A run fails if the 99th percentile of its send lag is higher. 0 means no limit.
	MaxSendLag Duration `toml:"max_send_lag"`
	// ConditionalCompetitors further puts race each conditional put, on the same condition.
	ConditionalCompetitors int `toml:"conditional_competitors"`
	// CompletionTimeout is how long after the end of the load a move, split, drain or recovery may take. 0 means 5 minutes.
	CompletionTimeout Duration `toml:"completion_timeout"`
	// DiscardTimeout is how long the read-back waits for the deletion of the outgoing copies.
	DiscardTimeout Duration      `toml:"discard_timeout"`
	Cluster        Cluster       `toml:"cluster"`
	Mix            Mix           `toml:"mix"`
	Buckets        []BucketGroup `toml:"buckets"`
	Clients        []ClientGroup `toml:"clients"`
	Events         []Event       `toml:"events"`
}

// Cluster describes the cluster that bench starts if it is given none.
type Cluster struct {
	NodeCount          int      `toml:"nodes"`
	CPUs               []int    `toml:"cpus"`
	HasAutomaticSplits bool     `toml:"automatic_splits"`
	IsPlaintext        bool     `toml:"plaintext"`
	ServerArguments    []string `toml:"server_arguments"`
}

// Mix holds the relative weight of each operation.
type Mix struct {
	Get         float64 `toml:"get"`
	RecentGet   float64 `toml:"recent_get"`
	RangeGet    float64 `toml:"range_get"`
	List        float64 `toml:"list"`
	Upload      float64 `toml:"upload"`
	Overwrite   float64 `toml:"overwrite"`
	Conditional float64 `toml:"conditional"`
	Delete      float64 `toml:"delete"`
}

// Operation is an index into the result of Mix.ListWeights.
type Operation uint8

// Operations. Those from Upload on are writes.
const (
	Get Operation = iota
	RecentGet
	RangeGet
	List
	Upload
	Overwrite
	Conditional
	Delete
)

// ListWeights returns the weight of each Operation.
func (m *Mix) ListWeights() []float64 {
	return []float64{m.Get, m.RecentGet, m.RangeGet, m.List, m.Upload, m.Overwrite, m.Conditional, m.Delete}
}

// BucketGroup describes buckets of one kind.
type BucketGroup struct {
	Name        string   `toml:"name"`
	Count       int      `toml:"count"`
	ObjectCount int      `toml:"objects"` // Per bucket.
	Size        Size     `toml:"size"`
	KeyPattern  string   `toml:"key_pattern"`
	Share       float64  `toml:"share"`       // Relative share of the requests.
	BucketSkew  float64  `toml:"bucket_skew"` // Zipf exponent over the group's buckets.
	KeySkew     float64  `toml:"key_skew"`    // Zipf exponent over a bucket's keys.
	NodeIDs     []string `toml:"nodes"`
	// PartitionCount partitions are created before the preload.
	PartitionCount int    `toml:"partitions"`
	Partitioning   string `toml:"partitioning"` // "" leaves the choice to the cluster.
	UploadKeys     string `toml:"upload_keys"`
}

// Values of BucketGroup.UploadKeys.
const (
	SequentialKeys  = "sequential" // They ascend within each of the generator's senders.
	RandomKeys      = "random"
	TimeOrderedKeys = "time"
)

// Size is a distribution of object sizes in bytes.
type Size struct {
	Distribution string  `toml:"distribution"`
	Mean         int64   `toml:"mean"`
	Sigma        float64 `toml:"sigma"`
}

// Size distributions.
const (
	Fixed     = "fixed"
	Uniform   = "uniform"
	LogNormal = "lognormal"
)

// ClientGroup describes logical clients of one kind.
type ClientGroup struct {
	Name           string   `toml:"name"`
	Count          int      `toml:"count"` // Over all shards.
	Share          float64  `toml:"share"`
	Protocol       string   `toml:"protocol"`
	BucketCount    int      `toml:"buckets"` // That each client uses; 0 means all.
	MaxConnections int      `toml:"max_connections"`
	Retry          string   `toml:"retry"`
	AttemptTimeout Duration `toml:"attempt_timeout"` // HTTP protocols only.
	StaleFraction  float64  `toml:"stale_fraction"`
	// VersionsBehind is assigned to the stale clients in turn. A client never goes behind the config from before the run.
	VersionsBehind    []int    `toml:"versions_behind"`
	SlowClockFraction float64  `toml:"slow_clock_fraction"`
	ClockLag          Duration `toml:"clock_lag"`
}

// Values of ClientGroup.Protocol and ClientGroup.Retry.
const (
	ProtocolNative = "native"
	ProtocolS3     = "s3"
	RetryBackoff   = "backoff"
	RetryImmediate = "immediate"
	// RetryImmediateThrottled is an application that retries at once around a client library that obeys throttles.
	RetryImmediateThrottled = "immediate-throttled"
)

// Event is one entry of the timeline.
type Event struct {
	Name           string   `toml:"name"`
	At             Duration `toml:"at"`
	Action         string   `toml:"action"`
	Duration       Duration `toml:"duration"`
	Bucket         string   `toml:"bucket"`
	Node           string   `toml:"node"`
	Count          int      `toml:"count"` // Of the nodes that AnyNode selects.
	To             string   `toml:"to"`
	Fraction       float64  `toml:"fraction"`
	Factor         float64  `toml:"factor"`
	ScheduleAfter  Duration `toml:"schedule_after"`
	PartitionCount int      `toml:"partitions"` // The equal parts into which a split divides the bucket's requests.
}

// Values of Event.Action.
const (
	ActionMove      = "move"
	ActionSplit     = "split"
	ActionDrain     = "drain"
	ActionKill      = "kill"
	ActionPause     = "pause"
	ActionRestart   = "restart"
	ActionReboot    = "reboot"
	ActionWipe      = "wipe"
	ActionReconnect = "reconnect"
	ActionRate      = "rate"
	ActionViral     = "viral"
)

// Selectors for Event.Bucket, Event.Node and Event.To.
const (
	HottestBucket  = "hottest"
	BusiestNode    = "busiest"
	AnyNode        = "any"
	IdlestNode     = "idlest"
	BackfillSource = "backfill-source"
)

// IsFault reports whether the event takes a node down.
func (e *Event) IsFault() bool {
	return slices.Contains([]string{ActionKill, ActionPause, ActionRestart, ActionReboot, ActionWipe}, e.Action)
}

// NeedsRecovery reports whether the node's copies do not vote, after the fault, until they have synced (R11).
func (e *Event) NeedsRecovery() bool { return e.Action == ActionReboot || e.Action == ActionWipe }

// IsClientEvent reports whether the event changes only what the clients do.
func (e *Event) IsClientEvent() bool {
	return e.Action == ActionReconnect || e.Action == ActionRate || e.Action == ActionViral
}

// HasClusterEvents reports whether an event acts on the cluster, not only on the clients.
func (w *Workload) HasClusterEvents() bool {
	return slices.ContainsFunc(w.Events, func(event Event) bool { return !event.IsClientEvent() })
}

// GetBucketName returns the name, without the run ID, of the group's bucket at index.
func (g *BucketGroup) GetBucketName(index int) string {
	if g.Count == 1 {
		return g.Name
	}
	return g.Name + "-" + strconv.Itoa(index)
}

func (g *BucketGroup) hasBucket(name string) bool {
	index, _ := strconv.Atoi(strings.TrimPrefix(name, g.Name+"-"))
	return index >= 0 && index < g.Count && g.GetBucketName(index) == name
}

// Scale multiplies the rate, the client counts, the drained nodes and the data by factor. A group of several buckets gets fewer or more
// buckets, and a single bucket fewer or more objects.
func (w *Workload) Scale(factor float64) {
	scale := func(count, minimum int) int { return max(int(math.Round(float64(count)*factor)), min(count, minimum)) }
	w.Rate *= factor
	for index := range w.Events {
		w.Events[index].Count = scale(w.Events[index].Count, 1)
	}
	for index := range w.Clients {
		w.Clients[index].Count = scale(w.Clients[index].Count, 1)
	}
	for index := range w.Buckets {
		if group := &w.Buckets[index]; group.Count > 1 {
			group.Count = scale(group.Count, 2)
		} else {
			group.ObjectCount = scale(group.ObjectCount, 1)
		}
	}
}

// IsDirected reports whether the event sends additional requests to one bucket, and so affects no other.
func (e *Event) IsDirected() bool {
	return e.Action == ActionViral || e.Action == ActionRate && e.Bucket != ""
}
