package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func TestFixedSeedsWithVersions(t *testing.T) {
	runFixedSeeds(t, 20, runOptions{splitRate: .5, versionRate: 1},
		"version added", "version removed", "version tagged", "version read", "versioning enabled", "versioning suspended", "move committed")
}

func (s *scenario) changeVersioning(versioning routing.Versioning) {
	s.t.Helper()
	require.NoError(s.t, s.setVersioning("e", mainBucket, versioning))
	time.Sleep(commitTime)
}

func runVersionScenario(t *testing.T, script func(*scenario)) {
	runScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningEnabled)
		script(s)
	})
}

func (s *scenario) newVersionClient(coordinators ...string) versionClient {
	return versionClient{s.newClientVia(dispatch.DefaultTimeout, coordinators...), mainBucket}
}

func (s *scenario) addVersion(w write, coordinators ...string) object.Version {
	s.t.Helper()
	id, err := s.newVersionClient(coordinators...).addVersion(w)
	require.NoError(s.t, err)
	time.Sleep(commitTime)
	return id
}

// requireVersions requires that testKey has exactly the expected versions, from the newest, and reads each.
func (s *scenario) requireVersions(expected ...object.Version) {
	s.t.Helper()
	byKey, err := s.newVersionClient().readAllVersions([]string{testKey})
	require.NoError(s.t, err)
	var actual []object.Version
	for _, version := range byKey[testKey] {
		actual = append(actual, version.ID)
	}
	require.Equal(s.t, expected, actual)
}

// countArchiveRows returns the number of live archive rows on name.
func (s *scenario) countArchiveRows(name string) int {
	rows, _, err := s.getMachine(name).getNode().Store.Scan(s.getReplica(name).GetSourceID(), storage.ScanOptions{Prefix: object.ArchivePrefix})
	require.NoError(s.t, err)
	return len(rows)
}

// matchArchiveRows selects the requests that store an archive row, or its tombstone.
func matchArchiveRows(isTombstone bool) filter {
	return matchAll(matchRequests(wire.MethodReplicate), func(m *message) bool {
		entry := &m.decodeRequest().(*wire.ReplicateRequest).Entry
		return strings.HasPrefix(entry.Key, object.ArchivePrefix) && entry.IsTombstone == isTombstone
	})
}

// No copy ever has the second version as its entry: a and b only accept it, and c misses it altogether.
func TestSkippedVersionSurvivesTransfer(t *testing.T) {
	for name, transfer := range map[string]func(*scenario){
		"move": func(s *scenario) {
			s.beginMove("b", "d")
			s.waitForSources("acd")
		},
		"split": func(s *scenario) { s.completeSplit(splitPoint, "dei") },
		"refill": func(s *scenario) {
			s.getMachine("b").wipeDisk()
			s.startMachines("b")
			s.waitForVoter("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.changeVersioning(routing.VersioningEnabled)
				first, chunked := s.addVersion(s.newPut(testKey)), s.newPut(testKey)
				isolation, notices := s.isolateMachines("c"), s.network.dropMessages(matchRequests(wire.MethodCommit), matchBucket(s.partitionID))
				chunked.isChunked = true
				second := s.addVersion(chunked, "a")
				third := s.addVersion(s.newPut(testKey), "a")
				isolation.releaseMessages()
				notices.releaseMessages()
				transfer(s)
				for _, source := range s.getOwner(testKey).Sources {
					require.Zero(t, s.getMachine(source.Address).getNode().Store.GetUnreferencedBytes(source.ID), "bytes that would expire on %s", source.Address)
				}
				s.getMachine("a").crashProcess()
				s.requireVersions(third, second, first)
			})
		})
	}
}

