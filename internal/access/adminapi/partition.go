package adminapi

import (
	"fmt"
	"slices"

	"github.com/reelhouse/reelstore/internal/model/routing"
)

// Partitioning names what the intervals of a bucket's partitions range over.
type Partitioning string

// Partitionings.
const (
	PartitionByRange Partitioning = "range" // The keys.
	PartitionByHash  Partitioning = "hash"  // The keys' hashes, as 16 hexadecimal digits.
)

// GetPartitioning returns the partitioning of the bucket of config.
func GetPartitioning(config *routing.Config) Partitioning {
	if config.Interval.IsHashed {
		return PartitionByHash
	}
	return PartitionByRange
}

// Partition is a partition's newest config with the state of each copy.
type Partition struct {
	Config
	Condition
	History      []Config `json:"history,omitempty"`       // The newest configs, in ascending order of version.
	Moves        []Move   `json:"moves,omitempty"`         // The moves in History, oldest first.
	Splits       []Split  `json:"splits,omitempty"`        // The splits in History, oldest first.
	HistoryError string   `json:"history_error,omitempty"` // Why the history could not be read.
	// QueuedSplitCount is the number of requested splits of the partition that have not started.
	QueuedSplitCount int `json:"queued_split_count,omitempty"`
}

// Change holds the configs that a command has produced. Its own fields are those of the first one.
type Change struct {
	Config
	Partitions []Config `json:"partitions"`
}

// NewChange returns the JSON form of configs.
func NewChange(configs []*routing.Config) *Change {
	change := &Change{Partitions: []Config{}}
	for _, config := range configs {
		change.addPartitions(NewConfig(config))
	}
	return change
}

func (c *Change) addPartitions(configs ...Config) {
	if c.Partitions = append(c.Partitions, configs...); len(c.Partitions) > 0 {
		c.Config = c.Partitions[0]
	}
}

// Describe names the partition in a message.
func (c *Config) Describe() string { return DescribePartition(c.Name, c.GetInterval()) }

// DescribePartition names a partition in a message. That of an unsplit bucket is the bucket.
func DescribePartition(name string, interval routing.Interval) string {
	if interval.IsWhole() {
		return "bucket " + name
	}
	return fmt.Sprintf("partition %s of bucket %s", interval, name)
}

// GetInterval returns the partition's routing keys.
func (c *Config) GetInterval() routing.Interval {
	return routing.Interval{Start: c.Start, End: c.End, IsHashed: c.PartitionBy == PartitionByHash}
}

func newBucket(partitions []Partition) *Bucket {
	bucket := &Bucket{Partition: partitions[0], Partitions: partitions}
	bucket.Condition = Condition{}
	for index := range partitions {
		bucket.AddPartition(partitions[index].GetInterval(), &partitions[index].Condition)
	}
	return bucket
}

// HealthOrder lists the health values from worst to best.
var HealthOrder = []Health{HealthWaiting, HealthDegraded, HealthMoving, HealthOK}

// IsWorseThan reports whether h precedes other in HealthOrder.
func (h Health) IsWorseThan(other Health) bool {
	return slices.Index(HealthOrder, h) < slices.Index(HealthOrder, other)
}

// AddPartition adds the counts of a partition to those of its bucket, which start from zero. MoveShare is the lowest
// of a moving partition. The other fields are those of the first partition with the worst health.
func (c *Condition) AddPartition(interval routing.Interval, added *Condition) {
	if c.Health == "" || added.Health.IsWorseThan(c.Health) {
		if c.Health, c.Reason, c.Command = added.Health, added.Reason, added.Command; c.Reason != "" && !interval.IsWhole() {
			c.Reason = fmt.Sprintf("partition %s: %s", interval, c.Reason)
		}
	}
	if added.MoveShare > 0 && (c.MoveShare == 0 || added.MoveShare < c.MoveShare) {
		c.MoveShare = added.MoveShare
	}
	c.IsCountUnknown = c.IsCountUnknown || added.IsCountUnknown
	c.ObjectCount += added.ObjectCount
	c.ByteCount += added.ByteCount
	if c.RequestRate += added.RequestRate; c.RequestRate > 0 {
		c.StaleShare += (added.StaleShare - c.StaleShare) * (added.RequestRate / c.RequestRate)
	}
}
