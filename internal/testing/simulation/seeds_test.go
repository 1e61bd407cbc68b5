package simulation

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/reelhouse/reelstore/internal/testing/bubble"
)

var (
	seedRange         = flag.String("seeds", os.Getenv("SIMULATION_SEEDS"), "`FIRST-LAST` or one seed, for TestSeedRange (default $SIMULATION_SEEDS)")
	seedShard         = flag.String("shard", os.Getenv("SIMULATION_SHARD"), "`INDEX/COUNT`: run the seeds with seed % COUNT == INDEX (default $SIMULATION_SHARD)")
	shouldExceedBound = flag.Bool("exceed-bound", false, "let TestSeedRange wipe any number of disks, and check safety only")
	splitRate         = flag.Float64("split-rate", .5, "the `share` of the seeds of TestSeedRange whose buckets split")
	forcedRate        = flag.Float64("forced-rate", .1, "the `share` of the seeds of TestSeedRange with forced recoveries")
	disasterRate      = flag.Float64("disaster-rate", .1, "the `share` of the seeds of TestSeedRange that lose two sources of a partition, and force its recovery")
	watchRate         = flag.Float64("watch-rate", .25, "the `share` of the seeds of TestSeedRange in which consumers watch a bucket")
	versionRate       = flag.Float64("version-rate", .25, "the `share` of the seeds of TestSeedRange with versioning")
	parallelRate      = flag.Float64("parallel-rate", .5, "the `share` of the seeds of TestSeedRange with parallel reads")
	hasFullFaults     = flag.Bool("full-faults", false, "let the seeds of TestSeedRange with splits have all kinds of fault, at their full length")
	hasDrains         = flag.Bool("drains", false, "let the seeds of TestSeedRange drain nodes")
	hasFullVoters     = flag.Bool("full-voters", false, "let the writes of TestSeedRange race on nearly full disks")
	hasLegacyBucket   = flag.Bool("legacy-bucket", false, "let the seeds of TestSeedRange start with a bucket and interrupted writes of disk format 2")
	traceDirectory    = flag.String("traces", os.Getenv("SIMULATION_TRACES"), "`directory` for the traces of failed runs (default $SIMULATION_TRACES, or the temporary one)")
)

const searchMemoryLimit = 1 << 30

// stallTimeout is in real time. It ends a run whose simulated clock has stopped, because a goroutine spins or waits for a mutex.
const stallTimeout = 3 * time.Minute

// hangTimeout bounds the real time of a whole run. The race detector slows that about tenfold.
var hangTimeout = func() time.Duration {
	if bubble.HasRaceDetector {
		return 25 * time.Minute
	}
	return 3 * time.Minute
}()

// runInBubble runs simulate on the simulated clock, closes the cluster that it passes to setCluster, and checks the
// promises. It saves the trace if the test has failed.
func runInBubble(t *testing.T, simulate func(t *testing.T, setCluster func(*cluster))) (simulated *cluster) {
	var started atomic.Pointer[cluster]
	abortRun := func(reason string, timeout time.Duration) {
		if hung := started.Load(); hung != nil {
			saveTrace(t, hung)
		}
		debug.SetTraceback("all")
		panic(fmt.Sprintf("%s has %s after %v", t.Name(), reason, timeout))
	}
	watchdog := time.AfterFunc(hangTimeout, func() { abortRun("not ended", hangTimeout) })
	defer watchdog.Stop()
	defer func() {
		if err := errors.Join(simulated.checkPromises(), simulated.monitor.checkAbandonedOrder()); err != nil {
			t.Errorf("safety violation: %v", err)
		}
		if t.Failed() {
			saveTrace(t, simulated)
		}
	}()
	defer watchProgress(func() uint64 {
		if running := started.Load(); running != nil {
			return running.network.arrivalCount.Load() + running.setUpWriteCount.Load()
		}
		return 0
	}, func() { abortRun("delivered no further message", stallTimeout) })()
	bubble.Run(t, func(t *testing.T) {
		defer func() { simulated.close() }()
		simulate(t, func(c *cluster) {
			simulated = c
			started.Store(c)
		})
	})
	return simulated
}