func TestDeleteOfVersionRacesWithItsPromotion(t *testing.T) {
	for _, isPromotionLate := range []bool{false, true} {
		t.Run(fmt.Sprint("promotion late: ", isPromotionLate), func(t *testing.T) {
			runVersionScenario(t, func(s *scenario) {
				first, early, late := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
				if !isPromotionLate {
					early, late = late, early
				}
				proposal := s.network.holdMessages(matchValues(), matchRequests(wire.MethodInstancePaxos), matchSender("a"))
				waitForLate := startCall(func() error { return s.newVersionClient("a").removeVersion(testKey, late) })
				s.waitForCapture(proposal)
				isolation := s.network.rejectMessages(matchSender("b"), matchReceiver("a"), func(m *message) bool { return m.response == nil })
				require.NoError(t, s.newVersionClient("b").removeVersion(testKey, early))
				isolation.releaseMessages()
				proposal.releaseMessages()
				require.NoError(t, waitForLate())
				s.requireVersions(first)
			})
		})
	}
}

func TestLateArchiveRowResurrectsNothing(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first, second := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
		rows := s.network.holdMessages(matchArchiveRows(false), matchSender("a"))
		_, err := versionClient{s.newClientVia(100*time.Millisecond, "a"), mainBucket}.addVersion(s.newPut(testKey))
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "%v", err)
		require.True(t, rows.hasCaptured())
		require.NoError(t, s.newVersionClient("b").removeVersion(testKey, second))
		third := s.addVersion(s.newPut(testKey), "b")
		rows.releaseMessages()
		s.healCluster()
		s.requireVersions(third, first)
		require.Equal(t, 1, s.countArchiveRows("c"))
	})
}

// The coordinator fails between the write of the head and the tombstone of the archive row.
func TestInterruptedDeleteOfVersionHolds(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first, second, third := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
		tombstones := s.network.rejectMessages(matchArchiveRows(true))
		require.NoError(t, s.newVersionClient().removeVersion(testKey, second))
		s.requireVersions(third, first)
		_, err := s.newVersionClient().addVersion(s.newPut(testKey))
		require.Equal(t, wire.CodeUnavailable, wire.GetCode(err), "a write that would forget the delete: %v", err)
		tombstones.releaseMessages()
		s.requireVersions(s.addVersion(s.newPut(testKey)), third, first)
	})
}

// No request follows the write whose coordinator could not remove the row. The row would keep its bytes beyond the erasure deadline.
func TestRemovedVersionLeavesEveryCopyWithoutLaterWrite(t *testing.T) {
	for name, remove := range map[string]func(s *scenario, null object.Version){
		"delete": func(s *scenario, null object.Version) {
			require.NoError(s.t, s.newVersionClient("a").removeVersion(testKey, null))
		},
		"put of another null version": func(s *scenario, _ object.Version) {
			s.changeVersioning(routing.VersioningSuspended)
			s.addVersion(s.newPut(testKey), "a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				null := s.addVersion(s.newPut(testKey))
				s.changeVersioning(routing.VersioningEnabled)
				s.addVersion(s.newPut(testKey))
				isolation := s.isolateMachines("c")
				s.network.rejectMessages(matchArchiveRows(true))
				remove(s, null)
				time.Sleep(commitTime)
				s.getMachine("a").wipeDisk() // It has the coordinator's only tombstone.
				isolation.releaseMessages()
				s.healCluster()
				for _, name := range []string{"a", "b", "c"} {
					s.waitForCondition("the row has left "+name, func() bool {
						row, err := s.getReplica(name).GetEntry(s.getConfig().Version, object.FormatArchiveKey(testKey, null))
						return err == nil && row.IsTombstone
					})
				}
			})
		})
	}
}

