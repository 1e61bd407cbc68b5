package spec

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/workload/content"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
)

// UploadPrefix starts the key of every object that the load creates.
const UploadPrefix = "uploads/"

// Limits that keep the generator's own memory bounded.
const (
	maxMeanSize       = 256 << 20
	maxCount          = 10_000_000
	maxPartitionCount = 10_000
	maxRate           = 100_000_000
	maxSkew           = 4
	maxDuration       = 24 * time.Hour
)

// FieldError is an invalid value of the field at Path, such as "events[2].node".
type FieldError struct{ Path, Message string }

func (e *FieldError) Error() string { return e.Path + ": " + e.Message }

// validator keeps the first failure.
type validator struct {
	prefix string
	err    error
}

func (v *validator) requireCondition(isValid bool, field, format string, arguments ...any) {
	if !isValid && v.err == nil {
		v.err = &FieldError{Path: v.prefix + field, Message: fmt.Sprintf(format, arguments...)}
	}
}

func requireRange[Number int | int64 | float64](v *validator, field string, value, minimum, maximum Number) {
	v.requireCondition(value >= minimum && value <= maximum, field, "value is %v; expected %v to %v", value, minimum, maximum)
}

func (v *validator) requireDurations(durations map[string]Duration) {
	for field, duration := range durations {
		v.requireCondition(!duration.isInvalid, field, "expected a duration of up to %s as a string, such as \"250ms\" or \"2m\"", maxDuration)
	}
}

func (v *validator) requireOneOf(field, value string, choices ...string) {
	v.requireCondition(slices.Contains(choices, value), field, "value is %q; expected one of %s", value, strings.Join(choices, ", "))
}

// Validate returns a *FieldError for the first invalid field.
func (w *Workload) Validate() error {
	v := new(validator)
	v.requireDurations(map[string]Duration{"duration": w.Duration, "warmup": w.Warmup, "timeout": w.Timeout, "discard_timeout": w.DiscardTimeout,
		"max_send_lag": w.MaxSendLag, "completion_timeout": w.CompletionTimeout})
	v.requireCondition(w.Duration.Duration > 0, "duration", "expected a positive duration such as \"30s\"")
	requireRange(v, "rate", w.Rate, 0, maxRate)
	v.requireCondition(w.IsClosedLoop == (w.Rate == 0), "rate", "expected either a positive rate or closed_loop = true")
	for _, rate := range w.RateSteps {
		requireRange(v, "steps", rate, 1, maxRate)
		v.requireCondition(w.Duration.Duration%(time.Duration(len(w.RateSteps))*time.Second) == 0, "duration",
			"%s does not divide into %d steps of whole seconds", w.Duration, len(w.RateSteps))
	}
	requireRange(v, "min_success_rate", w.MinSuccessRate, 0, 1)
	requireRange(v, "conditional_competitors", w.ConditionalCompetitors, 0, 8)
	requireRange(v, "max_outstanding", w.MaxOutstanding, 1, maxCount)
	requireRange(v, "cluster.nodes", w.Cluster.NodeCount, routing.CopyCount, 1000)
	weights := w.Mix.ListWeights()
	v.requireCondition(slices.Min(weights) >= 0 && slices.Max(weights) > 0 && slices.Max(weights) <= maxRate, "mix",
		"expected weights from 0 to %d, at least one of them positive", maxRate)
	v.requireCondition(len(w.Buckets) > 0, "buckets", "expected at least one [[buckets]] table")
	v.requireCondition(len(w.Clients) > 0, "clients", "expected at least one [[clients]] table")
	for index := range w.Buckets {
		v.prefix = fmt.Sprintf("buckets[%d].", index)
		w.validateBuckets(v, index)
	}
	for index := range w.Clients {
		v.prefix = fmt.Sprintf("clients[%d].", index)
		w.Clients[index].validate(v)
	}
	for index := range w.Events {
		v.prefix = fmt.Sprintf("events[%d].", index)
		w.validateEvent(v, &w.Events[index])
	}
	return v.err
}

func (w *Workload) validateBuckets(v *validator, index int) {
	group := &w.Buckets[index]
	v.requireCondition(routing.ValidateBucketName("run-"+group.Name) == nil && len(group.Name) <= 32 && group.Name != HottestBucket, "name",
		"value is %q; expected 1 to 32 lower-case letters, digits or hyphens, and not %q", group.Name, HottestBucket)
	for _, earlier := range w.Buckets[:index] {
		v.requireCondition(earlier.Name != group.Name && !earlier.hasBucket(group.Name) && !group.hasBucket(earlier.Name), "name",
			"group %q collides with group %q", group.Name, earlier.Name)
	}
	requireRange(v, "count", group.Count, 1, maxCount)
	requireRange(v, "objects", group.ObjectCount, 0, 1_000_000_000)
	requireRange(v, "size.mean", group.Size.Mean, content.MinSize, maxMeanSize)
	requireRange(v, "size.sigma", group.Size.Sigma, 0, 2)
	v.requireOneOf("size.distribution", group.Size.Distribution, Fixed, Uniform, LogNormal)
	v.requireCondition(strings.Count(group.KeyPattern, "{n}") == 1 && !strings.HasPrefix(group.KeyPattern, UploadPrefix) &&
		object.ValidateKey(group.KeyPattern+"0123456789") == nil, "key_pattern",
		"value is %q; expected a key with one {n} that does not start with %s", group.KeyPattern, UploadPrefix)
	requireRange(v, "share", group.Share, 0, maxRate)
	requireRange(v, "bucket_skew", group.BucketSkew, 0, maxSkew)
	requireRange(v, "key_skew", group.KeySkew, 0, maxSkew)
	v.requireCondition(len(group.NodeIDs) == 0 || len(group.NodeIDs) == routing.CopyCount, "nodes", "expected %d node IDs", routing.CopyCount)
	requireRange(v, "partitions", group.PartitionCount, 1, maxPartitionCount)
	if group.Partitioning != "" {
		v.requireOneOf("partitioning", group.Partitioning, string(adminapi.PartitionByRange), string(adminapi.PartitionByHash))
	}
	v.requireOneOf("upload_keys", group.UploadKeys, SequentialKeys, RandomKeys, TimeOrderedKeys)
}

