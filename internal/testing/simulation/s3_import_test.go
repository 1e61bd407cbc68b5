package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

var importSeedCount = flag.Uint64("import-seeds", 6, "the number of seeds of TestImportSeeds")

// simulatedStore is an s3import.Source whose objects do not change.
type simulatedStore struct {
	contents   map[string]*content
	modifiedAt time.Time
	// listLimit is the number of keys that a listing without a prefix reaches. It waits at the next one.
	listLimit                  atomic.Int64
	latency                    atomic.Int64 // Of a request for a body, in nanoseconds.
	isDown, isCorrupt, isFlaky atomic.Bool  // A flaky store ends each body after half of it.
	sentBytes                  atomic.Int64
	// changePage, if set before the import starts, may alter or fail each page of a listing.
	changePage func(s3import.ListQuery, *s3import.ListPage) error
}

const simulatedPageSize = 4

var errStoreDown = errors.New("the store is down")

// newSimulatedStore records a put of each key in the history, since reads must return the source's objects.
func (c *cluster) newSimulatedStore(size int, keys ...string) *simulatedStore {
	store, writer := &simulatedStore{contents: map[string]*content{}, modifiedAt: time.Unix(1, 0)}, c.newClient(dispatch.Options{}, false)
	for index, key := range keys {
		store.contents[key] = c.contents.createContent(key, size, index%3 == 2)
		writer.endOperation(writer.beginWrite(write{bucket: mainBucket, key: key, content: store.contents[key]}), nil)
	}
	store.listLimit.Store(1) // The command lists one key.
	c.importSource = store
	return store
}

// ListPage returns pages of up to simulatedPageSize keys. Their token is the last key.
func (s *simulatedStore) ListPage(ctx context.Context, query s3import.ListQuery) (*s3import.ListPage, error) {
	if s.isDown.Load() {
		return nil, errStoreDown
	}
	page := new(s3import.ListPage)
	for index, key := range slices.Sorted(maps.Keys(s.contents)) {
		if key <= cmp.Or(query.Token, query.StartAfter) || !strings.HasPrefix(key, query.Prefix) {
			continue
		}
		isBlocked := func() bool { return query.Prefix == "" && int64(index) >= s.listLimit.Load() }
		if count := len(page.Objects); count == simulatedPageSize || count > 0 && isBlocked() {
			page.NextToken = page.Objects[count-1].Key
			break
		}
		for isBlocked() {
			if err := clock.Sleep(ctx, 100*time.Millisecond); err != nil {
				return nil, err
			}
		}
		page.Objects = append(page.Objects, s3import.SourceObject{Key: key, Size: int64(len(s.contents[key].body))})
	}
	if s.changePage != nil {
		return page, s.changePage(query, page)
	}
	return page, nil
}

func (s *simulatedStore) DescribeObject(_ context.Context, listed s3import.SourceObject) (*s3import.SourceObject, error) {
	if s.isDown.Load() {
		return nil, errStoreDown
	}
	listed.ETag, listed.ModifiedAt = s.contents[listed.Key].getETag(), s.modifiedAt
	return &listed, nil
}

func (s *simulatedStore) GetPartSize(_ context.Context, described *s3import.SourceObject, partNumber int) (int64, error) {
	return int64(len(s.contents[described.Key].splitBody()[partNumber-1])), nil
}

func (s *simulatedStore) OpenObject(ctx context.Context, described *s3import.SourceObject, offset int64) (io.ReadCloser, error) {
	body := bytes.Clone(s.contents[described.Key].body[offset:])
	if s.isCorrupt.Load() {
		body[0]++
	}
	if s.isFlaky.Load() {
		body = body[:(len(body)+1)/2]
	}
	s.sentBytes.Add(int64(len(body)))
	return io.NopCloser(io.MultiReader(bytes.NewReader(body), iotest.ErrReader(errStoreDown))), clock.Sleep(ctx, time.Duration(s.latency.Load()))
}

func (c *cluster) startImport(t *testing.T) {
	_, err := c.newOperatorClient().StartImport(t.Context(), adminapi.ImportRequest{Name: mainBucket})
	require.NoError(t, err)
}

// finishImport lets the listings of store reach their end, and returns the result.
func (c *cluster) finishImport(t *testing.T, store *simulatedStore) *adminapi.Import {
	store.listLimit.Store(int64(len(store.contents)))
	ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
	defer cancel()
	result, err := c.newOperatorClient().WaitForImport(ctx, mainBucket, func(*adminapi.Import) {})
	require.NoError(t, err)
	return result
}