// No head names the row of the replaced version, which would keep its bytes beyond the erasure deadline.
func TestTokenFromBeforeEnablingWinsAfterItsBaseWasArchived(t *testing.T) {
	for name, prepare := range map[string]func(s *scenario, base object.Version){
		"plain base": func(*scenario, object.Version) {},
		"tagged base": func(s *scenario, base object.Version) {
			require.NoError(s.t, s.newVersionClient().tagVersion(testKey, base, "kept=false"))
		},
		"lost commit notices": func(s *scenario, _ object.Version) {
			time.Sleep(commitTime)
			s.network.dropMessages(matchRequests(wire.MethodCommit))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				prepare(s, s.addVersion(s.newPut(testKey)))
				var earlyID object.Version
				put := s.network.holdMessages(matchRequests(wire.MethodPut))
				waitForEarly := startCall(func() (err error) {
					earlyID, err = s.newVersionClient("a").addVersion(s.newPut(testKey))
					return err
				})
				s.waitForCapture(put)
				put.stopCapturing()
				s.changeVersioning(routing.VersioningEnabled)
				late := s.newPut(testKey)
				late.delay = time.Second
				time.AfterFunc(late.delay/2, func() {
					assert.Equal(t, 1, s.countArchiveRows("b"), "rows before the early put")
					put.releaseMessages()
				})
				lateID := s.addVersion(late, "b")
				require.NoError(t, waitForEarly())
				for _, name := range []string{"a", "b", "c"} {
					s.waitForCondition("the replaced version's row has left "+name, func() bool { return s.countArchiveRows(name) == 1 })
				}
				s.requireVersions(lateID, earlyID)
				s.healCluster()
				require.Equal(t, 1, s.countArchiveRows("b"))
			})
		})
	}
}

// A4. The row is stored directly, because the sources delete it when they see the write that replaces its version.
func TestListingOmitsAndDeletesNullRowThatNoHeadNames(t *testing.T) {
	runScenario(t, func(s *scenario) {
		replaced, null := s.addVersion(s.newPut(testKey)), s.addVersion(s.newPut(testKey))
		s.changeVersioning(routing.VersioningEnabled)
		current := s.addVersion(s.newPut(testKey))
		row := object.CreateArchiveRow(&object.Entry{Key: testKey, Version: replaced})
		for _, name := range []string{"a", "b", "c"} {
			require.NoError(t, s.getReplica(name).Apply(s.getConfig().Version, replica.Item{Entry: row}))
		}
		require.Equal(t, 2, s.countArchiveRows("b"))
		s.requireVersions(current, null)
		s.healCluster()
		require.Equal(t, 1, s.countArchiveRows("b"), "rows after the listing has passed the replaced null version")
	})
}

func TestSuspendedWriteReplacesOnlyTheNullVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(testKey))
		s.changeVersioning(routing.VersioningEnabled)
		kept := s.addVersion(s.newPut(testKey))
		s.changeVersioning(routing.VersioningSuspended)
		null := s.addVersion(s.newPut(testKey))
		require.Equal(t, 1, s.countArchiveRows("a"))
		s.requireVersions(null, kept)
		marker := s.addVersion(write{bucket: mainBucket, key: testKey})
		s.requireVersions(marker, kept)
		require.NoError(t, s.newVersionClient().removeVersion(testKey, marker))
		s.requireVersions(kept)
	})
}

func TestVersionsCanBeDeletedOnFullDisks(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		var ids []object.Version
		for range 4 {
			ids = append(ids, s.addVersion(s.newPut(testKey)))
		}
		s.fillDisks("a", "b", "c")
		_, err := s.newVersionClient().addVersion(s.newPut(testKey))
		require.Equal(t, wire.CodeDiskFull, wire.GetCode(err), "%v", err)
		require.NoError(t, s.newVersionClient().removeVersion(testKey, ids[0]))
		marker := s.addVersion(write{bucket: mainBucket, key: testKey})
		for _, id := range []object.Version{ids[1], marker, ids[3], ids[2]} {
			require.NoError(t, s.newVersionClient().removeVersion(testKey, id))
		}
		s.requireVersions()
		s.healCluster()
		require.Zero(t, s.countArchiveRows("a"))
	})
}

