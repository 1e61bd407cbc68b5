package placer_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

const (
	modelKeyCount    = 3000
	nodeCapacity     = 800 // The load that saturates a node.
	transferDuration = 3 * time.Second
)

// modelBucket has modelKeyCount keys, each of which stands for an equal part of its objects.
type modelBucket struct {
	load                   float64
	cumulativeShares       []float64 // Of the load, by key.
	objectCount, byteCount int64
	// risingLag, unless it is 0, replaces the keys by ones that rise with time. Reads are up to that far behind the writes.
	risingLag time.Duration
}

func formatKey(index int) string { return fmt.Sprintf("%04d", index) }

// createZipfShares returns the cumulative shares of keys whose ranks are in random order.
func createZipfShares(skew float64) []float64 {
	shares, total := make([]float64, modelKeyCount+1), 0.0
	for index, rank := range rand.New(rand.NewPCG(1, 1)).Perm(modelKeyCount) {
		total += math.Pow(float64(rank+1), -skew)
		shares[index+1] = total
	}
	for index := range shares {
		shares[index] /= total
	}
	return shares
}

func findKeyRange(interval routing.Interval) (first, end int) {
	if interval.IsWhole() {
		return 0, modelKeyCount
	}
	find := func(key string) int {
		return sort.Search(modelKeyCount, func(index int) bool { return formatKey(index) >= key })
	}
	return find(interval.Start), find(cmp.Or(interval.End, "z"))
}

func (b *modelBucket) computeLoad(interval routing.Interval) float64 {
	if b.risingLag > 0 && interval.End == "" {
		return b.load
	} else if b.risingLag > 0 {
		return 0
	}
	first, end := findKeyRange(interval)
	return b.load * (b.cumulativeShares[end] - b.cumulativeShares[first])
}

// model is a fixture whose nodes report the loads of modelBuckets with noise, and whose transfers take transferDuration.
type model struct {
	*fixture
	random                *rand.Rand
	buckets               map[routing.PartitionID]*modelBucket
	nodeLoads             map[routing.NodeID]float64
	splitCount, moveCount int
	chooser               *placement.Chooser // If nil, new buckets get random nodes without cells.
}

func runModel(t *testing.T, nodeCount int, run func(*model)) {
	bubble.Run(t, func(t *testing.T) {
		m := &model{fixture: newFixture(t, nodeCount, placer.DefaultMovesPerNode), random: rand.New(rand.NewPCG(1, 1)), buckets: map[routing.PartitionID]*modelBucket{}}
		m.options.Sampler = m
		m.Placer = placer.New(m.options)
		run(m)
	})
}

func (m *model) addBucket(bucket modelBucket) routing.PartitionID {
	var nodeIDs []string
	for zone := range routing.CopyCount {
		nodeIDs = append(nodeIDs, fmt.Sprint("n", zone+routing.CopyCount*m.random.IntN(len(m.nodes)/routing.CopyCount)))
	}
	if bucket.cumulativeShares == nil {
		bucket.cumulativeShares = createZipfShares(0)
	}
	partitionID := m.addBuckets(1, nodeIDs...)
	if m.chooser != nil {
		destinations, err := m.chooser.ChooseSources()
		require.NoError(m, err)
		m.configs[partitionID], err = routing.NewConfig(partitionID, m.configs[partitionID].Name, 1, destinations, 0)
		require.NoError(m, err)
	}
	m.buckets[partitionID] = &bucket
	return partitionID
}

func (m *model) SampleObjects(_ context.Context, config *routing.Config, _ routing.Set, _ int64) (*keysample.Reply, error) {
	bucket, reply := m.buckets[config.GetBucketID()], new(keysample.Reply)
	first, end := findKeyRange(config.Interval)
	for index := first; index < end; index++ {
		reply.Samples = append(reply.Samples, keysample.Sample{RoutingKey: formatKey(index), Weight: 1})
	}
	reply.ObjectCount, reply.ByteCount = bucket.objectCount*int64(end-first)/modelKeyCount, bucket.byteCount*int64(end-first)/modelKeyCount
	return reply, nil
}

