package workload

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

// createSplitConfigs returns the configs of a split at point from nodes a, b, c to d, e, f, which is requested at 10 and
// commits at 30: the first, pending, joint and committed one.
func createSplitConfigs(t *testing.T, point string) []*routing.Config {
	var destinations []routing.Destination
	for _, name := range strings.Split("abcdef", "") {
		destinations = append(destinations, routing.Destination{NodeID: routing.NodeID(name), Address: name, Incarnation: 1})
	}
	first, err := routing.NewConfig(7, "run-a", 1, destinations[:3], 1)
	require.NoError(t, err)
	pending, err := first.StartSplit(point, destinations[3:], 10)
	require.NoError(t, err)
	committed, err := pending.EnterJointSplit().CommitSplit(routing.MoveRecord{RequestedAt: 10, EndedAt: 30})
	require.NoError(t, err)
	return []*routing.Config{first, pending, pending.EnterJointSplit(), committed}
}

// createSplitRun returns a run whose load starts at 5, and which saw the configs of createSplitConfigs at 0, 11, 22 and 33.
func createSplitRun(t *testing.T, document string) (*run, *bucket) {
	workload := parseWorkload(t, `
duration = "1s"
rate = 1
mix = { get = 1 }
buckets = [{ name = "a", objects = 1000, size = { mean = 100 } }]
clients = [{ count = 1 }]
`+document)
	r := &run{workload: workload, catalog: newCatalog(workload, "run", 1), createdAt: time.Unix(0, 0)}
	r.loadStart.Store(new(time.Unix(0, 5)))
	for index, config := range createSplitConfigs(t, r.catalog.hottest.formatKey(100)) {
		r.catalog.hottest.addConfig(config, int64(11*index))
	}
	return r, r.catalog.hottest
}

func TestPartitionInheritsConfigsSeenInAnyOrder(t *testing.T) {
	configs := createSplitConfigs(t, "m")
	for _, order := range [][]int{{0, 1, 2, 3}, {3, 2, 1, 0}, {1, 3, 0, 2}} {
		target := new(bucket)
		target.addRoot(1)
		for _, index := range order {
			require.True(t, target.addConfig(configs[index], 0))
		}
		require.True(t, target.hasCompleteMap())
		for key, expected := range map[string]*routing.Config{"a": configs[3], "m": configs[3].Split.Child} {
			log := &target.findKeyPartition(key).configs
			require.Len(t, log.listConfigs(), 4)
			require.Same(t, expected, log.getNewest())
		}
	}
	incomplete := new(bucket)
	incomplete.addRoot(1)
	incomplete.addConfig(configs[3].SettleSplit(), 0)
	require.False(t, incomplete.hasCompleteMap())
}

func TestStaleClientIsPinnedPerKey(t *testing.T) {
	_, target := createSplitRun(t, "")
	log := &target.listPartitions()[1].configs
	require.Equal(t, routing.SplitJoint, log.findStaleConfig(log.getNewest(), 1, 5).GetSplitStep())
	require.EqualValues(t, 1, log.findStaleConfig(log.getNewest(), 1000, 5).Version)
	require.Same(t, log.getNewest(), log.findStaleConfig(log.getNewest(), 1000, 40), "the split ended in the warm-up")
}

func TestFaultAffectsOnlyTheKeysOnItsNode(t *testing.T) {
	r, target := createSplitRun(t, "")
	parent, child := target.listPartitions()[0], target.listPartitions()[1]
	require.Greater(t, r.findResidence(parent, "a").end, time.Hour)
	require.Greater(t, r.findResidence(parent, "d").start, time.Hour)
	require.Equal(t, r.convertInterval(0, 33).end, r.findResidence(child, "a").end)
	require.Equal(t, r.convertInterval(10, 0).start, r.findResidence(child, "d").start)
	require.Equal(t, []timeSpan{{10, 30}}, parent.configs.listSplits(5, 99))
	require.Equal(t, []timeSpan{{10, 33}}, child.configs.listSplits(5, 99))
	require.Empty(t, parent.configs.listSplits(40, 99))
	require.True(t, isOutageCertain(parent, []routing.NodeID{"a", "b"}, history.Outage{Start: 25, End: 50}))
	require.False(t, isOutageCertain(child, []routing.NodeID{"a", "b"}, history.Outage{Start: 25, End: 50}))
}

func TestPlanChoosesVictimsAndMovesByPartition(t *testing.T) {
	r, target := createSplitRun(t, `events = [{ at = "0s", action = "pause", node = "busiest" }, { at = "0s", action = "move", bucket = "a" }]`)
	var nodes []clusterfile.Node
	for _, name := range strings.Split("abcdef", "") {
		nodes = append(nodes, clusterfile.Node{ID: name})
	}
	events, err := newPlanner(r.workload, r.catalog, nodes, nil).planEvents(r.workload)
	require.NoError(t, err)
	require.Contains(t, "def", events[0].node, "the child has nine tenths of the keys")
	require.Len(t, events[1].moves, 2)
	for index, move := range events[1].moves {
		require.Contains(t, []string{"abc", "def"}[index], move.from)
		require.Equal(t, []int{100, 900}[index], target.estimateObjectCount(move.keys))
	}
}