// R24
func TestRequestsFetchKeysThatHaveNotArrived(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, "dij")
		store := s.newSimulatedStore(100, lowerKey, "conditional", "deleted", testKey, "overwritten", "relayed")
		s.startImport(s.t)
		s.requireContents(store.contents[testKey])
		relayed, err := s.getMachine("l").getNode().Dispatcher.Get(s.t.Context(), mainBucket, "relayed", dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.Equal(s.t, int64(time.Second), relayed.Entry.ModifiedAt)
		writer, refused := s.newClientVia(time.Second), s.newPut("conditional")
		refused.condition = history.IfAbsent
		require.Equal(s.t, wire.CodePreconditionFailed, wire.GetCode(writer.writeObject(refused)))
		require.NoError(s.t, writer.writeObject(write{bucket: mainBucket, key: "deleted"}))
		overwritten := s.putKey("overwritten", 100)

		store.isDown.Store(true)
		_, err = writer.getObject(mainBucket, "absent", dispatch.GetOptions{})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		store.isDown.Store(false)
		result := s.finishImport(s.t, store)
		require.Equal(s.t, []any{adminapi.ImportDone, int64(6)}, []any{result.State, result.HandledCount})
		store.isDown.Store(true)
		for _, key := range []string{"absent", "deleted"} {
			found, err := writer.getObject(mainBucket, key, dispatch.GetOptions{})
			require.NoError(s.t, err)
			require.Nil(s.t, found)
		}
		s.requireContents(store.contents[lowerKey], store.contents["conditional"], overwritten)
	})
}

// The source of a split's child can be asked for a key before its copy of the directory has the bucket's root.
func TestFetchOnNodeThatLacksRootConfig(t *testing.T) {
	runScenario(t, func(s *scenario) {
		stale, recreated := s.recreateBucketUnknownToD()
		s.partitionID = recreated.PartitionID
		store := s.newSimulatedStore(100, lowerKey, testKey)
		s.startImport(s.t)
		s.network.rejectMessages(matchSender("d"), matchRequests(wire.MethodFetchUnwrittenKey))
		require.Nil(s.t, stale.Directory.GetConfig(s.partitionID))
		require.NoError(s.t, stale.Reconfigurer.Coordinator.FetchUnwrittenKey(s.t.Context(), s.getConfig(), testKey))
		store.isDown.Store(true)
		s.requireContents(store.contents[testKey])
	})
}

func TestDeleteDuringFetchWins(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, testKey)
		store.latency.Store(int64(time.Second))
		s.startImport(s.t)
		_, _ = s.newClientVia(100*time.Millisecond).getObject(mainBucket, testKey, dispatch.GetOptions{}) // It starts the fetch, and times out.
		require.Positive(s.t, store.sentBytes.Load())
		require.NoError(s.t, s.newClientVia(time.Second).writeObject(write{bucket: mainBucket, key: testKey}))
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
		s.requireRead(nil)
	})
}

func TestSlowFetchDownloadsObjectOnce(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const size = 2 * object.ChunkSize
		store := s.newSimulatedStore(size, lowerKey, testKey)
		s.startImport(s.t)
		s.requireContents(store.contents[lowerKey])
		time.Sleep(observationTime)
		store.sentBytes.Store(0)
		store.latency.Store(int64(2 * time.Second))
		s.requireContents(store.contents[testKey])
		require.EqualValues(s.t, size, store.sentBytes.Load())
	})
}

func TestWriteToVersionedBucketKeepsSourceObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		require.NoError(s.t, s.setVersioning("e", mainBucket, routing.VersioningEnabled))
		store := s.newSimulatedStore(100, lowerKey, testKey)
		s.startImport(s.t)
		written := s.putKey(testKey, 100)
		page, err := s.newClientVia(time.Second).dispatcher.List(s.t.Context(), mainBucket, dispatch.ListOptions{Prefix: testKey, IncludeVersions: true})
		require.NoError(s.t, err)
		require.Len(s.t, page.Items, 2)
		require.Equal(s.t, [][16]byte{written.md5, store.contents[testKey].md5}, [][16]byte{page.Items[0].MD5, page.Items[1].MD5})
	})
}

func TestImportStoresNoCorruptObject(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, "b", testKey)
		store.isCorrupt.Store(true)
		s.startImport(s.t)
		failed := s.finishImport(s.t, store)
		require.Equal(s.t, []any{adminapi.ImportFailed, int64(3)}, []any{failed.State, failed.FailedCount})
		require.Contains(s.t, failed.Failures[2], `key "key": the body has ETag`)
		s.requireReadRefused()

		store.isCorrupt.Store(false)
		store.isFlaky.Store(true)
		s.startImport(s.t)
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
		s.requireContents(slices.Collect(maps.Values(store.contents))...)
	})
}