func (m *model) SampleRequests(_ context.Context, config *routing.Config, _ []routing.Destination) (samples []keysample.Sample) {
	const sampleCount = 1000
	bucket, random := m.buckets[config.GetBucketID()], rand.New(rand.NewPCG(uint64(time.Now().Unix()), 1))
	first, end := findKeyRange(config.Interval)
	for index := range sampleCount {
		sample := keysample.Sample{Weight: bucket.computeLoad(config.Interval) / sampleCount, Age: keysample.Window * time.Duration(index) / sampleCount}
		if bucket.risingLag == 0 {
			share := bucket.cumulativeShares[first] + random.Float64()*(bucket.cumulativeShares[end]-bucket.cumulativeShares[first])
			sample.RoutingKey = formatKey(sort.SearchFloat64s(bucket.cumulativeShares, share) - 1)
		} else {
			writtenAt := time.Now().Add(-sample.Age)
			if sample.IsWrite = index%4 == 0; !sample.IsWrite {
				writtenAt = writtenAt.Add(-time.Duration(random.Int64N(int64(bucket.risingLag))))
			}
			sample.RoutingKey = fmt.Sprint(writtenAt.UnixNano())
		}
		if config.Interval.Contains(sample.RoutingKey) {
			samples = append(samples, sample)
		}
	}
	return samples
}

func (m *model) updateReports() {
	loads := map[routing.NodeID]map[routing.PartitionID]float64{}
	m.nodeLoads = map[routing.NodeID]float64{}
	for nodeID, node := range m.view {
		loads[nodeID], m.nodeLoads[nodeID], node.Copies = map[routing.PartitionID]float64{}, 0, map[routing.PartitionID]monitor.CopyReport{}
	}
	for _, config := range m.configs {
		bucket := m.buckets[config.GetBucketID()]
		first, end := findKeyRange(config.Interval)
		load, serving := bucket.computeLoad(config.Interval), config.GetOldSet()
		cellmates := config.SelectCellmates(serving)
		if load > routing.CopyCount*nodeCapacity { // Clients turn to the third copy too.
			cellmates = 0
		}
		for index := range serving.All() {
			nodeID, copyLoad := config.Sources[index].NodeID, load*placement.ComputeLoadShare(index, serving.Count(), cellmates)
			loads[nodeID][config.PartitionID] = copyLoad * (1 + 0.05*m.random.NormFloat64())
			m.nodeLoads[nodeID] += copyLoad
			m.view[nodeID].Copies[config.PartitionID] = monitor.CopyReport{ConfigVersion: config.Version, HasData: true,
				ObjectCount: bucket.objectCount * int64(end-first) / modelKeyCount, ByteCount: bucket.byteCount * int64(end-first) / modelKeyCount}
		}
	}
	for nodeID, node := range m.view {
		node.Report.Demand = monitor.NewDemand(loads[nodeID], min(m.nodeLoads[nodeID]/nodeCapacity, 1))
	}
}

func (m *model) finishTransfers() {
	isDue := func(record routing.MoveRecord) bool {
		return time.Since(time.Unix(0, record.RequestedAt)) >= transferDuration
	}
	for _, config := range slices.Collect(maps.Values(m.configs)) {
		if record := config.Move; config.IsMoving() && isDue(record) {
			record.EndedAt = time.Now().UnixNano()
			m.configs[config.PartitionID] = config.EnterJoint(record.EndedAt).CommitMove(record)
			m.moveCount++
		} else if config.IsSplitting() && isDue(config.Split.Record) {
			committed, err := config.EnterJointSplit().CommitSplit(config.Split.Record)
			require.NoError(m, err)
			m.configs[config.PartitionID], m.configs[config.Split.ChildID] = committed.SettleSplit(), committed.Split.Child
			m.splitCount++
		}
	}
}

// runFor runs one pass a second.
func (m *model) runFor(duration time.Duration) {
	for range duration / time.Second {
		m.finishTransfers()
		m.updateReports()
		m.RunPass(m.Context())
		m.WaitForSearches()
		time.Sleep(time.Second)
	}
}

func (m *model) getSortedLoads() []float64 { return slices.Sorted(maps.Values(m.nodeLoads)) }

// measureCellShare returns the part of the load whose partitions have two sources in one cell.
func (m *model) measureCellShare() float64 {
	var cellLoad, totalLoad float64
	for _, config := range m.configs {
		load := m.buckets[config.GetBucketID()].computeLoad(config.Interval)
		if totalLoad += load; config.SelectCellSources() != 0 {
			cellLoad += load
		}
	}
	return cellLoad / totalLoad
}

func (m *model) listSplitting() []*routing.Config {
	return slices.DeleteFunc(slices.Collect(maps.Values(m.configs)), func(config *routing.Config) bool { return !config.IsSplitting() })
}

