package simulation

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Only a has the tombstone, and c has never seen the key.
func TestListingDoesNotExposeTombstoneWithoutQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		options dispatch.ListOptions
		// hasSyncedTombstones makes the end of the feed shorter than the tombstones in the listed range.
		hasSyncedTombstones bool
	}{
		"key":               {},
		"common prefix":     {options: dispatch.ListOptions{Delimiter: testKey[1:2]}},
		"synced tombstones": {hasSyncedTombstones: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				countItemsVia := func(coordinator, isolated string) int {
					defer s.isolateMachines(isolated).releaseMessages()
					items, err := s.newClientVia(3*time.Second, coordinator).listObjects(mainBucket, test.options)
					require.NoError(s.t, err)
					return len(items)
				}
				if test.hasSyncedTombstones {
					s.addFillerRows("a", "b", "c")
					require.NoError(s.t, s.syncCopy("c", "a"))
				}
				s.putOn("a", "b")
				isolation := s.isolateMachines("c")
				s.writeTimestampedOn(write{bucket: mainBucket, key: testKey}, "a")
				isolation.releaseMessages()
				require.Zero(s.t, countItemsVia("a", "b"))
				require.Zero(s.t, countItemsVia("b", "a"), "the key returned without a write")
			})
		})
	}
}

// c, whose feeds have stopped, lacks more tombstones than one message can hold. They precede testKey.
func TestListingPassesManyUnsyncedTombstones(t *testing.T) {
	for name, isolated := range map[string]string{"two current sources": "h", "one current source": "b"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				defer s.blockSyncs("c", "a", "b").releaseMessages()
				items := make([]replica.Item, 16_500)
				for index := range items {
					items[index].Entry = &object.Entry{Key: fmt.Sprintf("!%05d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
				}
				for _, name := range []string{"a", "b"} {
					require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, items...))
				}
				defer s.isolateMachines(isolated).releaseMessages()
				if isolated != "b" { // A write-back would fail.
					defer s.network.rejectMessages(matchRequests(wire.MethodReplicate, wire.MethodReplicateTombstones), matchReceiver("c")).releaseMessages()
				}
				listed, err := s.newClientVia(time.Minute, "c").listObjects(mainBucket, dispatch.ListOptions{})
				require.NoError(s.t, err)
				require.Len(s.t, listed, 1)
				stored, err := s.getReplica("c").GetEntry(s.getConfig().Version, items[len(items)-1].Entry.Key)
				require.NoError(s.t, err)
				require.Equal(s.t, isolated == "b", stored.IsTombstone, "whether the listing wrote the last tombstone back")
			})
		})
	}
}

func TestListingBehindManyUnsyncedTombstonesEndsInTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.blockSyncs("c", "a", "b").releaseMessages()
		s.addFillerRows("a", "b")
		defer s.isolateMachines("b").releaseMessages()
		s.getMachine("c").diskFaults.extraLatency.Store(int64(100 * time.Millisecond))
		defer s.getMachine("c").diskFaults.extraLatency.Store(0)
		_, err := s.newClientVia(3*time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{})
		require.NoError(s.t, err)
	})
}

// a knows that b has stored the tombstones. c has no space for them, and lists heldCount of their keys as live.
func TestListingDoesNotWriteBackTombstonesThatAQuorumHasStored(t *testing.T) {
	for name, test := range map[string]struct {
		heldCount int
		inform    func(*scenario)
	}{
		"equal fingerprint": {0, func(s *scenario) { require.NoError(s.t, s.syncCopy("b", "a")) }},
		"restarted holder": {1500, func(s *scenario) {
			require.NoError(s.t, s.syncCopy("b", "a"))
			require.NoError(s.t, s.getMachine("a").getNode().Replicas.SaveCursors())
			s.crashMachines("a")
			s.network.rejectMessages(matchRequests(wire.MethodFeed, wire.MethodAnnounce), matchSender("b"))
			s.resumeMachines("a")
		}},
		"cursor and missed deletes": {1500, func(s *scenario) {
			s.writeTimestampedOn(write{bucket: mainBucket, key: "only on b"}, "b")
			for range 2 {
				require.NoError(s.t, s.syncCopy("b", "a"))
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				defer s.blockSyncs("c", "a", "b").releaseMessages()
				objects, tombstones := make([]replica.Item, 3000), make([]replica.Item, 3000)
				for index := range objects {
					key := fmt.Sprintf("!%04d", index)
					objects[index].Entry = &object.Entry{Key: key, Version: object.Version{Timestamp: 1}}
					tombstones[index].Entry = &object.Entry{Key: key, Version: object.Version{Timestamp: 2}, IsTombstone: true}
				}
				for _, name := range []string{"a", "b"} {
					require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, tombstones...))
				}
				require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, objects[:test.heldCount]...))
				test.inform(s)
				defer s.isolateMachines("b").releaseMessages()
				defer s.network.rejectMessages(matchRequests(wire.MethodReplicate, wire.MethodReplicateTombstones), matchReceiver("c")).releaseMessages()
				listed, err := s.newClientVia(3*time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{})
				require.NoError(s.t, err)
				require.Len(s.t, listed, 1)
			})
		})
	}
}