func TestImportResumesAfterCrashAndStops(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, "b", "c", "d")
		store.listLimit.Store(2)
		s.startImport(s.t)
		waitForCount := func(count int64) {
			s.waitForCondition("objects are handled", func() bool {
				current, err := s.newOperatorClient().GetImport(s.t.Context(), mainBucket)
				return err == nil && current.HandledCount == count
			})
		}
		waitForCount(2)
		s.crashMachines(s.names...)
		s.healCluster()
		store.listLimit.Store(3)
		waitForCount(3)
		require.EqualValues(s.t, 300, store.sentBytes.Load())
		stopped, err := s.newOperatorClient().StopImport(s.t.Context(), mainBucket)
		require.NoError(s.t, err)
		require.Equal(s.t, adminapi.ImportStopped, stopped.State)
		_, err = s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), mainBucket, "d", dispatch.GetOptions{})
		require.Equal(s.t, wire.CodeNotFound, wire.GetCode(err))
	})
}

// A second worker, which has not noticed the end, saves the progress that it had loaded.
func TestLateProgressKeepsResultOfImport(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const progressKey = object.SubscriptionPrefix + "import"
		store, dispatcher := s.newSimulatedStore(100, lowerKey, testKey), s.getMachine("d").getNode().Dispatcher
		s.startImport(s.t)
		var running []byte
		s.waitForCheck(func() (err error) {
			running, err = assignment.LoadState(s.t.Context(), dispatcher, mainBucket, progressKey)
			return err
		})
		expected := s.finishImport(s.t, store)
		require.Equal(s.t, adminapi.ImportDone, expected.State)
		require.NoError(s.t, assignment.SaveState(s.t.Context(), dispatcher, mainBucket, progressKey, running, wire.Unconditional))
		require.Equal(s.t, expected, s.finishImport(s.t, store))
	})
}

// R24
func TestListingDuringImportIsCompleteOrRefused(t *testing.T) {
	runSplitScenario(t, func(s *scenario) {
		s.completeSplit(splitPoint, "dij")
		store := s.newSimulatedStore(100, lowerKey, "large/1", "large/2", "large/3", "large/4", "large/5", "small/1", "small/2", "small/3")
		s.startImport(s.t)
		lister := s.newClientVia(2 * time.Second)
		requireListing := func(options dispatch.ListOptions, expected ...string) {
			items, err := lister.listObjects(mainBucket, options)
			require.NoError(s.t, err)
			var keys []string
			for _, item := range items {
				keys = append(keys, item.Key)
			}
			require.Equal(s.t, expected, keys)
		}
		for _, options := range []dispatch.ListOptions{{}, {Delimiter: "/"}, {Prefix: "large/"}, {Prefix: "large/", IncludeVersions: true}} {
			_, err := lister.dispatcher.List(s.t.Context(), mainBucket, options)
			require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err), "%+v", options)
		}
		require.NoError(s.t, lister.writeObject(write{bucket: mainBucket, key: "small/2"}))
		s.putKey("new/1", 100)
		requireListing(dispatch.ListOptions{Prefix: "small/"}, "small/1", "small/3")
		requireListing(dispatch.ListOptions{Prefix: "new/"}, "new/1")

		store.isDown.Store(true)
		requireListing(dispatch.ListOptions{Prefix: "small/"}, "small/1", "small/3")
		for _, key := range []string{"", lowerKey, "other/"} {
			require.NoError(s.t, lister.dispatcher.ProbeSources(s.t.Context(), mainBucket, key))
		}
		_, err := lister.listObjects(mainBucket, dispatch.ListOptions{Prefix: "other/"})
		require.Equal(s.t, wire.CodeUnavailable, wire.GetCode(err))
		store.isDown.Store(false)

		store.listLimit.Store(6)
		s.waitForCheck(func() error {
			_, err := lister.listObjects(mainBucket, dispatch.ListOptions{Prefix: "large/"})
			return err
		})
		requireListing(dispatch.ListOptions{Prefix: "large/"}, "large/1", "large/2", "large/3", "large/4", "large/5")
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
		requireListing(dispatch.ListOptions{Delimiter: "/"}, lowerKey, "large/", "new/", "small/")
	})
}