func (m *model) updateLimits(request adminapi.LimitsRequest) {
	_, err := m.UpdateLimits(m.Context(), &request)
	require.NoError(m, err)
}

// addMainJob adds buckets of Zipf popularity that keep the mean node 45% busy.
func (m *model) addMainJob(bucketCount int) {
	shares, total := createZipfShares(0.99), 0.0
	for rank := range bucketCount {
		total += math.Pow(float64(rank+1), -0.99)
	}
	for rank := range bucketCount {
		m.addBucket(modelBucket{load: 0.45 * nodeCapacity * float64(len(m.nodes)) * math.Pow(float64(rank+1), -0.99) / total, cumulativeShares: shares})
	}
}

func TestMainJobIsBalancedWithinThreeMinutesAndStaysSo(t *testing.T) {
	for index, nodeCount := range []int{12, 36, 60, 90, 36} {
		runModel(t, nodeCount, func(m *model) {
			if usesCells := index == 4; usesCells {
				m.chooser = placement.NewChooser(m.TakeSnapshot().ListCandidates(), m.random)
			}
			m.addMainJob(20 * nodeCount)
			m.runFor(time.Second)
			before := m.getSortedLoads()
			m.runFor(3 * time.Minute)
			after, changeCount := m.getSortedLoads(), m.splitCount+m.moveCount
			m.Logf("%d nodes: busiest/median from %.2f to %.2f, after %d splits and %d moves; %.2f of the load in cells", nodeCount,
				before[nodeCount-1]/before[nodeCount/2], after[nodeCount-1]/after[nodeCount/2], m.splitCount, m.moveCount, m.measureCellShare())
			assert.Less(m, after[nodeCount-1], 1.3*after[nodeCount/2])
			assert.Less(m, m.splitCount, nodeCount)
			if m.chooser != nil {
				assert.Greater(m, m.measureCellShare(), 0.75)
			}
			m.runFor(3 * time.Minute)
			assert.LessOrEqual(m, m.splitCount+m.moveCount-changeCount, 1+nodeCount/10, "noise must not keep copies moving")
		})
	}
}

func TestImportOfOneBucketAfterAnotherMovesNothing(t *testing.T) {
	const concurrency, stepCount = 40, 15
	runModel(t, 36, func(m *model) {
		var bucketIDs []routing.PartitionID
		for range concurrency * stepCount {
			bucketIDs = append(bucketIDs, m.addBucket(modelBucket{}))
		}
		for imported := range slices.Chunk(bucketIDs, concurrency) {
			for _, load := range []float64{0.5 * nodeCapacity, 0} {
				for _, bucketID := range imported {
					m.buckets[bucketID].load = load
				}
				if load > 0 {
					m.runFor(20 * time.Second)
				}
			}
		}
		assert.Zero(m, m.moveCount)
	})
}

func TestSuddenlyHotBucketIsSpreadWithinAMinute(t *testing.T) {
	runModel(t, 24, func(m *model) {
		m.addBucket(modelBucket{load: 10 * nodeCapacity})
		m.runFor(time.Minute)
		assert.Less(m, slices.Max(m.getSortedLoads()), 0.8*nodeCapacity)
		m.runFor(10 * time.Minute)
		assert.Less(m, m.splitCount, 32)
	})
}

func TestBucketSplitsWhileCacheNodesShieldItsSources(t *testing.T) {
	runModel(t, 12, func(m *model) {
		config := m.configs[m.addBucket(modelBucket{load: 4 * nodeCapacity})]
		m.updateReports()
		for nodeID, node := range m.view {
			if node.Report.Demand = monitor.NewDemand(nil, 0.15); config.FindSource(nodeID) == nil {
				node.Report.Demand = monitor.NewDemand(map[routing.PartitionID]float64{config.PartitionID: 0.45 * nodeCapacity}, 0.45)
			}
		}
		for range 10 {
			m.RunPass(m.Context())
			time.Sleep(time.Second)
		}
		assert.Len(m, m.listSplitting(), 1)
	})
}

func TestReportsFromBeforeASplitCauseNoSecondOne(t *testing.T) {
	runModel(t, 12, func(m *model) {
		partitionID := m.addBucket(modelBucket{load: 4 * nodeCapacity})
		for range 10 {
			if m.runFor(time.Second); m.configs[partitionID].IsSplitting() {
				break
			}
		}
		time.Sleep(transferDuration)
		m.finishTransfers()
		require.Equal(m, 1, m.splitCount)
		for range 2 {
			m.RunPass(m.Context())
			time.Sleep(time.Second)
		}
		assert.Empty(m, m.listSplitting())
	})
}