// b has pulled from a before the delete, and asks again after it without importing it.
func TestListingWritesBackTombstoneBeyondPeersCursor(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b")
		require.NoError(s.t, s.syncCopy("b", "a"))
		s.writeTimestampedOn(write{bucket: mainBucket, key: testKey}, "a")
		fetches := s.network.rejectMessages(matchRequests(wire.MethodBackfill), matchSender("b"))
		require.Error(s.t, s.syncCopy("b", "a"))
		fetches.releaseMessages()
		for _, isolated := range []string{"b", "a"} {
			isolation := s.isolateMachines(isolated)
			listed, err := s.newClientVia(3*time.Second, "c").listObjects(mainBucket, dispatch.ListOptions{})
			isolation.releaseMessages()
			require.NoError(s.t, err)
			require.Empty(s.t, listed, "without %s", isolated)
		}
	})
}

// No source knows of a second holder, so each 1,024 tombstones cost one fsync of c.
func TestListingBehindBacklogOfTombstonesOnSlowDiskEndsInTime(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.blockSyncs("c", "a", "b").releaseMessages()
		items := make([]replica.Item, 16_500)
		for index := range items {
			items[index].Entry = &object.Entry{Key: fmt.Sprintf("!%05d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
		}
		require.NoError(s.t, s.getReplica("a").Apply(s.getConfig().Version, items...))
		defer s.isolateMachines("b").releaseMessages()
		s.getMachine("c").diskFaults.extraLatency.Store(int64(300 * time.Millisecond))
		defer s.getMachine("c").diskFaults.extraLatency.Store(0)
		_, err := s.newClientVia(3*time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{})
		require.NoError(s.t, err)
		require.Equal(s.t, s.getReplica("a").GetSummary().Fingerprint, s.getReplica("c").GetSummary().Fingerprint, "c lacks tombstones")
	})
}

// Only the first of several scans has a tombstone that c lacks.
func TestListingFailsIfWriteBackOfEarlierScanFails(t *testing.T) {
	runScenario(t, func(s *scenario) {
		defer s.blockSyncs("c", "a", "b").releaseMessages()
		defer s.isolateMachines("b").releaseMessages()
		items := make([]replica.Item, 1500)
		for index := range items {
			items[index].Entry = &object.Entry{Key: fmt.Sprintf("!%05d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
		}
		require.NoError(s.t, s.getReplica("a").Apply(s.getConfig().Version, items...))
		require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, items[1:]...))
		defer s.network.rejectMessages(matchRequests(wire.MethodReplicate, wire.MethodReplicateTombstones), matchReceiver("c")).releaseMessages()
		_, err := s.newClientVia(time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
	})
}

// c lists 3,200 deleted keys as live, so a scan with the listing's own limit would pass only a few of them.
func TestShortListingBehindManyMissedDeletesEndsInTime(t *testing.T) {
	for name, test := range map[string]struct{ keyFormat, delimiter string }{
		"keys":              {"!%04d", ""},
		"one common prefix": {"!/%04d", "/"},
		"common prefixes":   {"!%04d/key", "/"},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.putOn("a", "b", "c")
				defer s.blockSyncs("c", "a", "b").releaseMessages()
				objects, tombstones := make([]replica.Item, 3200), make([]replica.Item, 3200)
				for index := range objects {
					key := fmt.Sprintf(test.keyFormat, index)
					objects[index].Entry = &object.Entry{Key: key, Version: object.Version{Timestamp: 1}}
					tombstones[index].Entry = &object.Entry{Key: key, Version: object.Version{Timestamp: 2}, IsTombstone: true}
				}
				for _, name := range []string{"a", "b"} {
					require.NoError(s.t, s.getReplica(name).Apply(s.getConfig().Version, tombstones...))
				}
				require.NoError(s.t, s.getReplica("c").Apply(s.getConfig().Version, objects...))
				defer s.isolateMachines("b").releaseMessages()
				s.getMachine("c").diskFaults.extraLatency.Store(int64(100 * time.Millisecond))
				defer s.getMachine("c").diskFaults.extraLatency.Store(0)
				require.NoError(s.t, s.runCommand("a", func(ctx context.Context, running *node.Node) error {
					ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
					defer cancel()
					reply, err := running.Reconfigurer.Coordinator.List(ctx, s.getConfig(), &wire.ListRequest{Limit: 1, Delimiter: test.delimiter})
					if err == nil && (len(reply.Items) != 1 || reply.Items[0].Key != testKey) {
						return fmt.Errorf("listed %v, expected only %q", reply.Items, testKey)
					}
					return err
				}))
			})
		})
	}
}

// A node of an earlier build refuses wire.MethodReplicateTombstones.
func TestListingWritesTombstoneBackAfterFailedBatch(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.putOn("a", "b", "c")
		s.writeTimestampedOn(write{bucket: mainBucket, key: testKey}, "a")
		defer s.network.rejectMessages(matchRequests(wire.MethodReplicateTombstones)).releaseMessages()
		defer s.isolateMachines("b").releaseMessages()
		listed, err := s.newClientVia(3*time.Second, "a").listObjects(mainBucket, dispatch.ListOptions{})
		require.NoError(s.t, err)
		require.Empty(s.t, listed)
		stored, err := s.getReplica("c").GetEntry(s.getConfig().Version, testKey)
		require.NoError(s.t, err)
		require.True(s.t, stored.IsTombstone)
	})
}
