package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/app/node"
	"github.com/reelhouse/reelstore/internal/control/s3import"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// addStandbys creates standbys of the origin's bucket originName, until a node for which isSelected holds has workerCount workers.
// It returns a filter of that node's requests to the origin.
func (p *sitePair) addStandbys(originName string, workerCount int, isSelected func(*machine) bool) filter {
	request := adminapi.ReplicateRequest{OriginName: originName, Origin: clusterfile.File{AccessKey: accessKeyID, SecretKey: originSecretKey}}
	for _, name := range p.origin.names {
		request.Origin.Nodes = append(request.Origin.Nodes, clusterfile.Node{Address: name + portSuffix})
	}
	for index := 0; ; index++ {
		request.Name = fmt.Sprint("standby-", index)
		p.standby.waitForCheck(func() error {
			_, err := p.admin.ReplicateBucket(p.t.Context(), request)
			return err
		})
		time.Sleep(2 * time.Second)
		for _, host := range p.standby.machines {
			if isSelected(host) && len(host.getNode().Standbys.GetStatistics().LagByBucket) >= workerCount {
				return matchSender(standbyPrefix + host.name)
			}
		}
	}
}

// The stalled standby needs more bytes than a node buffers.
func TestStalledStandbyDoesNotDelayOthers(t *testing.T) {
	const stalledBucket, stalledKeyCount = "stalled", 330
	runSitePair(t, func(p *sitePair) {
		_, err := p.origin.newOperatorClient().CreateBucket(p.t.Context(), adminapi.CreateBucketRequest{Name: stalledBucket})
		require.NoError(p.t, err)
		worker := p.findWorker()
		p.addStandbys(stalledBucket, 2, func(host *machine) bool { return host == worker })
		exports := p.origin.network.dropMessages(matchRequests(wire.MethodExport), func(m *message) bool { return !matchBucket(p.origin.partitionID)(m) })
		writer, body := p.origin.newClient(dispatch.Options{}, false).dispatcher, make([]byte, object.MaxInlineSize)
		entry := dispatch.DescribeInlineBody(body)
		for index := range stalledKeyCount {
			entry.Key = fmt.Sprint("key-", index)
			_, err := writer.Write(p.t.Context(), stalledBucket, new(entry), body, dispatch.WriteOptions{})
			require.NoError(p.t, err)
		}
		p.origin.waitForCapture(exports)
		time.Sleep(time.Second)
		written := p.origin.putKey(testKey, 1000)
		time.Sleep(2 * time.Second)
		p.standby.requireContents(written)
	})
}

func TestStandbysOfOneNodeShareItsKeySlots(t *testing.T) {
	const workerCount, keyCount, maxSlotCount = 4, 400, 1536
	runSitePair(t, func(p *sitePair) {
		matchBusyNode := p.addStandbys(mainBucket, workerCount, func(*machine) bool { return true })
		p.origin.network.rejectMessages(matchStandby(), matchRequests(wire.MethodWatch), func(m *message) bool { return !matchBusyNode(m) })
		outage := p.origin.network.rejectMessages(matchBusyNode, matchRequests(wire.MethodWatch))
		for index := range keyCount {
			p.origin.putKey(fmt.Sprint("key-", index), 20)
		}
		var copyCount atomic.Int32
		p.origin.network.dropMessages(matchBusyNode, matchRequests(wire.MethodExport), func(m *message) bool {
			if !m.request.IsRetry {
				copyCount.Add(1)
			}
			return true
		})
		outage.releaseMessages()
		time.Sleep(wire.LongTimeout / 2) // No request has timed out yet.
		require.Greater(p.t, int(copyCount.Load()), keyCount)
		require.LessOrEqual(p.t, int(copyCount.Load()), maxSlotCount)
	})
}

// R22
func TestStandbyComparesRowsOfOneKeyOnceForManyDeletes(t *testing.T) {
	const versionCount, deletedCount = 30, 20
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		var ids []object.Version
		for range versionCount {
			ids = slices.Insert(ids, 0, p.addVersion(100))
		}
		p.waitForCatchUp()
		var headCount atomic.Int32
		heads := p.origin.network.holdMessages(matchStandby(), matchRequests(wire.MethodExport), func(m *message) bool {
			request := m.decodeRequest().(*wire.ExportRequest)
			isHead := request.Key == testKey && !request.IsHeadOnly
			if isHead && !m.request.IsRetry {
				headCount.Add(1)
			}
			return isHead
		})
		for _, id := range ids[versionCount-deletedCount:] {
			require.NoError(p.t, versionClient{p.origin.newClientVia(time.Second), mainBucket}.removeVersion(testKey, id))
			time.Sleep(3 * siteDelay) // Each delete is a batch of its own.
		}
		require.Equal(p.t, 1, int(headCount.Load()))
		heads.releaseMessages()
		p.waitForCatchUp()
		require.Equal(p.t, ids[:versionCount-deletedCount], p.listStandbyVersions())
	})
}

