package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/reelhouse/reelstore/internal/tools/workload"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
)

type benchFlags struct {
	options                          workload.Options
	output                           summaryOutput
	shard, startAt, protocol         string
	rate, scale                      float64
	sizeFactor                       float64
	rateSteps                        []float64
	duration, warmup                 time.Duration
	isFlat, hasNoEvents, hasNoSplits bool
	nodeCount, processCount          int
	partitionCount                   int
	partitioning, uploadKeys         string
}

func newBenchCommand() *cobra.Command {
	var bench benchFlags
	cmd := newCommand("bench WORKLOAD.toml", "Run a workload, check every answer, and report latency per event", bench.runBench)
	cmd.Long = cmd.Short + ".\n\nWithout --cluster, REELSTORE_CLUSTER or --s3-endpoint, bench starts a local cluster and deletes it afterwards.\n" +
		"workloads/README.md describes workload files, and docs/reference/bench.md the report and runs on several machines."
	options, flags := &bench.options, cmd.Flags()
	addRunFlags(cmd, options, &bench.output)
	flags.Float64Var(&bench.scale, "scale", 1, "multiply the rate, the clients and the data by this factor")
	flags.Float64Var(&bench.rate, "rate", 0, "operations per second over all shards, instead of the file's")
	flags.Float64SliceVar(&bench.rateSteps, "steps", nil, "offer each of these `RATE`s for an equal part of the duration, without the events")
	flags.DurationVar(&bench.duration, "duration", 0, "duration of the measured load, instead of the file's; the events' times change in proportion")
	flags.DurationVar(&bench.warmup, "warmup", 0, "duration of the warm-up, instead of the file's")
	flags.DurationVar(&options.TickInterval, "tick", workload.DefaultTickInterval, "least time between two batches of requests; more saves CPU time and adds latency")
	flags.BoolVar(&bench.hasNoEvents, "no-events", false, "omit the file's events")
	flags.BoolVar(&bench.isFlat, "flat", false, "make the buckets of a group, and their keys, equally popular")
	flags.Float64Var(&bench.sizeFactor, "size-factor", 1, "multiply the object sizes by this factor")
	flags.BoolVar(&bench.hasNoSplits, "no-splits", false, "disable automatic splits in the cluster that bench starts")
	flags.BoolVar(&options.ShouldSplitEarly, "split-early", false, "let an empty cluster split the large buckets at the start of their preload")
	flags.IntVar(&bench.partitionCount, "partitions", 0, "initial partitions of the first group of buckets, instead of the file's")
	flags.StringVar(&bench.partitioning, "partitioning", "", "partitioning of all buckets, instead of the file's: range or hash")
	flags.StringVar(&bench.uploadKeys, "upload-keys", "", "order of the keys of all uploads, instead of the file's: sequential, random or time")
	flags.IntVar(&bench.nodeCount, "nodes", 0, "size of the cluster that bench starts, instead of the file's")
	flags.StringVar(&bench.protocol, "protocol", "", "protocol of all clients, instead of the file's: native or s3")
	flags.StringSliceVar(&options.Target.Endpoints, "s3-endpoint", nil, "`URL`s of an S3 server; credentials come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	flags.StringVar(&options.Target.Region, "s3-region", "us-east-1", "region in S3 signatures")
	flags.IntSliceVar(&options.Target.ServerPIDs, "server-pid", nil, "local `PID`s whose CPU time counts as the servers'")
	flags.Uint16Var(&options.Target.AdminPort, "admin-port", 0, "HTTP `PORT` of the nodes' metrics, for their CPU time and memory, if the cluster file has no admin_endpoint")
	flags.StringVar(&options.RunID, "run-id", "", "prefix of the bucket names; the same in all shards and phases of a run (default: random)")
	flags.StringVar(&bench.shard, "shard", "0/1", "run part `I/N` of the workload, with I from 0 to N-1")
	flags.IntVar(&bench.processCount, "processes", 1, "run this many shards on this machine, each on its share of the cores")
	flags.StringSliceVar(&options.Phases, "phase", nil, "`PHASE`s to run: preload, plan, run, verify, or inject alone (default: preload,run,verify)")
	flags.StringVar(&bench.startAt, "start-at", "", "start of the measured load, in Unix seconds or RFC 3339 `TIME` (default: when all shards are ready)")
	flags.UintVar(&options.Round, "round", 1, "`NUMBER` of this run on the preloaded data, if there is no --start-at")
	flags.StringSliceVar(&options.PriorHistoryPaths, "prior", nil, "this shard's history `FILE`s from earlier phases")
	flags.BoolVar(&options.HasExternalFaults, "external-faults", false, "something else injects the timeline's faults")
	flags.BoolVar(&options.HasFinalOutage, "final-outage", false, "after the read-back, let the inject phase kill two copies of a bucket, and write to it")
	flags.StringVar(&options.SamplePath, "history-sample", "", "write the part of the history that check compares across shards to `FILE`")
	flags.StringVar(&options.FaultCommand, "fault-command", "", "`PROGRAM` that the inject phase calls with an action and a node ID")
	flags.StringVar(&options.FaultNodeID, "fault-node", "", "inject only the faults of the node with this `ID`")
	return cmd
}

func (b *benchFlags) runBench(cmd *cobra.Command, arguments []string) error {
	parsed, err := spec.Load(arguments[0])
	if err != nil {
		return err
	}
	if err := errors.Join(b.applyOverrides(cmd, parsed), b.parseShard(), b.configureProcesses(), b.parseStartTime(), b.selectTarget(cmd)); err != nil {
		return err
	}
	if b.hasNoSplits && b.options.Target.Cluster != nil && b.options.Shard.Index == 0 { // --processes passes the flag to the other shards.
		return errors.New("--no-splits applies only to a cluster that bench starts; run reelstore cluster limits --auto-split=false")
	}
	return runWorkload(cmd, parsed, b.options, &b.output)
}

// applyOverrides leaves the validation of the resulting workload to workload.Run.
func (b *benchFlags) applyOverrides(cmd *cobra.Command, parsed *spec.Workload) error {
	if !(b.scale > 0 && b.scale <= 1000) {
		return fmt.Errorf("invalid --scale %g: expected a factor above 0 and up to 1000", b.scale)
	}
	if parsed.Scale(b.scale); cmd.Flags().Changed("rate") {
		parsed.Rate, parsed.IsClosedLoop = b.rate, false
	}
	if !(b.sizeFactor > 0) {
		return fmt.Errorf("invalid --size-factor %g: expected a factor above 0", b.sizeFactor)
	}
	if parsed.ScaleSizes(b.sizeFactor); b.isFlat {
		parsed.FlattenPopularity()
	}
	parsed.SetPartitions(b.partitionCount, b.partitioning, b.uploadKeys)
	if b.hasNoSplits {
		parsed.Cluster.HasAutomaticSplits = false
	}
	if b.hasNoEvents {
		parsed.Events = nil
	}
	if len(b.rateSteps) > 0 {
		parsed.SetRateSteps(b.rateSteps)
	}
	if cmd.Flags().Changed("duration") {
		parsed.SetDuration(b.duration)
	}
	if cmd.Flags().Changed("warmup") {
		parsed.Warmup = spec.NewDuration(b.warmup)
	}
	if cmd.Flags().Changed("nodes") {
		parsed.Cluster.NodeCount = b.nodeCount
	}
	for index := 0; index < len(parsed.Clients) && b.protocol != ""; index++ {
		parsed.Clients[index].Protocol = b.protocol
	}
	return nil
}

func (b *benchFlags) parseShard() error {
	indexText, countText, _ := strings.Cut(b.shard, "/")
	index, indexErr := strconv.Atoi(indexText)
	count, countErr := strconv.Atoi(countText)
	if indexErr != nil || countErr != nil || count < 1 {
		return fmt.Errorf("invalid --shard %q: expected I/N, such as 0/4", b.shard)
	}
	b.options.Shard = workload.Shard{Index: index, Count: count}
	return nil
}

func (b *benchFlags) configureProcesses() error {
	const maxProcessCount = 256
	if b.processCount == 1 {
		return nil
	}
	if b.processCount < 1 || b.processCount > maxProcessCount || b.options.Shard.Count > 1 {
		return fmt.Errorf("invalid --processes %d: expected 1 to %d, and no --shard", b.processCount, maxProcessCount)
	}
	executable, err := os.Executable()
	if err != nil {
		return fmt.Errorf("find the executable for --processes: %w", err)
	}
	b.options.Shard.Count, b.options.ShardCommand = b.processCount, slices.Concat([]string{executable}, os.Args[1:], []string{"--processes", "1"})
	runtime.GOMAXPROCS((runtime.GOMAXPROCS(0) + b.processCount - 1) / b.processCount)
	return nil
}

func (b *benchFlags) parseStartTime() (err error) {
	if b.startAt == "" {
		return nil
	}
	if seconds, err := strconv.ParseInt(b.startAt, 10, 64); err == nil {
		b.options.StartAt = time.Unix(seconds, 0)
	} else if b.options.StartAt, err = time.Parse(time.RFC3339, b.startAt); err != nil {
		return fmt.Errorf("invalid --start-at %q: expected Unix seconds or a time such as 2027-01-07T20:00:00Z", b.startAt)
	}
	if delay := time.Until(b.options.StartAt); delay < 0 || delay > 24*time.Hour {
		return fmt.Errorf("--start-at %s is not within the next 24 hours", b.options.StartAt.Format(time.RFC3339))
	}
	return nil
}

func (b *benchFlags) selectTarget(cmd *cobra.Command) (err error) {
	target := &b.options.Target
	_, isExplicit := getClusterPath(cmd)
	if len(target.Endpoints) > 0 && !cmd.Flags().Changed("cluster") {
		if target.AccessKey, target.SecretKey = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"); target.AccessKey == "" || target.SecretKey == "" {
			return errors.New("--s3-endpoint needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --cluster")
		}
	} else if isExplicit {
		target.Cluster, err = loadClusterFile(cmd)
	}
	return err
}