func TestRacingWritesEachAddAVersion(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		uploader, ids := s.newVersionClient(), make([]object.Version, 9)
		started, err := uploader.startUpload(mainBucket, testKey, 100)
		require.NoError(t, err)
		var writers sync.WaitGroup
		for index := range ids {
			writer := s.newVersionClient()
			writers.Go(func() {
				var err error
				if index == 0 {
					ids[index], err = uploader.completeVersion(started)
				} else {
					ids[index], err = writer.addVersion(s.newPut(testKey))
				}
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		slices.SortFunc(ids, func(first, second object.Version) int { return second.Compare(first) })
		s.requireVersions(ids...)
	})
}

func TestDamagedCurrentVersionCanBeDeleted(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		first, damaged := s.addVersion(s.newPut(testKey)), s.newPut(testKey)
		second := s.addVersion(damaged, "a") // A late hedge of the token would archive an intact copy.
		for _, name := range []string{"a", "b", "c"} {
			s.corruptBody(name, damaged.content.body)
		}
		client := s.newVersionClient()
		_, err := client.addVersion(s.newPut(testKey))
		require.ErrorContains(t, err, object.FormatVersionID(testKey, second)+" of key \"key\" is damaged")
		seen, err := client.readVersion(testKey, wire.VersionSelector{ID: first})
		require.NoError(t, err)
		require.Equal(t, first, seen.ID)
		require.NoError(t, client.removeVersion(testKey, second))
		s.requireVersions(s.addVersion(s.newPut(testKey)), first)
	})
}

// A client of release 3f307f1 does not know Token.VersionState, and so returns its token without it.
func TestClientOfEarlierReleaseAddsVersions(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		ctx, dispatcher := context.Background(), s.newClient(dispatch.Options{}, false).dispatcher
		createWrite := func(body string) func() error {
			entry := dispatch.DescribeInlineBody([]byte(body))
			entry.Key = testKey
			token, err := dispatcher.CreateToken(ctx, mainBucket, &entry, dispatch.WriteOptions{InlineBody: []byte(body)})
			require.NoError(t, err)
			require.False(t, object.HasConfirmedBase(token.ReadWriterID), "the token lets an earlier write count as overwritten")
			token.VersionState = ""
			return func() error {
				_, err := dispatcher.WriteWithToken(ctx, mainBucket, token, &entry, []byte(body))
				return err
			}
		}
		winner, loser := createWrite("first"), createWrite("lost")
		require.NoError(t, winner())
		require.NoError(t, winner())
		require.Error(t, loser())
		require.NoError(t, createWrite("second")())
		var bodies []string
		for item, err := range dispatcher.IterateVersions(ctx, mainBucket, dispatch.ListOptions{}) {
			require.NoError(t, err)
			require.False(t, item.VersionState.IsNull)
			found, err := dispatcher.GetVersion(ctx, mainBucket, testKey, wire.VersionSelector{ID: item.VersionState.ID}, dispatch.GetOptions{})
			require.NoError(t, err)
			bodies = append(bodies, string(found.Body))
		}
		require.Equal(t, []string{"second", "first"}, bodies)
	})
}

func TestTagsFollowTheirVersion(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		client, first := s.newVersionClient(), s.addVersion(s.newPut(testKey))
		requireTags := func(expected string) {
			seen, err := client.readVersion(testKey, wire.VersionSelector{ID: first})
			require.NoError(t, err)
			require.Equal(t, expected, seen.Tags)
		}
		require.NoError(t, client.tagVersion(testKey, first, "state=current"))
		second := s.addVersion(s.newPut(testKey))
		requireTags("state=current")
		votes := s.network.holdMessages(matchReceiver("a"), func(m *message) bool {
			return m.response != nil && m.request.Method == wire.MethodInstancePaxos && m.isAccept()
		})
		waitForTags := startCall(func() error { return s.newVersionClient("a").tagVersion(testKey, first, "state=pending") })
		s.waitForCapture(votes)
		s.getMachine("a").crashProcess() // The head is chosen, and the archive row still has the earlier tags.
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(waitForTags()))
		requireTags("state=pending")
		require.NoError(t, client.removeVersion(testKey, second))
		requireTags("state=pending")
		require.NoError(t, client.tagVersion(testKey, first, "state=promoted"))
		s.requireVersions(s.addVersion(s.newPut(testKey)), first)
		requireTags("state=promoted")
	})
}

