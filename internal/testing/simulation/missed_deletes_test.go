package simulation

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// a knows that b has stored the tombstones. c has no space for them, and lists their keys as live.
func TestListingPassesManyMissedDeletesPerScan(t *testing.T) {
	for name, test := range map[string]struct{ keyFormat, delimiter, expectedKey string }{
		"keys":              {"!%04d", "", "!0700"},
		"one common prefix": {"!/%04d", "/", "!/"},
		"common prefixes":   {"!%04d/key", "/", "!0700/"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				defer s.blockSyncs("c", "a", "b").releaseMessages()
				defer s.blockSyncs("a", "b", "c").releaseMessages()
				var objects, tombstones []replica.Item
				const liveIndex = 700 // Only b and c hold this key.
				for index := range 1500 {
					key := fmt.Sprintf(test.keyFormat, index)
					objects = append(objects, replica.Item{Entry: &object.Entry{Key: key, Version: object.Version{Timestamp: 1}}})
					if index != liveIndex {
						tombstones = append(tombstones, replica.Item{Entry: &object.Entry{Key: key, Version: object.Version{Timestamp: 2}, IsTombstone: true}})
					}
				}
				for _, name := range []string{"a", "b"} {
					require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, tombstones...))
				}
				require.NoError(s.t, s.syncCopy("b", "a"))
				require.NoError(s.t, s.getReplica("b").Apply(s.getConfig().Version, objects[liveIndex]))
				require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, objects...))
				defer s.isolateMachines("b").releaseMessages()
				defer s.network.rejectMessages(matchRequests(wire.MethodReplicate, wire.MethodReplicateTombstones), matchReceiver("c")).releaseMessages()
				const maxScanCount = 50
				var scanCount atomic.Int64
				defer s.network.rejectMessages(matchRequests(wire.MethodScan), matchBucket(s.partitionID), matchReceiver("c"),
					func(*message) bool { return scanCount.Add(1) > maxScanCount }).releaseMessages()
				ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
				defer cancel()
				page, err := s.getMachine("a").getNode().Reconfigurer.Coordinator.List(ctx, s.getConfig(), &wire.ListRequest{Limit: 10, Delimiter: test.delimiter})
				require.LessOrEqual(s.t, scanCount.Load(), int64(maxScanCount))
				require.NoError(s.t, err)
				require.Len(s.t, page.Items, 1)
				require.Equal(s.t, test.expectedKey, page.Items[0].Key)
			})
		})
	}
}

// a has learned before the split that b holds the tombstones. The listing is in the joint step.
func TestListingPassesManyMissedDeletesPerScanDuringSplit(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		defer s.blockSyncs("c", "a", "b").releaseMessages()
		var objects, tombstones []replica.Item
		for index := range 1500 {
			key := fmt.Sprintf("%s/%04d", testKey, index)
			objects = append(objects, replica.Item{Entry: &object.Entry{Key: key, Version: object.Version{Timestamp: 1}}})
			tombstones = append(tombstones, replica.Item{Entry: &object.Entry{Key: key, Version: object.Version{Timestamp: 2}, IsTombstone: true}})
		}
		config := s.getConfig()
		require.NoError(s.t, s.getReplica("a").Apply(config.Version, tombstones...))
		require.NoError(s.t, s.getReplica("b").Apply(config.Version, tombstones...))
		require.NoError(s.t, s.syncCopy("b", "a"))
		require.NoError(s.t, s.getReplica("c").Apply(config.Version, objects...))
		_, commit := s.stopSplitBefore(routing.SplitCommitted)
		defer commit.releaseMessages()
		defer s.isolateMachines("b").releaseMessages()
		var scanCount atomic.Int64
		defer s.network.rejectMessages(matchRequests(wire.MethodScan), matchReceiver("c"), func(*message) bool { return scanCount.Add(1) > 50 }).releaseMessages()
		s.requireListing(config, dispatch.ListOptions{Delimiter: "/"}, testKey)
	})
}

// c has missed the deletes of both keys, and a the later write of the second. The first page of c ends at the first key.
func TestListingFindsKeyThatWasWrittenAgainAfterMissedDelete(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.blockSyncs("c", "a", "b").releaseMessages()
		defer s.blockSyncs("a", "b", "c").releaseMessages()
		applyEntry := func(key string, timestamp uint64, isTombstone bool, names ...string) {
			for _, name := range names {
				entry := &object.Entry{Key: key, Version: object.Version{Timestamp: timestamp}, IsTombstone: isTombstone}
				require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: entry}))
			}
		}
		applyEntry("!/first", 1, false, "c")
		applyEntry("!/first", 2, true, "a", "b")
		applyEntry("!/second", 2, true, "a", "b")
		require.NoError(s.t, s.syncCopy("b", "a"))
		applyEntry("!/second", 3, false, "b", "c")
		defer s.isolateMachines("b").releaseMessages()
		page, err := s.getMachine("a").getNode().Reconfigurer.Coordinator.List(s.t.Context(), s.getConfig(), &wire.ListRequest{Limit: 10, Delimiter: "/"})
		require.NoError(s.t, err)
		require.Equal(s.t, []wire.ListItem{{Key: "!/", IsPrefix: true}}, page.Items)
	})
}
