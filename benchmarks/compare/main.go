// Compare starts reelstore and other object stores on the same CPUs, and drives them in turn with the same workloads,
// clients and answer checks. It requires Linux. docs/reference/performance.md describes its use.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/tools/workload"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

type settings struct {
	systemNames, workloadNames, cacheSize      string
	directory, peerDirectory, profileDirectory string
	roundCount, maxObjectCount, processorCount int
	serverCPUs                                 string
	rate                                       float64
	rateSteps                                  []float64
	duration                                   time.Duration
}

func main() {
	var s settings
	flag.StringVar(&s.systemNames, "systems", "reelstore,seaweedfs-volume",
		"comma-separated: reelstore, reelstore-tls, reelstore-s3 (each optionally =BINARY), seaweedfs-volume or seaweedfs-s3, minio, garage")
	flag.StringVar(&s.workloadNames, "workloads", "mix,get,put", "comma-separated: mix, get, put, large-get, large-put, or a workload file")
	flag.StringVar(&s.directory, "dir", "", "parent of the data directories, on a real disk (default: the temporary directory)")
	flag.StringVar(&s.peerDirectory, "peer-dir", "", "directory of weed, minio and garage (default: PATH)")
	flag.StringVar(&s.profileDirectory, "profile-dir", "", "directory that receives a CPU profile of one reelstore node per workload")
	flag.StringVar(&s.cacheSize, "cache-size", "256MiB", "--cache-size of each reelstore node")
	flag.StringVar(&s.serverCPUs, "server-cpus", "0,1,2,3,4,5,6,7", "comma-separated CPUs on which the servers run")
	flag.Float64Var(&s.rate, "rate", 0, "operations per second of an open-loop workload (default: that of its file)")
	flag.Func("steps", "comma-separated rates; an open-loop workload offers each for an equal part of the duration", func(list string) error {
		for field := range strings.SplitSeq(list, ",") {
			rate, err := strconv.ParseFloat(field, 64)
			if err != nil {
				return err
			}
			s.rateSteps = append(s.rateSteps, rate)
		}
		return nil
	})
	flag.IntVar(&s.roundCount, "rounds", 3, "runs of each workload on each system")
	flag.IntVar(&s.maxObjectCount, "max-objects", 0, "upper limit on the preloaded objects per bucket")
	flag.IntVar(&s.processorCount, "gomaxprocs", 3, "GOMAXPROCS of each of reelstore's three nodes")
	flag.DurationVar(&s.duration, "duration", 0, "measured time of each run (default: that of the workload)")
	clientProcessorCount := flag.Int("client-gomaxprocs", 0, "GOMAXPROCS of the load generator (default: its CPU count)")
	clientHeapGiB := flag.Int("client-heap-gib", 0, "memory that the load generator touches at the start, and fills before it collects garbage (default: 5 times its live heap)")
	flag.Parse()
	runtime.GOMAXPROCS(*clientProcessorCount)
	debug.SetGCPercent(400) // Pauses of the generator would count as the servers' latency.
	if *clientHeapGiB > 0 {
		reserveHeap(int64(*clientHeapGiB) << 30)
	}
	driver.RegisterHTTP(seaweedVolumeProtocol, new(seaweedCatalog).createDriver)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	results, err := compareSystems(ctx, &s)
	stop()
	if err = errors.Join(err, printResults(os.Stdout, results)); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

// compareSystems returns the results so far, even with an error. All systems run throughout, and one at a time has load.
func compareSystems(ctx context.Context, s *settings) (results []*result, err error) {
	if strings.Count(s.systemNames, "seaweedfs") > 1 {
		return nil, errors.New("--systems may name only one of seaweedfs-volume and seaweedfs-s3, since they use the same ports")
	}
	if s.directory, err = os.MkdirTemp(s.directory, "compare-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(s.directory)
	var systems []*system
	for name := range strings.SplitSeq(s.systemNames, ",") {
		started, err := startSystem(ctx, s, name)
		if err != nil {
			return nil, fmt.Errorf("start %s: %w", name, err)
		}
		defer started.stop()
		systems = append(systems, started)
	}
	for workloadName := range strings.SplitSeq(s.workloadNames, ",") {
		for _, target := range systems {
			results = append(results, &result{workloadName: filepath.Base(workloadName), systemName: target.name})
		}
		for range s.roundCount {
			for index, target := range systems {
				load, err := target.runWorkload(ctx, s, workloadName)
				if err != nil {
					return results, fmt.Errorf("%s on %s: %w", workloadName, target.name, err)
				}
				current := results[len(results)-len(systems)+index]
				current.loads = append(current.loads, load)
			}
		}
	}
	return results, nil
}

// preloadObjects creates the objects of loaded, unless the system has them, and returns the run ID in their buckets' names.
func (s *system) preloadObjects(ctx context.Context, loaded *spec.Workload, options workload.Options) (runID string, err error) {
	index := slices.IndexFunc(s.dataSets, func(buckets []spec.BucketGroup) bool { return reflect.DeepEqual(buckets, loaded.Buckets) })
	if index >= 0 {
		return fmt.Sprint("set", index), nil
	}
	options.RunID, options.Phases = fmt.Sprint("set", len(s.dataSets)), []string{workload.PhasePreload}
	s.dataSets = append(s.dataSets, loaded.Buckets)
	_, err = workload.Run(ctx, loaded, options)
	return options.RunID, err
}

func (s *system) runWorkload(ctx context.Context, settings *settings, name string) (*report.Load, error) {
	loaded, err := loadWorkload(settings, name, s.protocol)
	if err != nil {
		return nil, err
	}
	options := workload.Options{Target: s.target, Directory: settings.directory, Phases: []string{workload.PhaseRun, workload.PhaseVerify}}
	if options.RunID, err = s.preloadObjects(ctx, loaded, options); err != nil {
		return nil, err
	}
	syscall.Sync() // A system that does not fsync must not leave its writes to the next run.
	runtime.GC()
	var profiler errgroup.Group
	if settings.profileDirectory != "" && s.target.Cluster != nil {
		options.StartAt = time.Now().Add(loaded.Warmup.Duration + time.Second)
		path := filepath.Join(settings.profileDirectory, filepath.Base(s.name)+"-"+filepath.Base(name)+".pprof")
		profiler.Go(func() error {
			return saveProfile(ctx, s.target.Cluster, options.StartAt, loaded.Duration.Duration, path)
		})
	}
	summary, err := workload.Run(ctx, loaded, options)
	if err = errors.Join(err, profiler.Wait()); err != nil {
		return nil, err
	}
	if len(loaded.RateSteps) > 0 {
		summary.Print(os.Stdout, false)
	}
	return summary.Load, summary.GetError()
}
