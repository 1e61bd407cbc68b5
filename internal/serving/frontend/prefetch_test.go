package frontend_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (f *fixture) prefetchNames(t *testing.T, pool *rpc.Pool) (names []string) {
	for shard := range uint8(wire.NameShardCount) {
		request := rpc.Request{Method: wire.MethodPrefetch, Header: wire.Encode(&wire.PrefetchRequest{Shard: shard}), Timeout: 10 * time.Second}
		response, err := wire.Call(t.Context(), pool, f.source, request)
		require.NoError(t, err)
		var reply wire.PrefetchReply
		_, err = wire.DecodeResponse(response, &reply)
		require.NoError(t, err)
		for _, config := range reply.Configs {
			names = append(names, config.Name)
		}
	}
	return names
}

func TestPrefetch(t *testing.T) {
	const bucketCount = 400
	f := startFixture(t)
	admin, names := adminapi.NewClient(f.pool, []string{f.source}), []string{"clips"}
	for index := range bucketCount {
		request := adminapi.CreateBucketRequest{Name: fmt.Sprintf("bucket-%d", index)}
		_, err := admin.CreateBucket(t.Context(), request)
		require.NoError(t, err)
		names = append(names, request.Name)
	}

	t.Run("a key sees only the buckets that it has rights to", func(t *testing.T) {
		require.ElementsMatch(t, names, f.prefetchNames(t, f.pool))
		require.Equal(t, []string{"bucket-7"}, f.prefetchNames(t, f.openPoolWithRights(t, map[string]adminapi.Right{"bucket-7": adminapi.RightRead})))
	})

	t.Run("an unknown shard is refused", func(t *testing.T) {
		request := &wire.PrefetchRequest{Shard: wire.NameShardCount}
		require.Equal(t, wire.CodeInvalid, sendRequest(t, f.pool, f.source, wire.MethodPrefetch, request, nil).Code)
	})

	t.Run("a client of many buckets looks up a part of them", func(t *testing.T) {
		var lookupCount atomic.Int64
		dispatcher := dispatch.New(dispatch.Options{Transport: f.pool, Seeds: []string{f.source}, OnAttempt: func(attempt dispatch.Attempt) {
			if attempt.Method == wire.MethodLookup {
				lookupCount.Add(1)
			}
		}})
		for _, name := range names {
			config, err := dispatcher.GetConfig(t.Context(), name)
			require.NoError(t, err)
			require.Equal(t, name, config.Name)
		}
		require.Less(t, lookupCount.Load(), int64(bucketCount/2))
	})
}