func TestNothingSplitsWithoutGain(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount, maxSplitCount int
		bucket                   modelBucket
	}{
		"idle sources":             {24, 0, modelBucket{load: 0.8 * nodeCapacity}},
		"too few nodes":            {5, 0, modelBucket{load: 10 * nodeCapacity}},
		"all nodes equally loaded": {6, 1, modelBucket{load: 30 * nodeCapacity}},
		"viral key":                {24, 0, modelBucket{load: 10 * nodeCapacity, cumulativeShares: createZipfShares(4)}},
		"rising keys":              {24, 0, modelBucket{load: 10 * nodeCapacity, risingLag: time.Millisecond}},
		"reads behind rising keys": {24, 7, modelBucket{load: 10 * nodeCapacity, risingLag: time.Minute}},
	} {
		runModel(t, test.nodeCount, func(m *model) {
			m.addBucket(test.bucket)
			m.runFor(10 * time.Minute)
			assert.LessOrEqual(m, m.splitCount, test.maxSplitCount, name)
			assert.Zero(m, m.moveCount, name)
		})
	}
}

func TestLoadThatFluctuatesAroundTheThresholdSplits(t *testing.T) {
	runModel(t, 12, func(m *model) {
		bucket := m.buckets[m.addBucket(modelBucket{})]
		for range 5 {
			bucket.load = 0.4 * routing.CopyCount * nodeCapacity
			m.runFor(4 * time.Second)
			bucket.load = 0.25 * routing.CopyCount * nodeCapacity
			m.runFor(time.Second)
		}
		assert.Equal(m, 1, m.splitCount)
	})
}

func TestShortBurstSplitsNothing(t *testing.T) {
	runModel(t, 12, func(m *model) {
		bucket := m.buckets[m.addBucket(modelBucket{})]
		for range 10 {
			bucket.load = 2 * nodeCapacity
			m.runFor(10 * time.Second)
			bucket.load = 0
			m.runFor(time.Second)
		}
		assert.Zero(m, m.splitCount)
	})
}

func TestLargePartitionsSplit(t *testing.T) {
	for name, test := range map[string]struct {
		bucket         modelBucket
		diskBytes      int64
		partitionCount int
	}{
		"thumbnails":            {modelBucket{objectCount: 3_000_000, byteCount: 3e9}, 1 << 40, 16},
		"large disks":           {modelBucket{objectCount: 30_000, byteCount: 200 << 30}, 1 << 44, 4},
		"a sixteenth of a disk": {modelBucket{objectCount: 30_000, byteCount: 400 << 20}, 1 << 30, 8},
		"small":                 {modelBucket{objectCount: 290_000, byteCount: 2e9}, 1 << 40, 1},
		"one large object":      {modelBucket{objectCount: 1, byteCount: 200 << 30}, 1 << 40, 1},
	} {
		runModel(t, 12, func(m *model) {
			for _, node := range m.view {
				node.Report.DiskFreeBytes = test.diskBytes
			}
			m.addBucket(test.bucket)
			m.runFor(2 * time.Minute)
			assert.Len(m, m.configs, test.partitionCount, name)
			for nodeID, node := range m.view {
				assert.LessOrEqual(m, len(node.Copies), test.partitionCount/4+1, "%s: node %s", name, nodeID)
			}
		})
	}
}

func TestLimitsControlSplits(t *testing.T) {
	runModel(t, 6, func(m *model) {
		for range 4 {
			m.addBucket(modelBucket{objectCount: 400_000})
		}
		m.updateLimits(adminapi.LimitsRequest{AreSplitsDisabled: new(true)})
		m.runFor(time.Minute)
		m.updateLimits(adminapi.LimitsRequest{AreSplitsDisabled: new(false), MovesPerNode: new(0)})
		m.runFor(time.Minute)
		m.updateLimits(adminapi.LimitsRequest{MovesPerNode: new(1), SplitObjects: new(int64(500_000))})
		m.runFor(time.Minute)
		require.Zero(m, m.splitCount)

		m.updateLimits(adminapi.LimitsRequest{SplitObjects: new(int64(0))})
		for range 60 {
			m.runFor(time.Second)
			require.LessOrEqual(m, len(m.listSplitting()), 1, "a split occupies all six nodes")
		}
		require.Equal(m, 4, m.splitCount)

		m.buckets[2].load = 300
		m.updateLimits(adminapi.LimitsRequest{SplitLoad: new(int64(100))})
		m.runFor(time.Minute)
		require.Equal(m, 6, m.splitCount, "a set load applies to idle nodes too")

		_, err := m.UpdateLimits(m.Context(), &adminapi.LimitsRequest{SplitBytes: new(int64(10))})
		require.ErrorContains(m, err, "at least 1048576 bytes")
	})
}

