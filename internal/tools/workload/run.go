package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
)

// run is the state of one process's part of a run.
type run struct {
	Options
	workload           *spec.Workload
	catalog            *catalog
	recorder           *recorder
	events             []*plannedEvent
	planner            *planner       // Set in the process that plans.
	outage             *plannedOutage // Set in the processes that plan and inject, if there is a final outage.
	uploads            []objectName
	createdAt          time.Time
	loadStart          atomic.Pointer[time.Time] // Of the measured load.
	warmup             time.Duration             // Shorter than the workload's if the shard was ready late.
	progress           progress
	children           childShards
	watchers           sync.WaitGroup
	requestedMoveCount atomic.Int64
	recoveries         sync.WaitGroup // Calls of measureRecovery.
	// resumePolicy ends the pause of automatic splits and moves by load, if splitEarly has started one. It may be called repeatedly.
	resumePolicy func() error

	// Unset unless the target is a reelstore cluster. The pool carries everything but the clients' requests.
	nodes       []clusterfile.Node
	addresses   []string
	poolOptions rpc.PoolOptions
	pool        *rpc.Pool
	eventLoop   *rpc.EventLoop // Of the clients' connections. It may be nil.
	dispatcher  *dispatch.Dispatcher
	admin       *adminapi.Client
	control     *controlBucket // nil if the run has one process.

	problemMutex sync.Mutex
	summary      *report.Summary
}

// Run performs the phases of workload. An error means that there is no result; report.Summary.GetError judges a result.
// After a failure, it keeps the history and the logs of a cluster that it started, and logs where they are.
func Run(ctx context.Context, workload *spec.Workload, options Options) (summary *report.Summary, err error) {
	options.Shard.Count = cmp.Or(options.Shard.Count, 1)
	if len(options.Phases) == 0 {
		options.Phases = []string{PhasePreload, PhaseRun, PhaseVerify}
	}
	if err := cmp.Or(workload.Validate(), options.validate(workload)); err != nil {
		return nil, err
	}
	options.RunID = cmp.Or(options.RunID, fmt.Sprintf("b%06x", rand.Uint32()>>8))
	r := &run{Options: options, workload: workload, catalog: newCatalog(workload, options.RunID, options.Shard.Count), createdAt: time.Now(),
		summary: &report.Summary{FormatVersion: report.FormatVersion, RunID: options.RunID, ShardCount: options.Shard.Count}}
	if err := r.checkDescriptorLimit(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Directory, "reelstore-bench-")
	if err != nil {
		return nil, fmt.Errorf("create a working directory: %w", err)
	}
	r.HistoryPath = cmp.Or(r.HistoryPath, filepath.Join(directory, "history"))
	defer func() {
		if summary != nil && summary.GetError() != nil || err != nil && ctx.Err() == nil && r.Target.Local != options.Target.Local {
			r.logf("The history and any node logs are kept in %s.", directory)
		} else {
			_ = os.RemoveAll(directory)
		}
	}()
	phaseCtx, abortRun := context.WithCancelCause(ctx)
	r.children.abortRun = abortRun
	defer func() {
		abortRun(nil)
		_ = r.children.processes.Wait() // Run has reported the first failure.
	}()
	if err := r.recordPhases(phaseCtx, directory); err != nil {
		return nil, cmp.Or(context.Cause(phaseCtx), err)
	}
	if r.hasPhase(PhaseRun) || r.hasPhase(PhaseVerify) {
		r.logf("Checking the history.")
		start := time.Now()
		if r.summary.CheckShards = []int{r.Shard.Index}; r.hasPhase(PhaseVerify) {
			r.summary.VerifyShards = []int{r.Shard.Index}
		}
		paths := append(slices.Clone(r.PriorHistoryPaths), r.HistoryPath)
		var sampling errgroup.Group
		if r.SamplePath != "" {
			sampling.Go(func() error { return r.writeHistorySample(paths) })
		}
		r.summary.Check, err = checkFiles(ctx, paths, history.Options{ShouldRequireReadBack: r.hasPhase(PhaseVerify)})
		if err := sampling.Wait(); err != nil {
			r.addProblem("write the history sample: %v", err)
		}
		if err != nil {
			return nil, err
		}
		r.endPhase(report.Phase{Name: report.PhaseCheck, Start: start})
	}
	if r.ShardCommand != nil {
		return r.mergeChildShards(ctx, directory)
	}
	return r.summary, nil
}

