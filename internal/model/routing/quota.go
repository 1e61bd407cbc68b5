package routing

import "fmt"

// Usage is what counts toward a Quota.
type Usage struct {
	ByteCount   int64 // Of objects, noncurrent versions and the parts of open uploads.
	ObjectCount int64 // Of current objects.
}

// IsSet reports whether q has a limit.
func (q Quota) IsSet() bool { return q.MaxBytes > 0 || q.MaxObjects > 0 }

// ComputeFill returns the highest fraction of a limit that usage takes.
func (q Quota) ComputeFill(usage Usage) (fill float64) {
	if q.MaxBytes > 0 {
		fill = float64(usage.ByteCount) / float64(q.MaxBytes)
	}
	if q.MaxObjects > 0 {
		fill = max(fill, float64(usage.ObjectCount)/float64(q.MaxObjects))
	}
	return fill
}

// RecordTotal returns q with the flags for total, the usage of all partitions.
func (q Quota) RecordTotal(total Usage) Quota {
	q.HasReachedBytes = q.MaxBytes > 0 && total.ByteCount >= q.MaxBytes
	q.HasReachedObjects = q.MaxObjects > 0 && total.ObjectCount >= q.MaxObjects
	return q
}

// CheckGrowth returns an error unless a partition with usage may grow by growth, whose ByteCount is negative if a write frees space.
func (q Quota) CheckGrowth(usage, growth Usage) error {
	switch {
	case q.MaxBytes > 0 && growth.ByteCount >= 0 && (q.HasReachedBytes || growth.ByteCount > q.MaxBytes-usage.ByteCount):
		return fmt.Errorf("the write would exceed its quota of %d bytes", q.MaxBytes)
	case q.MaxObjects > 0 && growth.ObjectCount > 0 && (q.HasReachedObjects || growth.ObjectCount > q.MaxObjects-usage.ObjectCount):
		return fmt.Errorf("the write would exceed its quota of %d objects", q.MaxObjects)
	}
	return nil
}
