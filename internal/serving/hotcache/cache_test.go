package hotcache

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var testConfig = &routing.Config{PartitionID: 7, Name: "clips", Version: 1}

// fakeSources holds every key at one version, and as a tombstone while that is a multiple of 3. It reads the version
// when a call starts and answers later, which is the order that exposes a stale answer.
type fakeSources struct {
	version, fetchCount, queryCount atomic.Uint64
	bodySize                        int
}

func (s *fakeSources) readVersion(ctx context.Context) (object.Version, error) {
	version := object.Version{Timestamp: s.version.Load()}
	if err := clock.Sleep(ctx, time.Millisecond+rand.N(4*time.Millisecond)); err != nil {
		return version, wire.NewError(wire.CodeUnavailable, "%v", err)
	}
	return version, nil
}

func (s *fakeSources) GetFromSources(ctx context.Context, _ *routing.Config, key string, options dispatch.GetOptions) (*dispatch.Object, error) {
	s.fetchCount.Add(1)
	version, err := s.readVersion(ctx)
	if err != nil {
		return nil, err
	}
	if version.Timestamp%3 == 0 {
		return nil, wire.NewError(wire.CodeNotFound, "%d", version.Timestamp)
	}
	return &dispatch.Object{Entry: object.Entry{Key: key, Version: version}, Body: options.Range.Slice(s.createBody())}, nil
}

func (s *fakeSources) GetChunkFromSources(ctx context.Context, _ *routing.Config, _ string, _ object.ChunkID, selected object.Range) (dispatch.ChunkData, error) {
	s.fetchCount.Add(1)
	_, err := s.readVersion(ctx)
	return dispatch.ChunkData{Bytes: selected.Slice(s.createBody())}, err
}

func (s *fakeSources) createBody() []byte {
	return append([]byte("0123456789"), make([]byte, s.bodySize)...)
}

func (s *fakeSources) WaitForRound(context.Context, *routing.Config) {}

func (s *fakeSources) GetBatch(ctx context.Context, _ *routing.Config, queries []wire.BatchQuery, _ bool) (*dispatch.BatchResult, error) {
	s.queryCount.Add(uint64(len(queries)))
	version, err := s.readVersion(ctx)
	if err != nil {
		return nil, err
	}
	result := &dispatch.BatchResult{Answers: make([]wire.BatchAnswer, len(queries)), Bodies: make([][]byte, len(queries))}
	for index, query := range queries {
		switch {
		case version.Timestamp%3 == 0:
			result.Answers[index].Outcome = wire.BatchNotFound
		case version == query.CachedVersion:
			result.Answers[index].Outcome = wire.BatchUnchanged
		default:
			s.fetchCount.Add(1)
			result.Answers[index] = wire.BatchAnswer{Outcome: wire.BatchChanged, Entry: &object.Entry{Key: query.Key, Version: version}}
			result.Bodies[index] = s.createBody()
		}
	}
	return result, nil
}

func runWithCache(t *testing.T, test func(*testing.T, *Cache, *fakeSources)) {
	bubble.Run(t, func(t *testing.T) {
		sources := new(fakeSources)
		sources.version.Store(1)
		test(t, NewCache(sources, func(*routing.Config) bool { return false }, 1<<20), sources)
	})
}

func TestOverwriteAndDeleteAreVisibleToEveryLaterRead(t *testing.T) {
	runWithCache(t, func(t *testing.T, cache *Cache, sources *fakeSources) {
		var readers sync.WaitGroup
		for range 20_000 {
			if rand.N(300) == 0 {
				sources.version.Add(1)
			}
			acknowledged := sources.version.Load()
			readers.Go(func() {
				var returned uint64
				if found, err := cache.Get(t.Context(), testConfig, "key", dispatch.GetOptions{}); err == nil {
					returned = found.Entry.Version.Timestamp
				} else if assert.Equal(t, wire.CodeNotFound, wire.GetCode(err)) {
					returned = sources.version.Load() / 3 * 3 // The newest tombstone.
				}
				assert.GreaterOrEqual(t, returned, acknowledged)
			})
			time.Sleep(100 * time.Microsecond)
		}
		readers.Wait()
		require.Less(t, sources.fetchCount.Load(), uint64(1000))
		require.Less(t, sources.queryCount.Load(), uint64(4000), "concurrent reads of one key must share queries")
	})
}

func TestRangesAreServedFromOneCachedCopy(t *testing.T) {
	runWithCache(t, func(t *testing.T, cache *Cache, sources *fakeSources) {
		for offset := range int64(10) {
			selected, expected := object.Range{Offset: offset, Length: 1}, fmt.Sprint(offset)
			found, err := cache.Get(t.Context(), testConfig, "key", dispatch.GetOptions{Range: selected})
			require.NoError(t, err)
			require.Equal(t, expected, string(found.Body))
			data, err := cache.GetChunk(t.Context(), testConfig, "key", object.ChunkID{}, selected)
			require.NoError(t, err)
			require.Equal(t, expected, string(data.Bytes))
		}
		require.LessOrEqual(t, sources.fetchCount.Load(), uint64(4))
	})
}

func TestCancelledOwnerDoesNotFailItsWaiters(t *testing.T) {
	runWithCache(t, func(t *testing.T, cache *Cache, _ *fakeSources) {
		var readers sync.WaitGroup
		for index := range 200 {
			readers.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{500 * time.Microsecond, time.Minute}[index%2])
				defer cancel()
				_, err := cache.Get(ctx, testConfig, "key", dispatch.GetOptions{})
				assert.Equal(t, index%2 == 0, err != nil, "error: %v", err)
			})
			time.Sleep(50 * time.Microsecond)
		}
		readers.Wait()
	})
}

func TestMemoryIsBounded(t *testing.T) {
	runWithCache(t, func(t *testing.T, cache *Cache, sources *fakeSources) {
		sources.bodySize = 10_000
		for index := range 2000 {
			_, err := cache.Get(t.Context(), testConfig, fmt.Sprint(index/2), dispatch.GetOptions{})
			require.NoError(t, err)
		}
		cache.items.CleanUp()
		require.InDelta(t, 100, cache.items.EstimatedSize(), 5)
	})
}
