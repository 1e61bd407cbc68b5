package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/lifecycle"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/s3/multipart"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const year = 365 * lifecycle.Day

func (s *scenario) setRules(rules ...lifecycle.Rule) {
	s.t.Helper()
	encoded, err := lifecycle.Rules(rules).Encode()
	require.NoError(s.t, err)
	require.NoError(s.t, s.runCommand("e", func(ctx context.Context, running *node.Node) error {
		return running.Admin.UpdateSettings(ctx, mainBucket, func(settings *routing.Settings) { settings.Lifecycle = encoded })
	}))
	time.Sleep(commitTime)
}

// advanceClocks changes the clocks of names, or of all machines if there are none.
func (s *scenario) advanceClocks(offset time.Duration, names ...string) {
	if len(names) == 0 {
		names = s.names
	}
	for _, name := range names {
		s.getMachine(name).clockOffset.Add(int64(offset))
	}
}

func (s *scenario) sweepOn(name string) error {
	return s.runCommand(name, func(ctx context.Context, running *node.Node) error {
		return running.Expiry.SweepPartition(ctx, s.getReplica(name).GetConfig())
	})
}

// expectExpiry lets the checker accept that the versions of testKey with ids vanish from now on.
func (s *scenario) expectExpiry(ids ...object.Version) {
	for _, id := range ids {
		s.newVersionClient().recordWrite(history.VersionRemove, testKey, history.SeenVersion{ID: id}, time.Now(), wire.NewError(wire.CodeOutcomeUnknown, "a rule may expire it"))
	}
}

// listKeys returns the current objects, and records nothing.
func (s *scenario) listKeys() (keys []string) {
	s.t.Helper()
	page, err := s.newClientVia(dispatch.DefaultTimeout).dispatcher.List(context.Background(), mainBucket, dispatch.ListOptions{})
	require.NoError(s.t, err)
	for _, item := range page.Items {
		keys = append(keys, item.Key)
	}
	return keys
}

func TestVersionsAndMarkerExpireInTurn(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first := s.addVersion(s.newPut(testKey))
		s.advanceClocks(20 * lifecycle.Day)
		second := s.addVersion(s.newPut(testKey))
		s.setRules(lifecycle.Rule{ExpirationDays: 10, NoncurrentDays: 5}, lifecycle.Rule{ShouldRemoveLoneMarkers: true})
		sweepAfter := func(days time.Duration) {
			s.advanceClocks(days * lifecycle.Day)
			require.NoError(t, s.sweepOn("a"))
		}
		sweepAfter(4)
		s.requireVersions(second, first)
		s.expectExpiry(first)
		sweepAfter(2)
		s.requireVersions(second)
		s.newVersionClient().recordWrite(history.VersionAdd, testKey, history.SeenVersion{}, time.Now(), wire.NewError(wire.CodeOutcomeUnknown, "a rule may add a marker"))
		sweepAfter(5)
		marker, err := s.newVersionClient().readVersion(testKey, wire.VersionSelector{})
		require.NoError(t, err)
		require.Zero(t, marker.Value)
		sweepAfter(4)
		s.requireVersions(marker.ID, second)
		s.expectExpiry(marker.ID, second)
		sweepAfter(2)
		s.requireVersions()
	})
}

// The sweeper has listed the key, and the first round of its delete is held.
func TestChangeAfterListingStopsExpiry(t *testing.T) {
	for name, change := range map[string]func(s *scenario, client versionClient, first, second object.Version) (expected []object.Version){
		"overwrite": func(s *scenario, _ versionClient, first, second object.Version) []object.Version {
			s.expectExpiry(first) // It stays due, unlike the object that was current.
			return []object.Version{s.addVersion(s.newPut(testKey), "b"), second}
		},
		"promotion": func(s *scenario, client versionClient, first, second object.Version) []object.Version {
			require.NoError(s.t, client.removeVersion(testKey, second))
			return []object.Version{first}
		},
		"tags": func(s *scenario, client versionClient, first, second object.Version) []object.Version {
			require.NoError(s.t, client.tagVersion(testKey, first, "keep=yes"))
			return []object.Version{second, first}
		},
		"removal of the rule": func(s *scenario, _ versionClient, first, second object.Version) []object.Version {
			s.setRules()
			return []object.Version{second, first}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runVersionScenario(t, func(s *scenario) {
				first, second := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
				s.setRules(lifecycle.Rule{ExpirationDays: 1, NoncurrentDays: 1})
				s.advanceClocks(2 * lifecycle.Day)
				reads := s.network.holdMessages(matchRequests(wire.MethodVersions), matchSender("a"), func(m *message) bool {
					return slices.ContainsFunc(m.decodeRequest().(*wire.VersionsRequest).Queries, func(query wire.VersionQuery) bool { return query.IsForToken })
				})
				waitForSweep := startCall(func() error { return s.sweepOn("a") })
				s.waitForCapture(reads)
				expected := change(s, s.newVersionClient("b"), first, second)
				reads.releaseMessages()
				require.NoError(t, waitForSweep())
				s.requireVersions(expected...)
			})
		})
	}
}

