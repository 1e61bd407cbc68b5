// Package hotcache lets a bucket's read capacity grow beyond its three sources. Cache serves reads on a node that is
// not a source, and Balancer decides which nodes the clients should use for that.
package hotcache

import (
	"bytes"
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	// DefaultCapacity is the default size of a Cache in bytes.
	DefaultCapacity = 64 << 20
	// itemOverhead approximates the memory of a cached item beyond its key and body.
	itemOverhead = 256
	// recentKeyCount is roughly within how many misses a key must recur to be cached.
	recentKeyCount = 4096
)

// Sources reads from the sources of a bucket. *dispatch.Dispatcher implements it.
type Sources interface {
	GetFromSources(ctx context.Context, config *routing.Config, key string, options dispatch.GetOptions) (*dispatch.Object, error)
	GetChunkFromSources(ctx context.Context, config *routing.Config, chunk object.ChunkID, selected object.Range) ([]byte, error)
}

// ConfirmFunc runs an R4 round that starts after the call, and reports whether a read may return version.
type ConfirmFunc func(ctx context.Context, config *routing.Config, key string, version object.Version) (bool, error)

// itemKey names an entry, or a chunk if key is empty.
type itemKey struct {
	bucketID routing.BucketID
	key      string
	chunk    object.ChunkID
}

// item is an entry with its whole inline body, or a chunk, which has only a Body.
type item struct {
	*dispatch.Object
	fetchNumber uint64
}

// Cache keeps whole bodies in bounded memory, and implements dispatch.ReadCache. Reads through it are linearizable:
// each returns either a version confirmed after it arrived, or the result of a fetch that began after it arrived.
// Chunks are immutable and need no confirmation.
type Cache struct {
	sources        Sources
	confirmVersion ConfirmFunc
	items          *otter.Cache[itemKey, item]
	fetches        fetchGroup

	seed       maphash.Seed
	recentKeys [recentKeyCount]atomic.Uint32
}

// NewCache returns a cache of up to capacity bytes.
func NewCache(sources Sources, confirmVersion ConfirmFunc, capacity int64) *Cache {
	return &Cache{sources: sources, confirmVersion: confirmVersion, seed: maphash.MakeSeed(),
		items: otter.Must(&otter.Options[itemKey, item]{
			MaximumWeight: uint64(capacity),
			Weigher: func(_ itemKey, cached item) uint32 {
				return uint32(itemOverhead + cached.Entry.Msgsize() + len(cached.Body))
			},
			Executor: func(maintain func()) { maintain() }, // The default starts goroutines.
		})}
}

// recordMiss reports whether key also missed recently. Other keys bypass the cache, so that the long tail costs no
// copy and a range read of a cold object transfers only its range.
func (c *Cache) recordMiss(key itemKey) (isRepeated bool) {
	hash := maphash.Comparable(c.seed, key)
	fingerprint := uint32(hash>>32) | 1
	return c.recentKeys[hash%recentKeyCount].Swap(fingerprint) == fingerprint
}

// Get reads key. It returns CodeNotFound unless the key is live.
func (c *Cache) Get(ctx context.Context, config *routing.Config, key string, options dispatch.GetOptions) (*dispatch.Object, error) {
	id := itemKey{bucketID: config.BucketID, key: key}
	arrival := c.fetches.getStartedCount()
	if cached, isFound := c.items.GetIfPresent(id); isFound {
		isConfirmed, err := c.confirmVersion(ctx, config, key, cached.Entry.Version)
		if isConfirmed && err == nil {
			return selectPart(cached.Object, options, config.Version), nil
		}
		if wire.GetCode(err) == wire.CodeOverloaded {
			return nil, err // A fetch would cost the sources more than the confirmation that they refused.
		}
		if cached, isFound = c.items.GetIfPresent(id); isFound && cached.fetchNumber > arrival {
			return selectPart(cached.Object, options, config.Version), nil
		}
	} else if !c.recordMiss(id) {
		return c.sources.GetFromSources(ctx, config, key, options)
	}
	fetched, err := c.fetches.runFetch(ctx, id, arrival, func(fetchNumber uint64) (*dispatch.Object, error) {
		fetched, err := c.sources.GetFromSources(ctx, config, key, dispatch.GetOptions{})
		if err == nil {
			fetched.Body = bytes.Clone(fetched.Body) // The body may be a part of a larger receive buffer.
			c.items.Set(id, item{fetched, fetchNumber})
		} else if code := wire.GetCode(err); code == wire.CodeNotFound || code == wire.CodeNoSuchBucket {
			c.items.Invalidate(id)
		}
		return fetched, err
	})
	if err != nil {
		return nil, err
	}
	return selectPart(fetched, options, config.Version), nil
}

func selectPart(whole *dispatch.Object, options dispatch.GetOptions, configVersion uint64) *dispatch.Object {
	part := *whole
	part.ConfigVersion, part.Body = max(part.ConfigVersion, configVersion), options.Range.Slice(part.Body)
	if options.IsHeadOnly {
		part.Body = nil
	}
	return &part
}

// GetChunk reads the selected range of chunk.
func (c *Cache) GetChunk(ctx context.Context, config *routing.Config, chunk object.ChunkID, selected object.Range) ([]byte, error) {
	id := itemKey{bucketID: config.BucketID, chunk: chunk}
	if cached, isFound := c.items.GetIfPresent(id); isFound {
		return selected.Slice(cached.Body), nil
	}
	if !c.recordMiss(id) {
		return c.sources.GetChunkFromSources(ctx, config, chunk, selected)
	}
	fetched, err := c.fetches.runFetch(ctx, id, 0, func(fetchNumber uint64) (*dispatch.Object, error) {
		data, err := c.sources.GetChunkFromSources(ctx, config, chunk, object.Range{})
		if err != nil {
			return nil, err
		}
		fetched := &dispatch.Object{Body: bytes.Clone(data)}
		c.items.Set(id, item{fetched, fetchNumber})
		return fetched, nil
	})
	if err != nil {
		return nil, err
	}
	return selected.Slice(fetched.Body), nil
}