func saveTrace(t *testing.T, c *cluster) {
	directory := cmp.Or(*traceDirectory, os.TempDir())
	path := filepath.Join(directory, strings.ReplaceAll(t.Name(), "/", "-")+".trace")
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o755), os.WriteFile(path, []byte(c.trace.String()), 0o644)))
	t.Logf("trace: %s", path)
}

// runSeeds runs each seed as a subtest, and returns how often each event has happened in all of them.
func runSeeds(t *testing.T, seeds []uint64, options runOptions) map[string]int {
	totals := map[string]int{}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulated := runInBubble(t, func(t *testing.T, setCluster func(*cluster)) {
				if newRandom(seed).drawEvent(options.disasterRate) {
					simulateDisasterSeed(t, seed, setCluster)
					return
				}
				seeded := newRun(seed, options)
				setCluster(seeded.cluster)
				if err := seeded.simulateSeed(); err != nil {
					t.Errorf("no progress: %v", err)
				}
			})
			for name, count := range simulated.monitor.counters {
				totals[name] += count
			}
		})
	}
	return totals
}

// runFixedSeeds runs the seeds 1 to seedCount, and requires that each of eventNames happens. A seed does not fix the goroutine
// schedule, so those seeds can miss a rare event. Further seeds then run until it has happened, up to five times as many in all.
func runFixedSeeds(t *testing.T, seedCount uint64, options runOptions, eventNames ...string) {
	for seed := uint64(1); seed <= seedCount || len(eventNames) > 0 && seed <= 5*seedCount; seed++ {
		counts := runSeeds(t, []uint64{seed}, options)
		eventNames = slices.DeleteFunc(eventNames, func(name string) bool { return counts[name] > 0 })
	}
	require.Empty(t, eventNames, "these events never happened")
}

// parseSeeds returns the seeds that the values of the flags -seeds and -shard select.
func parseSeeds(rangeText, shardText string) (seeds []uint64, err error) {
	var first, last, shardIndex, shardCount uint64
	if !strings.Contains(rangeText, "-") {
		rangeText += "-" + rangeText
	}
	if _, err := fmt.Sscanf(rangeText+"\n", "%d-%d\n", &first, &last); err != nil || first > last {
		return nil, fmt.Errorf("seed range is %q, expected FIRST-LAST with FIRST <= LAST", rangeText)
	}
	if _, err := fmt.Sscanf(cmp.Or(shardText, "0/1")+"\n", "%d/%d\n", &shardIndex, &shardCount); err != nil || shardIndex >= shardCount {
		return nil, fmt.Errorf("shard is %q, expected INDEX/COUNT with INDEX < COUNT", shardText)
	}
	for offset := range last - first + 1 {
		if seed := first + offset; seed%shardCount == shardIndex {
			seeds = append(seeds, seed)
		}
	}
	return seeds, nil
}

func TestShardsPartitionTheSeedRange(t *testing.T) {
	for shard, expected := range map[string][]uint64{"": {4, 5, 6, 7}, "0/3": {6}, "1/3": {4, 7}, "2/3": {5}} {
		seeds, err := parseSeeds("4-7", shard)
		require.NoError(t, err)
		require.Equal(t, expected, seeds)
	}
	for _, flags := range [][2]string{{"7-4", ""}, {"x", ""}, {"1-2x", ""}, {"1-2", "3/3"}, {"1-2", "0/0"}} {
		_, err := parseSeeds(flags[0], flags[1])
		require.Error(t, err, "flags %q", flags)
	}
}

// TestFixedSeeds also requires that the seeds exercise what the simulation claims to.
func TestFixedSeeds(t *testing.T) {
	runFixedSeeds(t, 60, runOptions{},
		"put succeeded", "put had an unknown outcome", "put was refused", "delete succeeded", "get succeeded",
		"conditional put succeeded", "conditional put failed its condition", "chunked put succeeded", "listing succeeded",
		"write abandoned", "multipart upload completed", "multipart upload aborted", "move committed", "move scheduled", "move aborted", "moves raced",
		"move of the system bucket committed", "recovery ended", "bucket created again", "disk confirmed",
		"fault: crash", "fault: reboot", "fault: power cut of all machines", "fault: pause", "fault: full partition",
		"fault: inbound partition", "fault: outbound partition", "fault: clock jump", "fault: wipe", "fault: restore", "fault: bit rot",
		"fault: slow disk", "fault: full disk", "fault: failed fsync", "fault: memory rollback")
}

