package placer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

const (
	maxRunningSearchCount = 64
	maxSampledNodeCount   = 16
	// The result of a search holds for searchLifetime, or for scanCostFactor times as long as its scan took.
	searchLifetime = 3 * time.Second
	scanCostFactor = 10
	// minSplitFill is the size that the smaller part of a split by size must have, as a multiple of the limit. A
	// partition that one large object fills does not split for the few others.
	minSplitFill = 0.1
)

// Sampler is keysample.Client.
type Sampler interface {
	SampleObjects(ctx context.Context, config *routing.Config, sources routing.Set, objectWeight int64) (*keysample.Reply, error)
	SampleRequests(ctx context.Context, config *routing.Config, nodes []routing.Destination) []keysample.Sample
}

// pointQuery asks for the split point of a partition.
type pointQuery struct {
	config    *routing.Config
	isBySize  bool
	sizeLimit sizeLimit
	hotLoad   float64 // Unless isBySize is set: the load at which the writes alone justify a split.
}

type searchKey struct {
	partitionID routing.PartitionID
	interval    routing.Interval
	isBySize    bool
}

func (q pointQuery) getKey() searchKey {
	return searchKey{q.config.PartitionID, q.config.Interval, q.isBySize}
}

// pointSearch is the state of a pointQuery. A scan can take seconds, so no pass waits for it.
type pointSearch struct {
	isDone, isFound bool
	point           keysample.Point
	byteCount       int64 // On disk, if the search was by size.
	expiresAt       time.Time
}

// policyMemory is what the passes remember for splits and for moves by load. A new leader starts without it.
type policyMemory struct {
	searches        map[searchKey]*pointSearch
	abortBackoffs   map[routing.PartitionID]abortBackoff
	overloadedSince map[routing.NodeID]time.Time
	loadedSince     map[routing.PartitionID]time.Time // By bucket: since when every pass has seen requests for it.
	relievedAt      time.Time                         // Of the last split or move by load.
	plannedAt       time.Time
	hasWork         bool      // At plannedAt.
	undersizedAt    time.Time // When every partition was last found within the size limit.
}

func (m *policyMemory) findSearch(query pointQuery) *pointSearch { return m.searches[query.getKey()] }

func (m *policyMemory) dropSearch(query pointQuery) { delete(m.searches, query.getKey()) }

func (m *policyMemory) dropExpiredSearches(now time.Time) {
	maps.DeleteFunc(m.searches, func(_ searchKey, search *pointSearch) bool { return search.isDone && now.After(search.expiresAt) })
}

// startSearches answers queries in the background. The caller holds p.mutex.
func (p *Placer) startSearches(ctx context.Context, snapshot *monitor.Snapshot, queries []pointQuery) {
	for _, query := range queries[:min(len(queries), maxRunningSearchCount-p.runningSearchCount)] {
		p.memory.searches[query.getKey()] = new(pointSearch)
		p.runningSearchCount++
		p.searchGroup.Go(func() {
			result, scanDuration := p.searchPoint(ctx, snapshot, query)
			result.isDone, result.expiresAt = true, time.Now().Add(max(searchLifetime, scanCostFactor*scanDuration))
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.memory.searches[query.getKey()] = &result
			p.runningSearchCount--
		})
	}
}

// WaitForSearches returns when the searches for split points that earlier passes started have ended.
func (p *Placer) WaitForSearches() { p.searchGroup.Wait() }

// searchPoint returns a scanDuration of 0 unless it has completed a scan of the objects.
func (p *Placer) searchPoint(ctx context.Context, snapshot *monitor.Snapshot, query pointQuery) (result pointSearch, scanDuration time.Duration) {
	config, startedAt := query.config, time.Now()
	if !query.isBySize {
		return chooseLoadPoint(query, p.options.Sampler.SampleRequests(ctx, config, listReceivingNodes(snapshot, config.PartitionID))), 0
	}
	reply, err := p.options.Sampler.SampleObjects(ctx, config, snapshot.SelectVoters(config), query.sizeLimit.byteCount/query.sizeLimit.objectCount)
	if err != nil {
		if ctx.Err() == nil {
			p.options.Logger.Warn("placer could not find a split point", "error", err)
		}
		return pointSearch{}, 0
	}
	return chooseSizePoint(query, reply), time.Since(startedAt)
}

// listReceivingNodes returns the nodes that receive the most requests for a partition, as sources or as cache nodes.
func listReceivingNodes(snapshot *monitor.Snapshot, partitionID routing.PartitionID) (nodes []routing.Destination) {
	getLoad := func(node routing.Destination) float64 {
		return snapshot.GetNode(node.NodeID).GetPartitionLoad(partitionID)
	}
	for _, record := range snapshot.Nodes {
		if getLoad(record.Destination) > 0 {
			nodes = append(nodes, record.Destination)
		}
	}
	slices.SortFunc(nodes, func(left, right routing.Destination) int { return cmp.Compare(getLoad(right), getLoad(left)) })
	return nodes[:min(len(nodes), maxSampledNodeCount)]
}

// chooseSizePoint checks the size again, because a copy's report includes the rows of its last child until they are removed.
func chooseSizePoint(query pointQuery, reply *keysample.Reply) pointSearch {
	stored := monitor.Load{ObjectCount: reply.ObjectCount, ByteCount: reply.ByteCount}
	fill, points := query.sizeLimit.computeFill(stored), keysample.ChoosePoints(query.config.Interval, reply.Samples, 2)
	if fill <= 1 || len(points) == 0 || fill*min(points[0].ChildShare, 1-points[0].ChildShare) < minSplitFill {
		return pointSearch{}
	}
	return pointSearch{isFound: true, point: points[0], byteCount: stored.EstimateDiskBytes()}
}

// chooseLoadPoint divides the writes if nothing divides all requests. Cache nodes can take the reads of a viral key, but no writes.
func chooseLoadPoint(query pointQuery, samples []keysample.Sample) (search pointSearch) {
	if search.point, search.isFound = keysample.ChooseRequestPoint(query.config.Interval, samples); !search.isFound {
		if writes := keysample.SelectWrites(samples); keysample.SumWeights(writes) > query.hotLoad {
			search.point, search.isFound = keysample.ChooseRequestPoint(query.config.Interval, writes)
		}
	}
	return search
}
