package dispatch

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// hintCacheNodes makes every reply name a random few of members, as the balancer does.
func (c *fakeCluster) hintCacheNodes(members ...string) {
	c.script = func(sent sentRequest) scriptedAnswer {
		c.hints = new(wire.Hints)
		for _, index := range rand.Perm(len(members))[:min(len(members), 3)] {
			c.hints.CacheAddresses = append(c.hints.CacheAddresses, members[index])
		}
		if slices.Contains(members, sent.address) {
			c.hints.CacheAddresses = append(c.hints.CacheAddresses, sent.address)
		}
		return scriptedAnswer{}
	}
}

func TestCacheNodesTakeReadsAndWritesUntilTheyAreWithdrawn(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hintCacheNodes("e", "f")
		dispatcher := cluster.createDispatcher(Options{})
		for range 500 {
			measureGet(t, dispatcher)
		}
		counts := countByAddress(cluster.takeRequests(wire.MethodGet))
		require.Equal(t, 500, counts["e"]+counts["f"])
		require.Greater(t, min(counts["e"], counts["f"]), 100)
		require.NoError(t, writeTestEntry(dispatcher, WriteOptions{}))
		require.Contains(t, []string{"e", "f"}, cluster.takeRequests(wire.MethodPut)[0].address)

		cluster.hintCacheNodes()
		measureGet(t, dispatcher)
		measureGet(t, dispatcher)
		require.False(t, cluster.takeRequests(wire.MethodGet)[1].target.MayForward)
	})
}

func TestClientsSpreadEvenlyAsCacheNodesChange(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		var nodes []string
		for index := range 20 {
			nodes = append(nodes, fmt.Sprint("cache-", index))
		}
		clients := make([]*Dispatcher, 1000)
		for index := range clients {
			clients[index] = cluster.createDispatcher(Options{})
		}
		for _, members := range [][]string{nodes[:3], nodes[:10], nodes[5:15]} {
			cluster.hintCacheNodes(members...)
			for range 20 {
				cluster.takeRequests(wire.MethodGet)
				for _, client := range clients {
					measureGet(t, client)
				}
			}
			counts := countByAddress(cluster.takeRequests(wire.MethodGet))
			require.Len(t, counts, len(members))
			for _, member := range members {
				require.InEpsilon(t, len(clients)/len(members), counts[member], 0.5)
			}
		}
	})
}

// forwarderCache is the ReadCache of a node that is no cache node.
type forwarderCache struct{ ReadCache }

func (forwarderCache) ListUpstreams(routing.PartitionID) ([]string, bool) { return nil, false }

func TestNodeForwardsToACacheNodeUnlessAnotherNodeSentTheRequest(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		cluster.hintCacheNodes("e")
		dispatcher := cluster.createDispatcher(Options{LocalAddress: "h"})
		dispatcher.SetReadCache(forwarderCache{})
		for _, ctx := range []context.Context{t.Context(), t.Context(), WithDirectRoute(t.Context())} {
			_, err := dispatcher.GetFromSources(ctx, cluster.config, "key", GetOptions{})
			require.NoError(t, err)
		}
		requests := cluster.takeRequests(wire.MethodGet)
		require.Equal(t, "e", requests[1].address)
		require.False(t, requests[2].target.MayForward)
	})
}

func TestPacedRequestsLeaveTogetherForOneSource(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		dispatcher := cluster.createDispatcher(Options{LocalAddress: "h"})
		dispatcher.advancePartition(cluster.config).setRoundInterval(10*time.Millisecond, time.Now())
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() {
				_, err := dispatcher.Forward(t.Context(), cluster.config, &wire.TokenRequest{Key: "key"}, nil)
				assert.NoError(t, err)
			})
			time.Sleep(990 * time.Microsecond)
		}
		requests.Wait()
		sent := cluster.takeRequests(wire.MethodToken)
		require.Len(t, countByAddress(sent), 1)
		require.Len(t, slices.CompactFunc(sent, func(left, right sentRequest) bool { return left.sentAt.Equal(right.sentAt) }), 11)
	})
}

func TestMalformedBatchIsRejected(t *testing.T) {
	entry := DescribeInlineBody(testBody)
	entry.Key = "key"
	queries, changed := []wire.BatchQuery{{Key: "key"}}, []wire.BatchAnswer{{Outcome: wire.BatchChanged, Entry: &entry}}
	bodies, err := splitBatchBody(queries, changed, testBody)
	require.NoError(t, err)
	require.Equal(t, [][]byte{testBody}, bodies)
	for expected, test := range map[string]struct {
		answers []wire.BatchAnswer
		body    []byte
	}{
		"0 answers":        {},
		"checksum":         {changed, []byte("BODY")},
		"1 remain":         {changed, testBody[:1]},
		"lacks the entry":  {[]wire.BatchAnswer{{Outcome: wire.BatchChanged, Entry: &object.Entry{Key: "other"}}}, nil},
		"named no version": {[]wire.BatchAnswer{{Outcome: wire.BatchUnchanged}}, nil},
	} {
		_, err := splitBatchBody(queries, test.answers, test.body)
		require.ErrorContains(t, err, expected)
	}
}

func TestQuietClientNeedsNoLookup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster) {
		measureGet(t, cluster.createDispatcher(Options{ConnectionLimit: 3}))
		require.NoError(t, writeTestEntry(cluster.createDispatcher(Options{ConnectionLimit: 3}), WriteOptions{}))
		require.Len(t, cluster.requests, 3)
		require.Empty(t, cluster.takeRequests(wire.MethodLookup))

		cluster.script = func(sent sentRequest) (answer scriptedAnswer) {
			if sent.Method == wire.MethodGet && sent.target.PartitionID == 0 { // As a node that is behind the directory does.
				answer = refuseWith(wire.CodeUnknownBucket)
			}
			return answer
		}
		measureGet(t, cluster.createDispatcher(Options{ConnectionLimit: 3}))
		require.Len(t, cluster.takeRequests(wire.MethodLookup), 1)
	})
}