func TestDisabledLoadMovesDoNotHappen(t *testing.T) {
	runModel(t, 12, func(m *model) {
		m.addMainJob(240)
		m.updateLimits(adminapi.LimitsRequest{AreLoadMovesDisabled: new(true)})
		m.runFor(time.Minute)
		assert.Zero(m, m.moveCount)
	})
}

func TestSplitKeepsThePartitionsZones(t *testing.T) {
	runModel(t, 9, func(m *model) {
		config := m.configs[m.addBucket(modelBucket{objectCount: 400_000})]
		for nodeID, node := range m.view {
			node.Report.IsNearlyFull = m.nodes[string(nodeID)].Zone == "0" && config.FindSource(nodeID) == nil
		}
		m.runFor(time.Minute)
		assert.Zero(m, m.splitCount)
	})
}

func TestSplitIsAbortedIfItsChildLosesANode(t *testing.T) {
	for expectedReason, breakNode := range map[string]func(*model, routing.NodeID){
		"draining": func(m *model, nodeID routing.NodeID) {
			m.updateDrain(adminapi.DrainRequest{NodeID: nodeID})
			assert.False(m, m.measureDrain(string(nodeID)).IsDone)
		},
		"dead": func(m *model, nodeID routing.NodeID) { m.view[nodeID].DownSince = time.Now().Add(-deadTimeout) },
		"nearly full": func(m *model, nodeID routing.NodeID) {
			m.view[nodeID].Report.IsNearlyFull, m.view[nodeID].FullSince = true, time.Now().Add(-time.Minute)
		},
	} {
		runModel(t, 9, func(m *model) {
			partitionID := m.addBucket(modelBucket{objectCount: 400_000})
			m.runFor(2 * time.Second)
			nodeID := m.configs[partitionID].Split.Sources[0].NodeID
			breakNode(m, nodeID)
			for second := 0; second < 30 && m.configs[partitionID].IsSplitting(); second++ {
				m.runFor(time.Second)
			}
			require.Contains(m, m.configs[partitionID].Split.Record.AbortReason, expectedReason)
			m.runFor(time.Minute)
			require.Equal(m, 1, m.splitCount)
			assert.Empty(m, m.view[nodeID].Copies)
		})
	}
}

func TestAbortedSplitIsRepeatedWithBackoff(t *testing.T) {
	runModel(t, 9, func(m *model) {
		partitionID := m.addBucket(modelBucket{objectCount: 400_000})
		m.runFor(2 * time.Second)
		for index, reason := range []string{"a restart", "a restart", routing.OperatorAbortReason} {
			cooldown := []time.Duration{4 * time.Second, 8 * time.Second, time.Minute}[index]
			aborted, err := m.configs[partitionID].AbortSplit(reason, time.Now().UnixNano())
			require.NoError(m, err)
			m.configs[partitionID] = aborted
			m.runFor(cooldown - time.Second)
			require.False(m, m.configs[partitionID].IsSplitting(), "abort %d", index)
			m.runFor(3 * time.Second)
			require.True(m, m.configs[partitionID].IsSplitting(), "abort %d", index)
		}
	})
}

func TestDrainWaitsForASplitAndThenMovesItsParent(t *testing.T) {
	runModel(t, 9, func(m *model) {
		partitionID := m.addBucket(modelBucket{objectCount: 400_000})
		m.runFor(2 * time.Second)
		nodeID := m.configs[partitionID].Sources[0].NodeID
		m.updateDrain(adminapi.DrainRequest{NodeID: nodeID})
		require.Empty(m, m.runPass())
		assert.Contains(m, m.measureDrain(string(nodeID)).WaitReason, "moves after its split")
		m.runFor(time.Minute)
		assert.Equal(m, 1, m.splitCount)
		assert.Empty(m, m.view[nodeID].Copies)
	})
}
