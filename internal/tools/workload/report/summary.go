// Package report defines the summary of a run, which is small and can be merged with those of other shards, and prints it.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// FormatVersion is the version of the JSON form of a Summary.
const FormatVersion = 1

// Traffic describes a set of operations. Latencies count from the intended send time.
type Traffic struct {
	Reads        Latency       `json:"reads"`
	Writes       Latency       `json:"writes"`
	LongestStall time.Duration `json:"longest_stall_ns"`
	// RequestCount requests went on the wire for SampledCount operations. Both count whole seconds only.
	RequestCount int64 `json:"request_count"`
	SampledCount int64 `json:"sampled_count"`
}

// Merge adds other to t.
func (t *Traffic) Merge(other *Traffic) {
	t.Reads.Merge(&other.Reads)
	t.Writes.Merge(&other.Writes)
	t.LongestStall = max(t.LongestStall, other.LongestStall)
	t.RequestCount += other.RequestCount
	t.SampledCount += other.SampledCount
}

// GetCount returns the number of operations.
func (t *Traffic) GetCount() int64 { return t.Reads.GetCount() + t.Writes.GetCount() }

// GetSuccessCount returns the number of operations that did not fail.
func (t *Traffic) GetSuccessCount() int64 {
	return t.Reads.GetSuccessCount() + t.Writes.GetSuccessCount()
}

