package s3

import (
	"context"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/s3/limiter"
)

// A listed item takes up to 4 KB on its way to the response. One bucket gets a part of the items, so that listings
// that wait for an unavailable bucket do not block the others.
const (
	maxListedItems          = 32 * maxPageSize
	maxListedItemsPerBucket = 8 * maxPageSize
)

// listingLimit bounds the memory of the listings that a node builds at once.
type listingLimit struct {
	total    *semaphore.Weighted
	byBucket [256]*semaphore.Weighted // By hash.
}

func newListingLimit() *listingLimit {
	l := &listingLimit{total: semaphore.NewWeighted(maxListedItems)}
	for index := range l.byBucket {
		l.byBucket[index] = semaphore.NewWeighted(maxListedItemsPerBucket)
	}
	return l
}

// serveListing runs the request's operation once there is memory for its page.
func (r *request) serveListing() error {
	itemCount := int64(maxPageSize)
	if maxKeys, err := parseCount("max-keys", r.Query.Get("max-keys"), maxPageSize); err == nil && r.bucket != "" && !r.Query.Has("uploads") {
		itemCount = int64(min(maxKeys, maxPageSize))
	}
	ctx, cancel := context.WithTimeout(r.ctx, limiter.MaxWait)
	defer cancel()
	limit := r.server.listings
	for _, items := range [...]*semaphore.Weighted{limit.byBucket[uint8(xxh3.HashString(r.bucket))], limit.total} {
		if items.Acquire(ctx, itemCount) != nil {
			r.setRetryAfter(limiter.MaxWait)
			return errOverloaded
		}
		defer items.Release(itemCount)
	}
	return r.operation.serve(r)
}