func TestUploadKeysHaveTheirOrder(t *testing.T) {
	for order, isSorted := range map[string]bool{spec.SequentialKeys: false, spec.RandomKeys: false, spec.TimeOrderedKeys: true} {
		var keys []string
		for index := range 20 {
			keys = append(keys, formatUploadKey(order, uint64(index%2), index/2))
			time.Sleep(time.Microsecond)
		}
		require.Equal(t, isSorted, slices.IsSorted(keys), order)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(keys))), len(keys), order)
	}
}

const splitWorkload = noSpeedLimits + `
duration = "5s"
rate = 300
mix = { get = 4, recent_get = 1, list = 0.5, upload = 2, overwrite = 2, conditional = 1, delete = 1 }
clients = [{ count = 10, share = 3, stale_fraction = 0.5, versions_behind = [1, 1000] }, { count = 2, protocol = "s3", attempt_timeout = "1s" }]
`

func TestRunWithSplitsMovesAndFaults(t *testing.T) {
	for _, partitioning := range []string{"range", "hash"} {
		t.Run(partitioning, func(t *testing.T) {
			workload := parseWorkload(t, splitWorkload+`
cluster = { nodes = 9, automatic_splits = false }
buckets = [{ name = "a", objects = 200, size = { mean = 1000 }, partitions = 3, upload_keys = "random" }, { name = "b", objects = 200, size = { mean = 1000 } }]
events = [
  { at = "0s", action = "split", bucket = "b", partitions = 4 },
  { at = "1s", action = "move", bucket = "a" },
  { at = "3s", action = "move", bucket = "b" },
  { at = "4s", action = "pause", node = "busiest", bucket = "a", duration = "500ms" },
]`)
			workload.SetPartitions(0, partitioning, "")
			summary, err := Run(t.Context(), workload, Options{Binary: binaryPath, Directory: t.TempDir(), Logf: t.Logf})
			require.NoError(t, err)
			var text strings.Builder
			summary.Print(&text, false)
			require.NoError(t, summary.GetError(), text.String())
			requireAllPromisesHeld(t, summary.Check)
			load := summary.Load
			require.Contains(t, text.String(), "Partitions of the 2 buckets: 4 at the start and 7 at the end, 4 of them in b.")
			require.EqualValues(t, 7, summary.Check.Verdicts[history.PromiseConvergence].CheckedCount)
			require.GreaterOrEqual(t, len(load.Moves), 4, text.String())
			require.Positive(t, load.Events[0].Affected.GetCount(), text.String())
			require.Positive(t, load.Splitting.GetCount(), text.String())
			require.Positive(t, load.ComputeMedianCores())
		})
	}
}

// The test splits the bucket in the warm-up, as the cluster's policy may. No shard's first plan knows the child.
func TestShardsFollowASplitThatTheyDidNotRequest(t *testing.T) {
	cluster, err := localcluster.Start(t.Context(), localcluster.Options{Binary: binaryPath, NodeCount: 7})
	require.NoError(t, err)
	defer func() { require.NoError(t, cluster.Destroy()) }()
	workload := parseWorkload(t, splitWorkload+`
warmup = "4s"
buckets = [{ name = "a", objects = 200, size = { mean = 1000 } }]
events = [{ at = "1s", action = "move", bucket = "a" }]`)
	const shardCount = 2
	directory, isLoadStarting := t.TempDir(), make(chan struct{})
	var shards errgroup.Group
	var paths []string
	for index := range shardCount {
		path := filepath.Join(directory, fmt.Sprint(index))
		paths = append(paths, path, path+".json")
		shards.Go(func() error {
			summary, err := Run(t.Context(), workload, Options{Target: Target{Cluster: cluster.File}, RunID: "run", Shard: Shard{index, shardCount},
				Directory: directory, HistoryPath: path, Logf: func(format string, arguments ...any) {
					if index == 0 && strings.Contains(fmt.Sprintf(format, arguments...), "after a warm-up") {
						close(isLoadStarting)
					}
				}})
			if err != nil {
				return err
			}
			return summary.WriteFile(path + ".json")
		})
	}
	splitter := &run{Options: Options{Target: Target{Cluster: cluster.File}, Shard: Shard{0, 1}}}
	require.NoError(t, splitter.connectCluster())
	defer splitter.pool.Close()
	select {
	case <-isLoadStarting:
	case <-time.After(time.Minute):
		require.Fail(t, "the load did not start", shards.Wait())
	}
	_, err = splitter.admin.SplitBucket(t.Context(), adminapi.SplitRequest{Name: "run-a", Key: "objects/000000100"}, nil)
	require.NoError(t, err)
	require.NoError(t, shards.Wait())
	merged, err := MergeFiles(t.Context(), paths, history.Options{}, true)
	require.NoError(t, err)
	require.NoError(t, merged.GetError())
	requirePromisesHeldWithoutOutage(t, merged.Check)
	require.Equal(t, 2, merged.Load.Partitions.EndCount)
	require.Len(t, merged.Load.Moves, 2)
	require.Equal(t, 100, merged.Load.Moves[1].ObjectCount)
	require.Positive(t, merged.Load.Events[0].Affected.GetCount())

	_, err = splitter.admin.MoveBucket(t.Context(), adminapi.MoveRequest{Name: "run-a", PartitionID: routing.SystemBucketID, From: "node-1"})
	require.ErrorContains(t, err, "bucket run-a has no partition")
}