// The standby has two pages of rows. Only its copy of the head can find the changes, of which each page has some.
func TestSkippedHeadComparesEveryPageOfRows(t *testing.T) {
	const versionCount = 80
	runSitePair(t, func(p *sitePair) {
		require.NoError(p.t, p.origin.setVersioning("e", mainBucket, routing.VersioningEnabled))
		outage := p.origin.network.rejectMessages(matchStandby())
		var ids []object.Version
		for range versionCount {
			ids = slices.Insert(ids, 0, p.addVersion(20))
		}
		outage.releaseMessages()
		p.waitForCatchUp()
		later := p.skipHead(func() {
			defer p.origin.network.rejectMessages(matchStandby()).releaseMessages()
			for _, index := range []int{versionCount - 1, 66, 65, 64, 63, 5} {
				require.NoError(p.t, versionClient{p.origin.newClientVia(time.Second), mainBucket}.removeVersion(testKey, ids[index]))
				ids = slices.Delete(ids, index, index+1)
			}
		})
		require.Equal(p.t, slices.Insert(ids, 0, later), p.listStandbyVersions())
	})
}

// stalledStore is a simulatedStore that describes each key with stalledPrefix as a large object, whose download stalls.
type stalledStore struct {
	*simulatedStore
	stalledCount atomic.Int32
}

const stalledPrefix = "stalled-"

func (c *cluster) newStalledStore(stalledKeyCount int, otherKeys ...string) *stalledStore {
	for index := range stalledKeyCount {
		otherKeys = append(otherKeys, fmt.Sprint(stalledPrefix, index))
	}
	store := &stalledStore{simulatedStore: c.newSimulatedStore(100, otherKeys...)}
	c.importSource = store
	return store
}

func (s *stalledStore) DescribeObject(ctx context.Context, listed s3import.SourceObject) (*s3import.SourceObject, error) {
	if strings.HasPrefix(listed.Key, stalledPrefix) {
		listed.Size = 8 * object.ChunkSize
		return &listed, nil
	}
	return s.simulatedStore.DescribeObject(ctx, listed)
}

func (s *stalledStore) OpenObject(ctx context.Context, described *s3import.SourceObject, offset int64) (io.ReadCloser, error) {
	if strings.HasPrefix(described.Key, stalledPrefix) {
		s.stalledCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return s.simulatedStore.OpenObject(ctx, described, offset)
}

func TestLargeFetchesDoNotBlockSmallOnes(t *testing.T) {
	const largeCount = 60
	runScenario(t, func(s *scenario) {
		store := s.newStalledStore(largeCount, lowerKey, testKey)
		s.startImport(s.t)
		for index := range largeCount {
			_, err := s.newClientVia(100*time.Millisecond).getObject(mainBucket, fmt.Sprint(stalledPrefix, index), dispatch.GetOptions{})
			require.Error(s.t, err)
		}
		require.Less(s.t, int(store.stalledCount.Load()), largeCount, "some fetches wait for memory")
		s.requireContents(store.contents[testKey])
	})
}

// slowStore is a simulatedStore that takes a minute to describe an object.
type slowStore struct {
	*simulatedStore
	requestCount atomic.Int32
}

func (s *slowStore) DescribeObject(ctx context.Context, listed s3import.SourceObject) (*s3import.SourceObject, error) {
	s.requestCount.Add(1)
	select {
	case <-time.After(time.Minute):
		return s.simulatedStore.DescribeObject(ctx, listed)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestImportsOfOneNodeShareItsConnections(t *testing.T) {
	const keyCount = 64
	runScenario(t, func(s *scenario) {
		var keys []string
		for index := range keyCount {
			keys = append(keys, fmt.Sprint("key-", index))
		}
		store := &slowStore{simulatedStore: s.newSimulatedStore(100, keys...)}
		store.listLimit.Store(keyCount)
		s.importSource = store
		maxRequestCount := len(s.machines) * node.DefaultOutboundRequestLimit
		importCount := maxRequestCount/keyCount + 1
		for index := range importCount {
			s.waitForCheck(func() error {
				_, err := s.newOperatorClient().StartImport(s.t.Context(), adminapi.ImportRequest{Name: fmt.Sprint("import-", index)})
				return err
			})
		}
		time.Sleep(10 * time.Second)
		require.GreaterOrEqual(s.t, int(store.requestCount.Load()), keyCount)
		require.LessOrEqual(s.t, int(store.requestCount.Load()), maxRequestCount)
	})
}