// Event is the result of one entry of the timeline.
type Event struct {
	Name   string        `json:"name"`
	Detail string        `json:"detail"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
	// NodeIDs are the nodes that fail or drain.
	NodeIDs []string `json:"node_ids,omitempty"`
	// Affected counts requests to the partitions that the event touches, until 2 s after it. AffectedNative is the part
	// that used the native protocol. Unaffected counts the requests of the same time to partitions that no event touches.
	Affected       Traffic `json:"affected"`
	AffectedNative Traffic `json:"affected_native"`
	Unaffected     Traffic `json:"unaffected"`
	// AffectedWithQuorum is the part of Affected that is not in Load.Excused.
	AffectedWithQuorum Traffic `json:"affected_with_quorum"`
}

// Move is one move of a partition.
type Move struct {
	Bucket         string        `json:"bucket"`
	PartitionStart string        `json:"partition_start,omitempty"`
	Event          string        `json:"event,omitempty"` // "" if the cluster started it by itself.
	From           string        `json:"from"`
	To             string        `json:"to"`
	State          string        `json:"state"`
	ObjectCount    int           `json:"preloaded_object_count"`
	ByteCount      int64         `json:"preloaded_byte_count"` // By the mean size.
	Start          time.Duration `json:"start_ns"`
	Duration       time.Duration `json:"duration_ns"`
	IsScheduled    bool          `json:"scheduled"`
	VerifiedCount  uint64        `json:"verified_count"`
	GapCount       uint64        `json:"gap_count"`
	IsDiscarded    bool          `json:"discarded"` // The outgoing copy was deleted before the read-back.
}

// ClientGroup is the traffic of one group of clients.
type ClientGroup struct {
	Name    string  `json:"name"`
	Traffic Traffic `json:"traffic"`
}

// Load is the result of the measured part of a run.
type Load struct {
	Duration time.Duration `json:"duration_ns"`
	Total    Traffic       `json:"total"`
	// Excused is the part of Total that went to partitions with fewer than two voters reachable, and WithQuorum is the rest.
	WithQuorum Traffic `json:"with_quorum"`
	Excused    Traffic `json:"excused"`
	// Splitting is the part of Total that went to partitions during a split of any cause, or in the 2 s after.
	Splitting    Traffic         `json:"splitting"`
	Partitions   PartitionCounts `json:"partitions"`
	ClientGroups []ClientGroup   `json:"client_groups"`
	Events       []Event         `json:"events"`
	Moves        []Move          `json:"moves"`
	Seconds      []Traffic       `json:"seconds"` // By intended send time.
	// AffectedSeconds is the part of Seconds that went to partitions which an event or a split affected.
	AffectedSeconds  []Traffic        `json:"affected_seconds"`
	CompletionCounts []int64          `json:"completion_counts"` // Successes by the second in which they ended.
	Errors           map[string]int64 `json:"errors"`            // Failed operations by cause, the warm-up included.
	ByteCount        int64            `json:"byte_count"`
	SendLag          Latency          `json:"send_lag"` // An operation that was never sent counts as failed.
	// The workload's limits.
	MinSuccessRate float64       `json:"min_success_rate"`
	MaxSendLag     time.Duration `json:"max_send_lag_ns"`
	// ExpectsStaleWrites is set if the run counts only when stale writes reached outgoing copies.
	ExpectsStaleWrites   bool        `json:"expects_stale_writes"`
	GeneratorCoreSeconds float64     `json:"generator_core_seconds"`
	BehindShardCount     int         `json:"behind_shard_count"`   // Shards for which IsGeneratorBehind holds.
	RateSteps            []float64   `json:"rate_steps,omitempty"` // Each was offered for an equal part of Duration.
	NodeCount            int         `json:"node_count"`           // 0 for another store.
	Shards               []ShardLoad `json:"shards"`
	// SlowRequests holds, by node ID, the requests to the partitions of which that node was a preferred copy.
	SlowRequests map[string]SlowRequests `json:"slow_requests"`
	ServerUsage
}

// PartitionCounts describes the partitions of the workload's buckets at the start and the end of the measured load.
type PartitionCounts struct {
	BucketCount    int    `json:"bucket_count"`
	StartCount     int    `json:"start_count"`
	EndCount       int    `json:"end_count"`
	MaxBucket      string `json:"max_bucket"` // The bucket with the most partitions at the end.
	MaxBucketCount int    `json:"max_bucket_count"`
}

// ServerUsage is what the server processes used during the measured load.
type ServerUsage struct {
	SampledServerCount   int          `json:"sampled_server_count"`
	ServerCoreSeconds    float64      `json:"server_core_seconds"` // 0 if unknown.
	BusiestServer        string       `json:"busiest_server"`
	BusiestServerCores   float64      `json:"busiest_server_cores"`
	ServerCores          []float64    `json:"server_cores"`      // The mean of each sampled server, in no particular order.
	PeakServerCores      float64      `json:"peak_server_cores"` // The most that any server used over 10 s.
	LargestServer        string       `json:"largest_server"`
	MaxServerMemoryBytes int64        `json:"max_server_memory_bytes"`
	Network              NetworkUsage `json:"network"`
	// Counters holds the rise of each counter of the servers' metrics, summed over the servers.
	Counters map[string]float64 `json:"counters,omitempty"`
}

// AddUsage adds the usage of other servers to u.
func (u *ServerUsage) AddUsage(other *ServerUsage) {
	u.Network.AddUsage(&other.Network)
	u.Counters = mergeMaps(u.Counters, other.Counters, add)
	u.SampledServerCount += other.SampledServerCount
	u.ServerCores = append(u.ServerCores, other.ServerCores...)
	u.ServerCoreSeconds += other.ServerCoreSeconds
	u.PeakServerCores = max(u.PeakServerCores, other.PeakServerCores)
	if other.BusiestServerCores > u.BusiestServerCores {
		u.BusiestServer, u.BusiestServerCores = other.BusiestServer, other.BusiestServerCores
	}
	if other.MaxServerMemoryBytes > u.MaxServerMemoryBytes {
		u.LargestServer, u.MaxServerMemoryBytes = other.LargestServer, other.MaxServerMemoryBytes
	}
}

// ComputeMedianCores returns the median of ServerCores, or 0.
func (u *ServerUsage) ComputeMedianCores() float64 { return computeMedian(u.ServerCores) }

// IsGeneratorBehind reports whether the generator failed to offer the load on time.
func (l *Load) IsGeneratorBehind() bool {
	return l.SendLag.GetQuantile(0.99) > spec.DefaultMaxSendLag || l.SendLag.FailureCount > 0
}

// AllocateSeconds creates the series that have an element for each second.
func (l *Load) AllocateSeconds(count int) {
	l.Seconds, l.AffectedSeconds, l.CompletionCounts = make([]Traffic, count), make([]Traffic, count), make([]int64, count)
}

// CompactSeconds lowers the precision of the latencies of each second, which take most of a summary's bytes, to 6%.
func (l *Load) CompactSeconds() {
	for _, series := range [][]Traffic{l.Seconds, l.AffectedSeconds} {
		for index := range series {
			series[index].Reads.reduceResolution()
			series[index].Writes.reduceResolution()
		}
	}
}

// ComputeUnaffected returns the latencies of the requests of second that are not in AffectedSeconds.
func (l *Load) ComputeUnaffected(second int) *Traffic {
	all, affected := &l.Seconds[second], &l.AffectedSeconds[second]
	return &Traffic{Reads: all.Reads.subtract(&affected.Reads), Writes: all.Writes.subtract(&affected.Writes)}
}

// Summary is the result of one process, or of several after Merge.
type Summary struct {
	FormatVersion    int             `json:"format_version"`
	RunID            string          `json:"run_id"`
	ShardCount       int             `json:"shard_count"`
	LoadShards       []int           `json:"load_shards"`   // The shards that Load covers.
	CheckShards      []int           `json:"check_shards"`  // The shards that Check covers.
	VerifyShards     []int           `json:"verify_shards"` // Those of CheckShards that read their keys back.
	Plan             []string        `json:"plan,omitempty"`
	PreloadCount     int64           `json:"preload_count"`
	PreloadDuration  time.Duration   `json:"preload_duration_ns"`
	ReadBackCount    int64           `json:"read_back_count"`
	ReadBackDuration time.Duration   `json:"read_back_duration_ns"`
	Phases           []Phase         `json:"phases"`
	Load             *Load           `json:"load,omitempty"`
	Check            *history.Result `json:"check,omitempty"`
	SampleCheck      *history.Result `json:"sample_check,omitempty"` // Of all shards' history samples as one.
	Problems         []string        `json:"problems"`               // Reasons why the run does not count.
	// ExpectsAllShards is set for the result of `check`, which judges the whole run.
	ExpectsAllShards bool `json:"-"`
}

// Merge adds the summary of another shard or phase of the same run.
func (s *Summary) Merge(other *Summary) error {
	if s.RunID != other.RunID || s.ShardCount != other.ShardCount {
		return fmt.Errorf("run %q with %d shards differs from run %q with %d shards", other.RunID, other.ShardCount, s.RunID, s.ShardCount)
	}
	if slices.ContainsFunc(other.LoadShards, func(index int) bool { return slices.Contains(s.LoadShards, index) }) {
		return fmt.Errorf("the load of shards %v of run %q is given twice", other.LoadShards, s.RunID)
	}
	s.LoadShards, s.CheckShards = append(s.LoadShards, other.LoadShards...), append(s.CheckShards, other.CheckShards...)
	s.VerifyShards, s.Phases = append(s.VerifyShards, other.VerifyShards...), append(s.Phases, other.Phases...)
	s.PreloadCount, s.PreloadDuration = s.PreloadCount+other.PreloadCount, max(s.PreloadDuration, other.PreloadDuration)
	s.ReadBackCount, s.ReadBackDuration = s.ReadBackCount+other.ReadBackCount, max(s.ReadBackDuration, other.ReadBackDuration)
	for _, problem := range other.Problems {
		if !slices.Contains(s.Problems, problem) {
			s.Problems = append(s.Problems, problem)
		}
	}
	if s.Check == nil {
		s.Check = other.Check
	} else if other.Check != nil {
		s.Check.Merge(other.Check)
	}
	if s.Load == nil || other.Load == nil {
		s.Load = cmp.Or(s.Load, other.Load)
		return nil
	}
	return s.Load.mergeShard(other.Load)
}

func (l *Load) mergeShard(other *Load) error {
	if len(l.Events) != len(other.Events) || len(l.Seconds) != len(other.Seconds) || len(l.ClientGroups) != len(other.ClientGroups) ||
		len(l.AffectedSeconds) != len(other.AffectedSeconds) || len(l.CompletionCounts) != len(other.CompletionCounts) {
		return errors.New("the summaries come from different workload files")
	}
	l.Total.Merge(&other.Total)
	l.WithQuorum.Merge(&other.WithQuorum)
	l.Excused.Merge(&other.Excused)
	l.Splitting.Merge(&other.Splitting)
	l.SendLag.Merge(&other.SendLag)
	for index := range l.Events {
		event, addend := &l.Events[index], &other.Events[index]
		event.Affected.Merge(&addend.Affected)
		event.AffectedNative.Merge(&addend.AffectedNative)
		event.AffectedWithQuorum.Merge(&addend.AffectedWithQuorum)
		event.Unaffected.Merge(&addend.Unaffected)
		event.Detail = cmp.Or(event.Detail, addend.Detail)
	}
	for index := range l.Seconds {
		l.Seconds[index].Merge(&other.Seconds[index])
	}
	for index := range l.AffectedSeconds {
		l.AffectedSeconds[index].Merge(&other.AffectedSeconds[index])
	}
	for index := range l.CompletionCounts {
		l.CompletionCounts[index] += other.CompletionCounts[index]
	}
	for index := range l.ClientGroups {
		l.ClientGroups[index].Traffic.Merge(&other.ClientGroups[index].Traffic)
	}
	l.Errors = mergeMaps(l.Errors, other.Errors, add)
	l.SlowRequests = mergeMaps(l.SlowRequests, other.SlowRequests, SlowRequests.Add)
	l.Shards = append(l.Shards, other.Shards...)
	// Only shard 0 reports moves and partitions.
	l.Partitions = cmp.Or(l.Partitions, other.Partitions)
	l.Moves = append(l.Moves, other.Moves...)
	l.BehindShardCount += other.BehindShardCount
	l.ByteCount += other.ByteCount
	l.GeneratorCoreSeconds += other.GeneratorCoreSeconds
	l.AddUsage(&other.ServerUsage)
	l.ExpectsStaleWrites = l.ExpectsStaleWrites || other.ExpectsStaleWrites
	return nil
}

func add[Number int64 | float64](a, b Number) Number { return a + b }

// mergeMaps returns target, or a new map if it is nil, with each value of other combined into it.
func mergeMaps[Value any](target, other map[string]Value, combine func(a, b Value) Value) map[string]Value {
	if target == nil {
		target = map[string]Value{}
	}
	for key, value := range other {
		target[key] = combine(target[key], value)
	}
	return target
}

// listExceededLimits compares the load with MinSuccessRate and MaxSendLag.
func (l *Load) listExceededLimits() (problems []string) {
	checkSuccessRate := func(traffic *Traffic, description string) {
		if count, successCount := traffic.GetCount(), traffic.GetSuccessCount(); count > 0 && float64(successCount)/float64(count) < l.MinSuccessRate {
			problems = append(problems, fmt.Sprintf("%d of %d %s failed although their buckets had a quorum, and min_success_rate is %g",
				count-successCount, count, description, l.MinSuccessRate))
		}
	}
	checkSuccessRate(&l.WithQuorum, "operations")
	for index := range l.Events {
		checkSuccessRate(&l.Events[index].AffectedWithQuorum, fmt.Sprintf("operations affected by event %q", l.Events[index].Name))
	}
	if lag := l.SendLag.GetQuantile(0.99); l.MaxSendLag > 0 && lag > l.MaxSendLag {
		problems = append(problems, fmt.Sprintf("the generator fell behind: the send lag p99 is %s, and max_send_lag is %s", formatDuration(lag), l.MaxSendLag))
	}
	return problems
}

// ListProblems returns the reasons why the run does not count.
func (s *Summary) ListProblems() []string {
	problems := slices.Clone(s.Problems)
	if count := countDistinct(s.CheckShards); s.ExpectsAllShards && s.Check != nil && count < s.ShardCount {
		problems = append(problems, fmt.Sprintf("the verdicts cover only %d of %d shards", count, s.ShardCount))
	}
	if s.Load == nil {
		return problems
	}
	if problems = append(problems, s.Load.listExceededLimits()...); len(s.LoadShards) < s.ShardCount {
		if s.ExpectsAllShards {
			problems = append(problems, fmt.Sprintf("the load figures cover only %d of %d shards", len(s.LoadShards), s.ShardCount))
		}
		return problems
	}
	if s.Load.Total.GetSuccessCount() == 0 {
		problems = append(problems, "no operation succeeded")
	}
	if s.Load.ExpectsStaleWrites && s.Check != nil && s.Check.LateStaleWriteCount == 0 {
		problems = append(problems, "no stale client's write arrived at an outgoing copy after backfill")
	}
	return problems
}

// GetError returns an error if a promise is violated or undecided, or if the run does not count.
func (s *Summary) GetError() error {
	for _, result := range []*history.Result{s.Check, s.SampleCheck} {
		if result != nil && result.GetError() != nil {
			return result.GetError()
		}
	}
	if problems := s.ListProblems(); len(problems) > 0 {
		return fmt.Errorf("the run does not count: %s", problems[0])
	}
	return nil
}
