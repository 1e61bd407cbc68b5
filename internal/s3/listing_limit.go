package s3

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// A listed item takes up to 4 KB on its way to the response. A listing without a quorum holds its items until its timeout.
// So that it does not block others, one bucket gets a part of the items, and only half are given out without a check of the quorum.
const (
	maxListedItems          = 32 * maxPageSize
	maxListedItemsPerBucket = 8 * maxPageSize
	maxUncheckedItems       = maxListedItems / 2
	// After reserveDelay, a listing uses a second part, unless it needs a partition for which other listings wait.
	reserveDelay = 2 * dispatch.ListStallDuration
)

// listingLimit bounds the memory of the listings that a node builds at once.
type listingLimit struct {
	total, unchecked *semaphore.Weighted

	mutex    sync.Mutex
	byBucket map[string]*bucketListings
}

type bucketListings struct {
	items, reserve *semaphore.Weighted
	requestCount   int
}

func newListingLimit() *listingLimit {
	return &listingLimit{total: semaphore.NewWeighted(maxListedItems), unchecked: semaphore.NewWeighted(maxUncheckedItems), byBucket: map[string]*bucketListings{}}
}

// addRequests changes the number of listings of bucket by delta, and returns the items that they share.
func (l *listingLimit) addRequests(bucket string, delta int) *bucketListings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	listings := l.byBucket[bucket]
	if listings == nil {
		listings = &bucketListings{items: semaphore.NewWeighted(maxListedItemsPerBucket), reserve: semaphore.NewWeighted(maxListedItemsPerBucket)}
		l.byBucket[bucket] = listings
	}
	if listings.requestCount += delta; listings.requestCount == 0 {
		delete(l.byBucket, bucket)
	}
	return listings
}

// serveListing runs the request's operation once there is memory for its page.
func (r *request) serveListing() error {
	itemCount := int64(maxPageSize)
	if maxKeys, err := parseCount("max-keys", r.Query.Get("max-keys"), maxPageSize); err == nil && r.bucket != "" && !r.Query.Has("uploads") {
		itemCount = int64(min(maxKeys, maxPageSize))
	}
	ctx, cancel := context.WithTimeout(r.ctx, maxMemoryWait)
	defer cancel()
	listings := r.server.listings.addRequests(r.bucket, 1)
	defer r.server.listings.addRequests(r.bucket, -1)
	briefContext, cancelBrief := context.WithTimeout(ctx, reserveDelay)
	defer cancelBrief()
	if listings.items.Acquire(briefContext, itemCount) != nil {
		if err := r.serveFromReserve(ctx, listings.reserve, itemCount); !errors.Is(err, dispatch.ErrPartitionStalled) {
			return err
		} else if listings.items.Acquire(ctx, itemCount) != nil {
			return errOverloaded
		}
	}
	defer listings.items.Release(itemCount)
	if limit := r.server.listings; limit.unchecked.TryAcquire(itemCount) {
		defer limit.unchecked.Release(itemCount)
	} else if err := r.checkListingQuorum(r.ctx); err != nil {
		return err
	}
	return r.buildListing(ctx, itemCount)
}

// serveFromReserve serves a listing that waits for no stalled partition. ctx bounds its wait for memory.
func (r *request) serveFromReserve(ctx context.Context, reserve *semaphore.Weighted, itemCount int64) error {
	if err := r.checkListingQuorum(dispatch.AvoidStalledPartitions(ctx)); errors.Is(err, dispatch.ErrPartitionStalled) {
		return err
	} else if err != nil || reserve.Acquire(ctx, itemCount) != nil {
		return errOverloaded
	}
	defer reserve.Release(itemCount)
	defer func(original context.Context) { r.ctx = original }(r.ctx)
	r.ctx = dispatch.AvoidStalledPartitions(r.ctx)
	return r.buildListing(ctx, itemCount)
}

// buildListing runs the operation with itemCount of the node's items. ctx bounds the wait for them.
func (r *request) buildListing(ctx context.Context, itemCount int64) error {
	total := r.server.listings.total
	if !total.TryAcquire(itemCount) && total.Acquire(ctx, itemCount) != nil { // The check of the quorum may have outlasted ctx.
		return errOverloaded
	}
	defer total.Release(itemCount)
	return r.operation.serve(r)
}

// checkListingQuorum fails if the first item of the request's listing cannot be read for lack of a quorum.
func (r *request) checkListingQuorum(ctx context.Context) error {
	if r.bucket == "" {
		return nil
	}
	// The operation itself reports a malformed query.
	options := dispatch.ListOptions{Prefix: r.Query.Get("prefix"), Limit: 1}
	marker, _ := decodeContinuationToken(r.Query.Get("continuation-token"))
	options.StartAfter = cmp.Or(marker, r.Query.Get("start-after"), r.Query.Get("marker"), r.Query.Get("key-marker"))
	if validateListText("prefix", options.Prefix) != nil || validateListText("marker", options.StartAfter) != nil {
		return nil
	}
	if _, err := r.server.options.Dispatcher.List(ctx, r.bucket, options); wire.GetCode(err) == wire.CodeUnavailable {
		return err
	}
	return nil
}
