// Package hotcache lets a bucket's read capacity grow beyond its three sources. Cache serves reads on a node that is
// not a source, and Balancer decides which nodes the clients should use for that.
package hotcache

import (
	"bytes"
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/maypok86/otter/v2"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// DefaultCapacity is the default size of a Cache in bytes.
	DefaultCapacity = 64 << 20
	// itemOverhead approximates the memory of a cached item beyond its key and body.
	itemOverhead = 256
	// batchAttemptCount batches may defer a key before it is read by itself.
	batchAttemptCount = 2
	// recentKeyCount is roughly within how many misses a key must recur to be cached.
	recentKeyCount = 4096
)

// Sources reads from the sources of a bucket. *dispatch.Dispatcher implements it.
type Sources interface {
	GetFromSources(ctx context.Context, config *routing.Config, key string, options dispatch.GetOptions) (*dispatch.Object, error)
	GetBatch(ctx context.Context, config *routing.Config, queries []wire.BatchQuery, isHot bool) (*dispatch.BatchResult, error)
	WaitForRound(ctx context.Context, config *routing.Config)
	GetChunkFromSources(ctx context.Context, config *routing.Config, key string, chunk object.ChunkID, selected object.Range) (dispatch.ChunkData, error)
}

// itemKey names an entry, or a chunk if key is empty.
type itemKey struct {
	partitionID routing.PartitionID
	key         string
	chunk       object.ChunkID
}

// Cache keeps whole bodies in bounded memory. Reads through it are linearizable: each goes to the sources in a batch
// that is sent after it arrived, and the sources only omit a body that the cache holds. Chunks are immutable and need
// no confirmation.
type Cache struct {
	// Meter counts the reads that do not go to a source by themselves. It is set before first use, and may be nil.
	Meter *keysample.Meter

	sources Sources
	isHot   func(*routing.Config) bool
	items   *otter.Cache[itemKey, *dispatch.Object] // Entries with their whole inline body, and chunks, which have only a Body.
	batches batcher
	fetches fetchGroup

	seed       maphash.Seed
	recentKeys [recentKeyCount]atomic.Uint32
}

// NewCache returns a cache of up to capacity bytes. isHot reports whether a bucket has cache nodes.
func NewCache(sources Sources, isHot func(*routing.Config) bool, capacity int64) *Cache {
	c := &Cache{sources: sources, isHot: isHot, seed: maphash.MakeSeed(),
		items: otter.Must(&otter.Options[itemKey, *dispatch.Object]{
			MaximumWeight: uint64(capacity),
			Weigher: func(_ itemKey, cached *dispatch.Object) uint32 {
				return uint32(itemOverhead + cached.Entry.Msgsize() + len(cached.Body))
			},
			Executor: func(maintain func()) { maintain() }, // The default starts goroutines.
		})}
	c.batches = batcher{waitForRound: sources.WaitForRound, readKeys: c.readKeys, queues: make(map[routing.PartitionID]*batchQueue)}
	return c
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
	isBatched := c.isHot(config) || c.isRepeated(itemKey{partitionID: config.PartitionID, key: key})
	for attempt := 0; isBatched && attempt < batchAttemptCount; attempt++ {
		finished, err := c.batches.waitForBatch(ctx, config, wire.BatchQuery{Key: key, MustResolve: attempt > 0})
		if err != nil {
			return nil, err
		}
		if result := finished.getResult(key); result.Object != nil {
			c.Meter.RecordRead(config, key, len(result.Object.Body))
			return selectPart(result.Object, options), nil
		} else if result.IsNotFound {
			c.Meter.RecordRead(config, key, 0)
			return nil, wire.NewError(wire.CodeNotFound, "bucket %s has no key %q", config.Name, key)
		}
	}
	return c.sources.GetFromSources(ctx, config, key, options)
}

func (c *Cache) isRepeated(id itemKey) bool {
	_, isCached := c.items.GetEntryQuietly(id)
	return isCached || c.recordMiss(id)
}

// GetMany reads the keys of queries in one batch. It ignores their CachedVersion.
func (c *Cache) GetMany(ctx context.Context, config *routing.Config, queries []wire.BatchQuery) ([]Result, error) {
	finished, err := c.batches.waitForBatch(ctx, config, queries...)
	if err != nil {
		return nil, err
	}
	results := make([]Result, len(queries))
	for index, query := range queries {
		results[index] = finished.getResult(query.Key)
	}
	return results, nil
}

// readKeys sends one batch, and updates the cache from its answers.
func (c *Cache) readKeys(ctx context.Context, config *routing.Config, queries []wire.BatchQuery) ([]Result, error) {
	objects, results := make([]dispatch.Object, len(queries)), make([]Result, len(queries))
	for index, query := range queries {
		if cached, isCached := c.items.GetIfPresent(itemKey{partitionID: config.PartitionID, key: query.Key}); isCached {
			objects[index] = *cached
		}
		queries[index].CachedVersion = objects[index].Entry.Version
	}
	answered, err := c.sources.GetBatch(ctx, config, queries, c.isHot(config))
	if err != nil {
		return nil, err
	}
	for index, answer := range answered.Answers {
		switch id := (itemKey{partitionID: config.PartitionID, key: queries[index].Key}); answer.Outcome {
		case wire.BatchChanged:
			objects[index] = dispatch.Object{Bucket: config.Name, Entry: *answer.Entry, Body: bytes.Clone(answered.Bodies[index])}
			id.key = answer.Entry.Key // The caller's key may be a part of a larger buffer.
			c.items.Set(id, new(objects[index]))
			fallthrough
		case wire.BatchUnchanged:
			objects[index].ConfigVersion, results[index].Object = answered.ConfigVersion, &objects[index]
		case wire.BatchNotFound:
			c.items.Invalidate(id)
			results[index].IsNotFound = true
		case wire.BatchDeferred:
		}
	}
	return results, nil
}

func selectPart(whole *dispatch.Object, options dispatch.GetOptions) *dispatch.Object {
	part := *whole
	part.Body = options.Range.Slice(part.Body)
	if options.IsHeadOnly {
		part.Body = nil
	}
	return &part
}

// GetChunk reads the selected range of a chunk of key.
func (c *Cache) GetChunk(ctx context.Context, config *routing.Config, key string, chunk object.ChunkID, selected object.Range) (dispatch.ChunkData, error) {
	id := itemKey{partitionID: config.PartitionID, chunk: chunk}
	if cached, isFound := c.items.GetIfPresent(id); isFound {
		body := selected.Slice(cached.Body)
		c.Meter.RecordRead(config, key, len(body))
		return dispatch.ChunkData{Bytes: body}, nil
	}
	if !c.recordMiss(id) {
		return c.sources.GetChunkFromSources(ctx, config, key, chunk, selected)
	}
	fetched, err := c.fetches.runFetch(ctx, id, func() (*dispatch.Object, error) {
		data, err := c.sources.GetChunkFromSources(ctx, config, key, chunk, object.Range{})
		if err != nil {
			return nil, err
		}
		fetched := &dispatch.Object{Body: bytes.Clone(data.Bytes)}
		data.Buffer.Release()
		c.items.Set(id, fetched)
		return fetched, nil
	})
	if err != nil {
		return dispatch.ChunkData{}, err
	}
	return dispatch.ChunkData{Bytes: selected.Slice(fetched.Body)}, nil
}