func TestVersionsAndMarkersBlockBucketDeletion(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.changeVersioning(routing.VersioningEnabled)
		s.completeSplit(splitPoint, "dei")
		version, marker := s.addVersion(s.newPut(testKey)), s.addVersion(write{bucket: mainBucket, key: testKey})
		for _, id := range []object.Version{version, marker} {
			require.Equal(t, wire.CodeNotEmpty, wire.GetCode(s.deleteBucket("e", s.partitionID)))
			require.NoError(t, s.newVersionClient().removeVersion(testKey, id))
		}
		require.NoError(t, s.deleteBucket("e", s.partitionID))
	})
}

func TestListingOfVersionsPagesAcrossPartitions(t *testing.T) {
	keys := []string{"a", "a\x00", "a/b", "k", "k/1", "k/2", "z"}
	for name, point := range map[string]string{"range": "k/2", "hash": routing.FormatHash(1 << 63)} {
		t.Run(name, func(t *testing.T) {
			runSplitScenario(t, func(s *scenario) {
				s.areBucketsHashed = name == "hash"
				config, err := s.createBucket("e", versionsBucket, []string{"a", "b", "c"})
				require.NoError(t, err)
				require.NoError(t, s.setVersioning("e", versionsBucket, routing.VersioningEnabled))
				client := versionClient{s.newClientVia(dispatch.DefaultTimeout), versionsBucket}
				for index, key := range slices.Concat(keys, keys, keys) {
					added := write{bucket: versionsBucket, key: key}
					if index%3 != 0 {
						added.content = s.contents.createContent(key, 100, false)
					}
					_, err := client.addVersion(added)
					require.NoError(t, err)
				}
				_, err = s.startSplit("e", config.PartitionID, point, []string{"d", "e", "i"})
				require.NoError(t, err)
				s.healCluster()
				for _, limit := range []int{1, 2, 3, 4, 1000} {
					for delimiter, expectedKeyCount := range map[string]int{"": len(keys), "/": 4} {
						byKey, err := client.listVersions(keys, dispatch.ListOptions{Delimiter: delimiter, Limit: limit})
						require.NoError(t, err)
						require.Len(t, byKey, expectedKeyCount)
					}
				}
			})
		})
	}
}

// A page may end among deleted keys. The next one must continue there, and so must the check of a bucket's deletion.
func TestListingOfVersionsPassesManyDeletedKeys(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		marker := s.addVersion(write{bucket: mainBucket, key: testKey})
		items := make([]replica.Item, 140_000)
		for index := range items {
			items[index].Entry = &object.Entry{Key: fmt.Sprintf("deleted-%06d", index), Version: object.Version{Timestamp: 1}, IsTombstone: true}
		}
		s.isolateMachines("c")
		for _, name := range []string{"a", "b"} {
			require.NoError(t, s.getReplica(name).Apply(s.getConfig().Version, items...))
		}
		page, err := s.newClientVia(dispatch.DefaultTimeout, "a").dispatcher.List(context.Background(), mainBucket, dispatch.ListOptions{IncludeVersions: true})
		require.NoError(t, err)
		require.True(t, page.IsTruncated)
		require.False(t, page.Items[0].IsVersion())
		s.requireVersions(marker)
		require.NoError(t, s.runCommand("a", func(ctx context.Context, running *node.Node) error {
			page, err = running.Reconfigurer.Coordinator.FindFirstItem(ctx, s.getConfig(), "")
			return err
		}))
		require.Equal(t, testKey, page.Items[0].Key)
	})
}