// TestFixedSeedsWithSplits requires the events that most of these seeds reach. A long search counts the rare ones.
func TestFixedSeedsWithSplits(t *testing.T) {
	runFixedSeeds(t, 60, runOptions{splitRate: 1},
		"split pending", "split joint", "split committed", "split settled", "split aborted while pending",
		"split aborted while joint", "split of a child committed", "split of a bounded interval committed", "split of a hashed bucket committed",
		"splits overlapped in one bucket", "key of the child served during a joint split", "recovery during a pending split",
		"move of a child committed", "listing of a split bucket succeeded", "multipart upload passed to a child",
		"settings of a split bucket acknowledged", "status of a split bucket changed to deleted", "bucket created again", "fault: wipe", "fault: restore")
}

func TestSplitsCommitUnderFullFaults(t *testing.T) {
	runFixedSeeds(t, 30, runOptions{splitRate: 1, hasFullFaults: true},
		"run with a committed split", "fault: bit rot", "fault: slow disk", "fault: full disk", "fault: failed fsync")
}

func TestFixedSeedsWithDrains(t *testing.T) {
	runFixedSeeds(t, 30, runOptions{splitRate: .5, hasDrains: true}, "node drained")
}

func TestFixedSeedsWithForcedRecoveries(t *testing.T) {
	runFixedSeeds(t, 30, runOptions{splitRate: .5, forcedRate: 1}, "recovery forced")
}

func TestFixedSeedsWithFullVoters(t *testing.T) {
	runFixedSeeds(t, 30, runOptions{hasFullVoters: true},
		"fault: full disk", "conditional put succeeded", "conditional put failed its condition")
}

func TestWipesBeyondFaultBoundBlockButAreSafe(t *testing.T) {
	runFixedSeeds(t, 20, runOptions{isBoundExceeded: true}, "cluster blocked")
	runFixedSeeds(t, 20, runOptions{isBoundExceeded: true, splitRate: 1}, "split pending")
}

// TestSeedsThatHaveFailed keeps each seed that has found a bug. A seed fixes the faults but not the goroutine schedule, so
// the bugs have scripted tests too; journal/measurements/fault-simulation.md names them.
func TestSeedsThatHaveFailed(t *testing.T) {
	runSeeds(t, []uint64{334, 387, 707, 716, 807, 4227, 9105, 12563, 18416, 47506, 72425, 78990, 95189, 116566}, runOptions{})
	runSeeds(t, []uint64{785, 35752}, runOptions{splitRate: 1})
	runSeeds(t, []uint64{178, 255, 414, 572}, runOptions{hasFullVoters: true})
}

// TestSeedRange is the long search. See docs/internals/testing.md.
func TestSeedRange(t *testing.T) {
	if *seedRange == "" {
		t.Skip("neither -seeds nor SIMULATION_SEEDS is set")
	}
	seeds, err := parseSeeds(*seedRange, *seedShard)
	require.NoError(t, err)
	// About a third of the heap survives each collection, so at this percentage it grows exponentially without a limit.
	defer debug.SetGCPercent(debug.SetGCPercent(400))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(searchMemoryLimit))
	start := time.Now()
	totals := runSeeds(t, seeds, runOptions{isBoundExceeded: *shouldExceedBound, splitRate: *splitRate, hasFullFaults: *hasFullFaults, hasDrains: *hasDrains,
		forcedRate: *forcedRate, watchRate: *watchRate, versionRate: *versionRate, parallelRate: *parallelRate, disasterRate: *disasterRate, hasFullVoters: *hasFullVoters, hasLegacyBucket: *hasLegacyBucket})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("count %9d %s\n", totals[name], name)
	}
	fmt.Printf("ran %d seeds in %v\n", len(seeds), time.Since(start).Round(time.Millisecond))
}
