package dispatch

import "github.com/reelhouse/reelstore/internal/model/routing"

// EvictDeletedBuckets drops each cached bucket for whose name Options.GetKnownRoot returns the deleted root of that bucket
// or of a later one.
func (d *Dispatcher) EvictDeletedBuckets() {
	for _, value := range d.buckets.Range {
		bucket := value.(*bucketState)
		state := bucket.state.Load()
		if root := d.options.GetKnownRoot(state.Name); root != nil && root.Status == routing.StatusDeleted && routing.CompareBuckets(root, state) >= 0 {
			bucket.isDeleted.Store(true)
			d.buckets.CompareAndDelete(state.Name, bucket)
		}
	}
}

// reloadEvictedBucket caches the newest bucket called name if one with that name has been deleted, and otherwise returns
// nil. So the cache only advances, also across an eviction.
func (d *Dispatcher) reloadEvictedBucket(name string) *bucketState {
	if d.options.GetKnownRoot == nil {
		return nil
	}
	root := d.options.GetKnownRoot(name)
	if root == nil || root.Status != routing.StatusDeleted && root.FirstVersion <= 1 {
		return nil
	}
	created := newBucketState(root)
	created.isDeleted.Store(root.Status == routing.StatusDeleted)
	value, _ := d.buckets.LoadOrStore(root.Name, created)
	return value.(*bucketState)
}