// The first attempt is stored, but its reply is lost. The second finds that the version has gone.
func TestRepeatedChangeOfTagsIsNotRefused(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		id, tagger := s.addVersion(s.newPut(testKey)), s.newVersionClient()
		isChange := func(m *message) bool { return m.request.Method == wire.MethodChangeVersion }
		s.network.dropMessages(isChange, matchReceiver(tagger.name), matchFirst())
		waitForTags := startCall(func() error { return tagger.tagVersion(testKey, id, "state=seen") })
		time.Sleep(commitTime)
		seen, err := s.newVersionClient().readVersion(testKey, wire.VersionSelector{ID: id})
		require.NoError(t, err)
		require.Equal(t, "state=seen", seen.Tags)
		require.NoError(t, s.newVersionClient().removeVersion(testKey, id))
		require.Equal(t, wire.CodeOutcomeUnknown, wire.GetCode(waitForTags()))
	})
}

// The page first scans the rows of the key at which it starts. A later key is overwritten before the scan of the heads.
func TestContinuedListingHasVersionArchivedDuringItsPage(t *testing.T) {
	runVersionScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(lowerKey))
		position, first := s.addVersion(s.newPut(lowerKey)), s.addVersion(s.newPut(testKey))
		headScans := s.network.holdMessages(matchRequests(wire.MethodScan), matchBucket(s.partitionID), func(m *message) bool {
			return m.decodeRequest().(*wire.ScanRequest).Prefix == ""
		})
		var byKey map[string][]history.SeenVersion
		waitForListing := startCall(func() (err error) {
			byKey, err = s.newVersionClient("a").listVersions(nil, dispatch.ListOptions{StartAfter: lowerKey, AfterVersion: position})
			return err
		})
		s.waitForCapture(headScans)
		second := s.addVersion(s.newPut(testKey), "b")
		headScans.releaseMessages()
		require.NoError(t, waitForListing())
		require.Len(t, byKey[testKey], 2)
		require.Equal(t, []object.Version{second, first}, []object.Version{byKey[testKey][0].ID, byKey[testKey][1].ID})
	})
}

// The row would keep the replaced body from erasure, and no listing passes it.
func TestReplacedNullVersionLosesRowOfAbandonedToken(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.addVersion(s.newPut(testKey))
		s.changeVersioning(routing.VersioningEnabled)
		_, err := s.newClientVia(dispatch.DefaultTimeout, "a").dispatcher.CreateToken(context.Background(), mainBucket,
			&object.Entry{Key: testKey, IsTombstone: true}, dispatch.WriteOptions{})
		require.NoError(t, err)
		s.changeVersioning(routing.VersioningSuspended)
		require.Equal(t, 1, s.countArchiveRows("a"))
		s.requireVersions(s.addVersion(s.newPut(testKey)))
		require.Zero(t, s.countArchiveRows("a"))
	})
}

// The object is stored, and every reply to its put is lost. The Complete then probes the key under the new setting (A5).
func TestCompleteFromBeforeEnablingIsStoredOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		uploader := s.newVersionClient()
		started, err := uploader.startUpload(mainBucket, testKey, 100)
		require.NoError(t, err)
		replies := s.network.dropMessages(matchReceiver(uploader.name), func(m *message) bool {
			return m.request.Method == wire.MethodPut && m.decodeRequest().(*wire.PutRequest).Entry.Key == testKey
		})
		waitForComplete := startCall(func() error {
			_, err := uploader.completeVersion(started)
			return err
		})
		s.waitForCapture(replies)
		s.changeVersioning(routing.VersioningEnabled)
		require.NoError(t, waitForComplete())
		byKey, err := s.newVersionClient().readAllVersions([]string{testKey})
		require.NoError(t, err)
		require.Len(t, byKey[testKey], 1)
	})
}
