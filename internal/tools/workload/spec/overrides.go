package spec

import (
	"cmp"
	"time"
)

// SetDuration changes the duration of the load, and the times of the events in proportion.
func (w *Workload) SetDuration(duration time.Duration) {
	factor := float64(duration) / float64(w.Duration.Duration)
	w.Duration = NewDuration(duration)
	for index := range w.Events {
		for _, scaled := range []*Duration{&w.Events[index].At, &w.Events[index].Duration} {
			scaled.Duration = time.Duration(float64(scaled.Duration) * factor).Round(time.Millisecond)
		}
	}
}

// SetRateSteps replaces the rate and the events by rates, each of which is offered for an equal part of the duration.
// The steps search for the capacity, so failures are expected.
func (w *Workload) SetRateSteps(rates []float64) {
	w.Rate, w.RateSteps, w.IsClosedLoop, w.Events = rates[0], rates, false, nil
	w.MinSuccessRate = 0
}

// FlattenPopularity makes the buckets of each group, and the keys of each bucket, equally popular.
func (w *Workload) FlattenPopularity() {
	for index := range w.Buckets {
		w.Buckets[index].BucketSkew, w.Buckets[index].KeySkew = 0, 0
	}
}

// ScaleSizes multiplies the mean object sizes by factor.
func (w *Workload) ScaleSizes(factor float64) {
	for index := range w.Buckets {
		size := &w.Buckets[index].Size
		size.Mean = int64(min(float64(size.Mean)*factor, 2*maxMeanSize))
	}
}

// SetPartitions replaces the initial partition count of the first group of buckets, and the partitioning and upload keys of
// all groups. A zero value keeps the file's.
func (w *Workload) SetPartitions(partitionCount int, partitioning, uploadKeys string) {
	w.Buckets[0].PartitionCount = cmp.Or(partitionCount, w.Buckets[0].PartitionCount)
	for index := range w.Buckets {
		group := &w.Buckets[index]
		group.Partitioning, group.UploadKeys = cmp.Or(partitioning, group.Partitioning), cmp.Or(uploadKeys, group.UploadKeys)
	}
}