func (g *ClientGroup) validate(v *validator) {
	v.requireDurations(map[string]Duration{"attempt_timeout": g.AttemptTimeout, "clock_lag": g.ClockLag})
	requireRange(v, "count", g.Count, 1, maxCount)
	requireRange(v, "share", g.Share, 0, maxRate)
	v.requireOneOf("protocol", g.Protocol, append([]string{ProtocolNative}, driver.ListHTTPProtocols()...)...)
	requireRange(v, "buckets", g.BucketCount, 0, 10_000)
	requireRange(v, "max_connections", g.MaxConnections, 1, 100_000)
	v.requireOneOf("retry", g.Retry, RetryBackoff, RetryImmediate, RetryImmediateThrottled)
	requireRange(v, "stale_fraction", g.StaleFraction, 0, 1)
	requireRange(v, "versions_behind", slices.Min(g.VersionsBehind), 1, maxCount)
	requireRange(v, "slow_clock_fraction", g.SlowClockFraction, 0, 1)
	v.requireCondition(g.SlowClockFraction == 0 || g.ClockLag.Duration > 0, "clock_lag", "slow_clock_fraction needs a positive clock_lag")
}

func (w *Workload) validateEvent(v *validator, event *Event) {
	v.requireDurations(map[string]Duration{"at": event.At, "duration": event.Duration, "schedule_after": event.ScheduleAfter})
	v.requireOneOf("action", event.Action, ActionMove, ActionSplit, ActionDrain, ActionKill, ActionPause, ActionRestart, ActionReboot,
		ActionWipe, ActionReconnect, ActionRate, ActionViral)
	v.requireCondition(event.At.Duration < w.Duration.Duration, "at", "%s is not within the duration of %s", event.At, w.Duration)
	v.requireCondition(event.Bucket == "" || event.Bucket == HottestBucket ||
		slices.ContainsFunc(w.Buckets, func(group BucketGroup) bool { return group.hasBucket(event.Bucket) }), "bucket",
		"no bucket is called %q; expected %q, the name of a group of one bucket, or NAME-INDEX", event.Bucket, HottestBucket)
	requireRange(v, "fraction", event.Fraction, 0, 1)
	v.requireCondition(event.Action == ActionMove || event.To == "" && event.ScheduleAfter.Duration == 0, "action", "only a move takes to and schedule_after")
	v.requireCondition(event.Action == ActionRate || event.Factor == 0, "factor", "only the action rate takes a factor")
	requireRange(v, "count", event.Count, 0, maxCount)
	v.requireCondition(event.Node != AnyNode || event.Action == ActionDrain, "node", "only a drain takes node %q", AnyNode)
	v.requireCondition(event.Node != IdlestNode, "node", "only to takes %q", IdlestNode)
	v.requireCondition(event.To != AnyNode && event.To != BackfillSource, "to", "expected a node ID or %q", IdlestNode)
	v.requireCondition(event.Node == AnyNode || event.Count == 0, "count", "only a drain of node %q takes a count", AnyNode)
	v.requireCondition(!event.IsClientEvent() || event.Node == "", "node", "the action %s takes no node", event.Action)
	v.requireCondition(event.Action == ActionSplit || event.PartitionCount == 0, "partitions", "only a split takes partitions")
	switch {
	case event.Action == ActionSplit:
		v.requireCondition(event.Bucket != "", "bucket", "a split needs a bucket")
		v.requireCondition(event.Node == "" && event.Fraction == 0 && event.Duration.Duration == 0, "action", "a split takes no node, fraction or duration")
		requireRange(v, "partitions", event.PartitionCount, 2, maxPartitionCount)
	case event.Action == ActionMove:
		v.requireCondition((event.Bucket == "") != (event.Fraction == 0), "bucket", "a move needs either bucket or fraction")
	case event.Action == ActionRate:
		v.requireCondition(!w.IsClosedLoop, "action", "a closed loop has no rate to change")
		requireRange(v, "factor", event.Factor, 0.001, 1000)
		v.requireCondition(event.Bucket == "" || event.Factor > 1, "factor", "expected more than 1, since bucket receives the additional requests")
	case event.Action == ActionViral:
		v.requireCondition(event.Fraction > 0, "fraction", "expected the fraction of the requests that go to the viral key")
	case event.Node == BackfillSource:
		v.requireCondition(event.IsFault() && slices.ContainsFunc(w.Events, func(move Event) bool {
			return move.Action == ActionMove && move.Bucket != "" && move.Bucket == event.Bucket
		}), "bucket", "node %q needs a fault, and a bucket that another event moves", BackfillSource)
	case event.Action != ActionReconnect:
		v.requireCondition(event.Node != "", "node", "expected a node ID, %q or %q", BusiestNode, BackfillSource)
	}
}