func TestImportIsNotDoneAfterListingShrinks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, testKey)
		store.isCorrupt.Store(true)
		store.latency.Store(int64(time.Second))
		store.changePage = func(query s3import.ListQuery, page *s3import.ListPage) error {
			if query.Prefix == "" && store.sentBytes.Load() > 200 { // The first pass has begun to repeat its downloads.
				*page = s3import.ListPage{}
			}
			return nil
		}
		s.startImport(s.t)
		result := s.finishImport(s.t, store)
		require.Equal(s.t, adminapi.ImportFailed, result.State)
		require.Contains(s.t, result.Error, "has listed 2 before")
		store.isCorrupt.Store(false)
		store.latency.Store(0)
	})
}

func TestImportComparesKeysOfItsListings(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, "b", "c")
		store.listLimit.Store(3)
		var listingCount atomic.Int32
		store.changePage = func(query s3import.ListQuery, page *s3import.ListPage) error {
			if query.Prefix != "" {
				return nil
			}
			// The first is that of the command. The two of the first pass have equal totals, and each lacks another key.
			if number := int(listingCount.Add(1)); number == 2 || number == 3 {
				page.Objects = slices.Delete(page.Objects, number-1, number)
			}
			return nil
		}
		s.startImport(s.t)
		result := s.finishImport(s.t, store)
		require.Equal(s.t, []any{adminapi.ImportDone, int64(3)}, []any{result.State, result.CopiedCount})
	})
}

func TestImportRepeatsFailedPageOfListing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var keys []string
		for number := range int64(5 * simulatedPageSize) {
			keys = append(keys, formatNewKey(number+1))
		}
		store := s.newSimulatedStore(100, keys...)
		var requestCount atomic.Int32
		store.changePage = func(s3import.ListQuery, *s3import.ListPage) error {
			if requestCount.Add(1)%3 == 0 {
				return errStoreDown
			}
			return nil
		}
		s.startImport(s.t)
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
	})
}

func TestImportedObjectWithoutDateIsNew(t *testing.T) {
	runScenario(t, func(s *scenario) {
		store := s.newSimulatedStore(100, lowerKey, testKey)
		store.modifiedAt = time.Time{}
		s.startImport(s.t)
		found, err := s.newClientVia(time.Second).dispatcher.Get(s.t.Context(), mainBucket, testKey, dispatch.GetOptions{})
		require.NoError(s.t, err)
		require.WithinDuration(s.t, time.Now(), time.Unix(0, found.Entry.ModifiedAt), time.Hour)
		require.Equal(s.t, adminapi.ImportDone, s.finishImport(s.t, store).State)
	})
}

func TestImportOptionsNeedFinalizedCluster(t *testing.T) {
	runUnfinalizedScenario(t, func(s *scenario) {
		s.newSimulatedStore(100)
		_, err := s.newOperatorClient().StartImport(s.t.Context(), adminapi.ImportRequest{Name: mainBucket, Source: adminapi.ImportSource{ShouldSkipTags: true}})
		require.ErrorContains(s.t, err, "finalize the upgrade first")
	})
}

// The ordinary clients, faults, moves and splits run during an import. The history counts the source's objects as earlier puts.
func TestImportSeeds(t *testing.T) {
	for seed := range *importSeedCount {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) {
			t.Parallel()
			runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
				r := newRun(seed+1, runOptions{splitRate: .5})
				setCluster(r.cluster)
				require.NoError(t, r.setUpBuckets(mainBucket, scratchBucket))
				keys := slices.Clone(objectKeys[:r.profile.keyCount])
				for number := range int64(40) {
					keys = append(keys, formatNewKey(number+1))
				}
				store, stream := r.newSimulatedStore(1000, keys...), r.random.deriveStream()
				r.startImport(t)
				deadline := time.Now().Add(r.profile.duration)
				var actors sync.WaitGroup
				for range r.profile.clientCount {
					clients := newWorkload(r)
					actors.Go(func() { clients.runOperations(deadline) })
				}
				r.startDisturbances(&actors, deadline)
				for sleepUntil(deadline, stream.drawUniform(r.profile.duration/8)) {
					store.listLimit.Add(int64(stream.IntN(8)))
					store.latency.Store(int64(stream.drawHeavyTailed(time.Second)))
					store.isFlaky.Store(stream.drawEvent(.1))
				}
				store.latency.Store(0)
				r.removeFaults()
				actors.Wait()
				require.NoError(t, waitUntil(progressTimeout, r.advanceHealing))
				require.Equal(t, adminapi.ImportDone, r.finishImport(t, store).State)
				r.newKeyCount.Store(max(r.newKeyCount.Load(), 40))
				require.NoError(t, r.checkAvailability())
			})
		})
	}
}