func TestOneWrongClockExpiresNothingEarly(t *testing.T) {
	for name, test := range map[string]struct {
		offset          time.Duration // Of a.
		writer, sweeper string
		isThirdDown     bool
	}{
		"fast sweeper":               {year, "b", "a", false},
		"fast sweeper, a node down":  {year, "b", "a", true},
		"slow writer":                {-year, "a", "b", false},
		"slow writer, a node down":   {-year, "a", "b", true},
		"slow writer that is swept":  {-year, "a", "a", false},
		"fast source beside sweeper": {year, "b", "b", false},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.setRules(lifecycle.Rule{ExpirationDays: 30})
				if test.offset < 0 && test.isThirdDown {
					s.isolateMachines("c")
				}
				s.advanceClocks(test.offset, "a")
				s.addVersion(s.newPut(testKey), test.writer)
				if test.isThirdDown {
					s.isolateMachines("c")
				}
				s.advanceClocks(29 * lifecycle.Day)
				require.NoError(t, s.sweepOn(test.sweeper))
				require.Equal(t, []string{testKey}, s.listKeys())
				s.network.removeFaults()
				s.advanceClocks(2 * lifecycle.Day)
				require.NoError(t, s.sweepOn(test.sweeper))
				require.Empty(t, s.listKeys())
			})
		})
	}
}

func TestSourcesTakeTurnsToSweepEveryPartition(t *testing.T) {
	const day = 3 * time.Second
	runSplitScenario(t, func(s *scenario) {
		client := s.newVersionClient()
		for _, key := range []string{"a/kept", "a/tagged", "b", "y", "z/tagged"} {
			if id := s.addVersion(s.newPut(key)); key != "a/kept" {
				require.NoError(t, client.tagVersion(key, id, "temporary=yes"))
			}
		}
		s.completeSplit(splitPoint, "dei")
		tags := map[string]string{"temporary": "yes"}
		s.setRules(lifecycle.Rule{Prefix: "a/", Tags: tags, ExpirationDays: 1}, lifecycle.Rule{Prefix: "z/", Tags: tags, ExpirationDays: 1})
		s.getMachine("a").crashProcess()
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		for _, name := range []string{"b", "c", "d", "e", "i"} {
			sweeper := *s.getMachine(name).getNode().Expiry
			sweeper.Day = day
			go sweeper.Run(ctx)
		}
		time.Sleep(2 * day)
		require.Equal(t, []string{"a/kept", "b", "y"}, s.listKeys())
	})
}

func TestRuleReplacesExpiryOfUploads(t *testing.T) {
	runScenario(t, func(s *scenario) {
		gateway, running := s.newClientVia(dispatch.DefaultTimeout), s.getMachine("a").getNode()
		sweeper := multipart.NewSweeper(multipart.SweeperOptions{NodeID: "a", Dispatcher: running.Dispatcher, Store: running.Store,
			ListPartitions: running.Directory.ListPartitions, Logger: slog.New(slog.DiscardHandler), Expiry: 4 * time.Second, Day: time.Second})
		for _, key := range []string{"default", "long", "short"} {
			_, err := gateway.startUpload(mainBucket, key, 100)
			require.NoError(t, err)
		}
		sweeper.Sweep(context.Background())
		s.setRules(lifecycle.Rule{Prefix: "short", AbortUploadDays: 1}, lifecycle.Rule{Prefix: "long", AbortUploadDays: 7})
		for _, expectedCount := range []int{3, 2, 1, 0} {
			sweeper.Sweep(context.Background())
			names, _, err := gateway.newUploadService().ListUploads(context.Background(), mainBucket, multipart.ListOptions{Limit: 10})
			require.NoError(t, err)
			require.Len(t, names, expectedCount)
			require.True(t, expectedCount != 1 || names[0].Key == "long")
			time.Sleep(2500 * time.Millisecond)
		}
	})
}

// The sweep's first page ends with the marker. A split becomes joint before the second, which then excludes the key's hash.
func TestMarkerWithUnlistedVersionDoesNotExpire(t *testing.T) {
	runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
		s := startSizedScenario(t, func(c *cluster) {
			c.areBucketsHashed = true
			setCluster(c)
		}, 12)
		s.changeVersioning(routing.VersioningEnabled)
		s.addVersion(s.newPut(testKey))
		s.addVersion(write{bucket: mainBucket, key: testKey})
		items := make([]replica.Item, 999)
		for index := range items {
			items[index].Entry = &object.Entry{Key: fmt.Sprintf("earlier-%03d", index), Version: object.Version{Timestamp: 1}}
		}
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(t, s.getReplica(name).Apply(s.getConfig().Version, items...))
		}
		s.setRules(lifecycle.Rule{ShouldRemoveLoneMarkers: true})
		s.network.rejectMessages(matchSplitProposal(routing.SplitCommitted))
		headReads := s.network.holdMessages(matchRequests(wire.MethodVersions), matchSender("a"), func(m *message) bool {
			return slices.ContainsFunc(m.decodeRequest().(*wire.VersionsRequest).Queries, func(query wire.VersionQuery) bool { return query.Key == testKey })
		})
		waitForSweep := startCall(func() error { return s.sweepOn("a") })
		s.waitForCapture(headReads)
		_, err := s.startSplit("e", s.partitionID, routing.FormatHash(1), []string{"d", "e", "i"})
		require.NoError(t, err)
		s.waitForSplitStep(routing.SplitJoint)
		headReads.releaseMessages()
		require.NoError(t, waitForSweep())
		_, err = s.newClientVia(dispatch.DefaultTimeout).dispatcher.Get(context.Background(), mainBucket, testKey, dispatch.GetOptions{})
		require.Equal(t, wire.CodeNotFound, wire.GetCode(err), "the read of the deleted key: %v", err)
	})
}
