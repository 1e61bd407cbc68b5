package workload

import (
	"math/rand/v2"
	"time"

	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// chooser draws requests from the workload's distributions. It performs no I/O, and belongs to one goroutine.
type chooser struct {
	run          *run
	random       *rand.Rand
	mix          weightedChoice
	eventBuckets map[*spec.Event]*bucket // Of the events that direct requests to one bucket.
	senderID     uint64                  // Makes the keys of its uploads unique.
	uploads      []objectName
	// In a run of several shards, the buckets in which this one owns preloaded keys, and their popularity.
	ownedBuckets    []*bucket
	ownedPopularity weightedChoice
}

// objectName names an object that the load created.
type objectName struct {
	bucket *bucket
	key    string
}

func (r *run) newChooser(index int) *chooser {
	c := &chooser{run: r, random: rand.New(rand.NewPCG(^r.workload.Seed, uint64(r.Shard.Index)<<32|uint64(index))),
		mix: newWeightedChoice(r.workload.Mix.ListWeights()), eventBuckets: map[*spec.Event]*bucket{},
		senderID: rand.Uint64() >> 16}
	for index := range r.workload.Events {
		if event := &r.workload.Events[index]; event.IsDirected() {
			c.eventBuckets[event] = r.catalog.findBucket(event.Bucket)
		}
	}
	if r.Shard.Count > 1 {
		c.ownedBuckets = r.Shard.selectOwnedBuckets(r.catalog.buckets)
		weights := make([]float64, len(c.ownedBuckets))
		for index, owned := range c.ownedBuckets {
			weights[index] = owned.weight / float64(owned.owners.count)
		}
		c.ownedPopularity = newWeightedChoice(weights)
	}
	return c
}

// isActive reports whether a client event applies at offset. One without a duration lasts to the end.
func isActive(event *spec.Event, offset time.Duration) bool {
	return offset >= event.At.Duration && (event.Duration.Duration == 0 || offset < event.At.Duration+event.Duration.Duration)
}

// drawRequest returns the next request of sender, which is due offset after the start of the measured load.
func (c *chooser) drawRequest(sender *client, offset time.Duration) request {
	call := request{client: sender, operation: spec.Get}
	for event, target := range c.eventBuckets {
		switch {
		case !isActive(event, offset):
		case event.Action == spec.ActionViral && c.random.Float64() < event.Fraction:
			call.bucket = target
			c.selectRank(&call, 0)
			return call
		case event.Action == spec.ActionRate && c.random.Float64()*event.Factor > 1:
			call.bucket = target
		}
	}
	mayUseAnyBucket := call.bucket == nil && sender.buckets == nil
	switch {
	case call.bucket != nil:
	case sender.buckets == nil:
		call.bucket = c.run.catalog.buckets[c.run.catalog.popularity.drawIndex(c.random)]
	default:
		call.bucket = sender.buckets[c.random.IntN(len(sender.buckets))]
	}
	call.operation, call.rangeSeed = spec.Operation(c.mix.drawIndex(c.random)), c.random.Uint64()
	if mayUseAnyBucket && len(c.ownedBuckets) > 0 && (call.operation == spec.Overwrite || call.operation == spec.Delete) {
		// Each shard owns about the same share of the popularity, so all shards together keep the buckets' distribution.
		call.bucket = c.ownedBuckets[c.ownedPopularity.drawIndex(c.random)]
	}
	c.selectKey(&call)
	return call
}

func (c *chooser) selectKey(call *request) {
	target, isFirstVariant := call.bucket, call.rangeSeed&1 == 0
	lastUpload, lastWrite := target.lastUpload.Load(), target.lastWrite.Load()
	switch {
	case call.operation == spec.RecentGet && lastWrite != nil:
		call.key = *lastWrite
	case call.operation == spec.List && lastUpload != nil && isFirstVariant:
		call.prefix, call.key = spec.UploadPrefix, (*lastUpload)[:len(*lastUpload)-1]
	case call.operation == spec.List:
		call.prefix, call.key = target.group.keyPrefix, target.getKey(c.random.IntN(target.group.popularity.count))
	case lastUpload != nil && (call.operation == spec.Conditional || call.operation == spec.Delete && isFirstVariant):
		call.key = *lastUpload
	case call.operation == spec.Delete:
		// Deletes are uniform. Otherwise most reads of the popular keys would get a cheap "not found".
		c.selectOwnedRank(call, c.random.IntN(target.group.popularity.count))
	case call.operation == spec.Overwrite:
		c.selectOwnedRank(call, target.group.popularity.drawRank(c.random))
	case call.operation == spec.Upload || call.operation == spec.Conditional:
		c.selectNewKey(call)
	default:
		c.selectRank(call, target.group.popularity.drawRank(c.random))
	}
}

func (c *chooser) selectRank(call *request, rank int) {
	call.key, call.isForeign = call.bucket.getKey(rank), !c.run.Shard.ownsRank(call.bucket, rank)
}

func (c *chooser) selectOwnedRank(call *request, rank int) {
	if owned, isFound := c.run.Shard.findOwnedRank(call.bucket, rank); isFound {
		c.selectRank(call, owned)
	} else if lastUpload := call.bucket.lastUpload.Load(); lastUpload != nil && call.bucket.group.ObjectCount > 0 {
		call.key = *lastUpload
	} else {
		call.operation = spec.Upload
		c.selectNewKey(call)
	}
}

func (c *chooser) selectNewKey(call *request) {
	call.key = formatUploadKey(call.bucket.group.UploadKeys, c.senderID, len(c.uploads))
	c.uploads = append(c.uploads, objectName{call.bucket, call.key})
}