// recordPhases connects to the target, performs the phases and completes the history file.
func (r *run) recordPhases(ctx context.Context, directory string) (err error) {
	host, _ := os.Hostname() // An unknown host only makes `check` ask for a clock error.
	writer, err := history.CreateFile(r.HistoryPath, history.Header{RunID: r.RunID, Host: host, ShardIndex: r.Shard.Index, ShardCount: r.Shard.Count,
		Phases: r.Phases})
	if err != nil {
		return err
	}
	r.recorder = &recorder{writer: writer, errors: map[string]*errorCount{}}
	defer func() { err = errors.Join(err, r.recorder.closeHistory()) }()
	ownsCluster := r.Target.Cluster == nil && len(r.Target.Endpoints) == 0
	if ownsCluster {
		if err := r.startCluster(ctx, directory); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, r.destroyCluster(directory)) }()
	}
	if err := r.connectCluster(); err != nil {
		return err
	}
	if r.pool != nil {
		defer r.pool.Close()
	}
	if ownsCluster && !r.workload.Cluster.HasAutomaticSplits {
		if _, err := r.admin.UpdateLimits(ctx, adminapi.LimitsRequest{AreSplitsDisabled: new(true)}); err != nil {
			return fmt.Errorf("disable automatic splits: %w", err)
		}
	}
	if err = r.openControlBucket(ctx); r.control != nil {
		defer r.control.store.Close()
	}
	if err == nil && r.ShardCommand != nil {
		err = r.startChildShards(ctx, directory)
	}
	if err == nil {
		err = r.performPhases(ctx)
	}
	if err == nil {
		err = r.children.processes.Wait() // They need the cluster.
	}
	if err == nil && (ownsCluster || r.HasFinalOutage) && r.hasPhase(PhaseVerify) {
		testOutage := r.testExternalOutage
		if ownsCluster {
			testOutage = r.testLocalOutage
		}
		if err := testOutage(ctx); err != nil {
			r.addProblem("write with two copies down: %v", err)
		}
	}
	return err
}

func (r *run) startCluster(ctx context.Context, directory string) (err error) {
	settings := &r.workload.Cluster
	r.logf("Starting %d nodes.", settings.NodeCount)
	r.Target.Local, err = localcluster.Start(ctx, localcluster.Options{Binary: r.Binary, Directory: filepath.Join(directory, "cluster"),
		NodeCount: settings.NodeCount, ServerArguments: settings.ServerArguments, IsPlaintext: settings.IsPlaintext, CPUs: settings.CPUs,
		OnExit: func(nodeID string, reason error) {
			r.addProblem("node %s exited by itself: %v", nodeID, reason)
		}})
	if err != nil {
		return fmt.Errorf("start a local cluster: %w", err)
	}
	r.Target.Cluster = r.Target.Local.GetFile()
	return nil
}

// destroyCluster deletes the nodes' data, and moves their logs to directory.
func (r *run) destroyCluster(directory string) error {
	for _, node := range r.Target.Cluster.Nodes {
		_ = os.Rename(r.Target.Local.GetLogPath(node.ID), filepath.Join(directory, node.ID+".log")) // A missing log is no failure.
	}
	return r.Target.Local.Destroy()
}

func (r *run) connectCluster() (err error) {
	target := &r.Target
	if target.Region = cmp.Or(target.Region, "us-east-1"); target.Cluster == nil {
		return nil
	}
	if r.poolOptions, err = target.Cluster.NewPoolOptions(); err != nil {
		return err
	}
	r.nodes, r.addresses = target.Cluster.Nodes, target.Cluster.ListAddresses()
	r.poolOptions.MaxConnections = 2*len(r.nodes) + 16
	operatorOptions := r.poolOptions
	operatorOptions.Dial = rpc.DialPriorityTCP
	r.pool = rpc.NewPool(operatorOptions)
	r.dispatcher = dispatch.New(dispatch.Options{Transport: r.pool, Seeds: r.selectLookupAddresses()})
	r.admin = adminapi.NewClient(r.pool, r.listShardAddresses())
	target.AccessKey, target.SecretKey = cmp.Or(target.AccessKey, target.Cluster.AccessKey), cmp.Or(target.SecretKey, target.Cluster.SecretKey)
	if len(target.Endpoints) == 0 {
		for _, node := range r.nodes {
			if node.S3Endpoint != "" {
				target.Endpoints = append(target.Endpoints, node.S3Endpoint)
			}
		}
	}
	return nil
}

// rotateAddresses returns the addresses of all nodes, starting with the one at index first, modulo their number.
func (r *run) rotateAddresses(first int) []string {
	first %= len(r.addresses)
	return slices.Concat(r.addresses[first:], r.addresses[:first])
}

// listShardAddresses returns the addresses of all nodes in an order that starts at another node in each shard.
func (r *run) listShardAddresses() []string {
	return r.rotateAddresses(r.Shard.Index * len(r.addresses) / r.Shard.Count)
}

// selectLookupAddresses returns the few nodes at which this shard looks up buckets outside the load.
func (r *run) selectLookupAddresses() []string {
	const lookupNodeCount = 4
	return r.listShardAddresses()[:min(lookupNodeCount, len(r.addresses))]
}

// convertTime returns instant on the history's clock, which starts at the wall-clock time and never jumps.
func (r *run) convertTime(instant time.Time) int64 {
	return r.createdAt.UnixNano() + int64(instant.Sub(r.createdAt))
}

func (r *run) getTime() int64 { return r.createdAt.UnixNano() + int64(time.Since(r.createdAt)) }

// convertOffset returns the time on the history's clock that is offset after the start of the measured load.
func (r *run) convertOffset(offset time.Duration) int64 {
	return r.convertTime(r.loadStart.Load().Add(offset))
}

func (r *run) addProblem(format string, arguments ...any) {
	r.logf("Problem: "+format, arguments...)
	r.problemMutex.Lock()
	defer r.problemMutex.Unlock()
	r.summary.Problems = append(r.summary.Problems, fmt.Sprintf(format, arguments...))
}

func (r *run) logf(format string, arguments ...any) {
	if r.Logf != nil {
		r.Logf("%5.1f s  %s", time.Since(r.createdAt).Seconds(), fmt.Sprintf(format, arguments...))
	}
}
