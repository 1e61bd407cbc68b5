// Package workload drives a store with the load and the faults of a workload file, records every operation, and checks
// the record. docs/reference/bench.md describes its use.
package workload

import (
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/tools/history"
	"github.com/reelhouse/reelstore/internal/tools/localcluster"
	"github.com/reelhouse/reelstore/internal/tools/workload/driver"
	"github.com/reelhouse/reelstore/internal/tools/workload/report"
	"github.com/reelhouse/reelstore/internal/tools/workload/spec"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Phases of a run, in their order. Each can run in a process of its own.
const (
	PhasePreload = "preload"
	PhasePlan    = "plan"
	PhaseRun     = "run"
	PhaseVerify  = "verify"
	// PhaseInject runs beside the run phase, in a process that is not a shard.
	PhaseInject = "inject"
)

// Target is the store under test. With neither Cluster nor Endpoints, Run starts a local cluster.
type Target struct {
	Cluster *clusterfile.File
	// Local lets the run inject faults into Cluster.
	Local *localcluster.Cluster
	// Endpoints and the credentials are for HTTP protocols. Those of Cluster are the default.
	Endpoints            []string
	AccessKey, SecretKey string
	Region               string
	// ServerPIDs are local processes whose CPU time counts as the servers'.
	ServerPIDs []int
	// AdminPort serves the metrics, over HTTP, of those nodes of Cluster that have no AdminEndpoint. It may be 0.
	AdminPort uint16
}

// Options configure Run. The zero value runs all phases in one process on a new local cluster.
type Options struct {
	Target Target
	// Binary and Directory are the executable and the parent directory of a cluster that Run starts.
	Binary, Directory string
	// RunID starts the name of every bucket. It is drawn at random if the whole run is in this process.
	RunID  string
	Shard  Shard
	Phases []string
	// ShardCommand makes this process, as shard 0, start the other shards. It is a bench command that takes further flags.
	ShardCommand []string
	// ShouldSplitEarly lowers the cluster's limit on a partition's objects at the start of the preload.
	ShouldSplitEarly bool
	// StartAt is when the measured load starts; the warm-up comes before it. The zero time means as soon as all shards are ready.
	StartAt time.Time
	// Round tells apart the runs on one preload that have no StartAt. 0 means 1.
	Round uint
	// TickInterval is the least time between two wake-ups of a pacer. The resulting delay counts as latency.
	TickInterval time.Duration
	// HistoryPath receives this process's history. Without it the history is deleted after the check.
	HistoryPath string
	// SamplePath receives the part of the history that MergeFiles checks across shards. It may be "".
	SamplePath string
	// PriorHistoryPaths hold this shard's histories of earlier phases.
	PriorHistoryPaths []string
	// HasExternalFaults declares that something else injects the timeline's faults.
	HasExternalFaults bool
	// HasFinalOutage makes the inject phase kill two copies of a bucket after the read-back, while shard 0 writes to it.
	HasFinalOutage bool
	// FaultCommand is the program that the inject phase calls with an action and a node ID.
	FaultCommand string
	// FaultNodeID limits the inject phase to the faults of one node.
	FaultNodeID string
	// OnLoadSummary receives the figures of the load before the read-back and the check. It may be nil.
	OnLoadSummary func(*report.Summary)
	// Logf receives progress messages. It may be nil.
	Logf func(format string, arguments ...any)
	// StartProgress begins a progress display. It may be nil.
	StartProgress func(description string, total int64) (update func(doneCount int64), finish func())
}

var runIDPattern = regexp.MustCompile(`^[a-z][a-z0-9]{0,15}$`)

func (o *Options) hasPhase(phase string) bool { return slices.Contains(o.Phases, phase) }

func (o *Options) isSelfContained() bool {
	return (o.Shard.Count == 1 || o.ShardCommand != nil) && o.hasPhase(PhasePreload) && o.hasPhase(PhaseRun)
}

func (o *Options) validate(workload *spec.Workload) error {
	hasTarget := o.Target.Cluster != nil || len(o.Target.Endpoints) > 0
	for _, phase := range o.Phases {
		if !slices.Contains([]string{PhasePreload, PhasePlan, PhaseRun, PhaseVerify, PhaseInject}, phase) {
			return fmt.Errorf("unknown phase %q: expected preload, plan, run, verify or inject", phase)
		}
	}
	switch {
	case o.Shard.Index < 0 || o.Shard.Index >= o.Shard.Count:
		return fmt.Errorf("invalid shard %d/%d: expected I/N with I from 0 to N-1", o.Shard.Index, o.Shard.Count)
	case o.ShardCommand != nil && (!o.hasPhase(PhaseRun) || hasTarget && o.Target.Cluster == nil || o.HistoryPath != "" || len(o.PriorHistoryPaths) > 0):
		return errors.New("--processes needs the run phase and a reelstore cluster, and takes neither --history nor --prior")
	case !o.isSelfContained() && (o.RunID == "" || !hasTarget):
		return errors.New("a run that is split into shards or phases needs --run-id, and --cluster or --s3-endpoint")
	case o.RunID != "" && !runIDPattern.MatchString(o.RunID):
		return fmt.Errorf("invalid run ID %q: expected a lower-case letter and up to 15 more letters or digits", o.RunID)
	case o.Shard.Count > 1 && o.hasPhase(PhaseRun) && o.StartAt.IsZero() && hasTarget && o.Target.Cluster == nil:
		return errors.New("the run phase of a shard needs --start-at or --cluster")
	case o.TickInterval < 0 || o.TickInterval > maxTickInterval:
		return fmt.Errorf("invalid --tick %s: expected 0 to %s", o.TickInterval, maxTickInterval)
	case o.Shard.Count > wire.MaxListLimit:
		return fmt.Errorf("shard count is %d; expected at most %d", o.Shard.Count, wire.MaxListLimit)
	case o.hasPhase(PhaseInject):
		return o.validateInjection()
	case o.FaultCommand != "" || o.FaultNodeID != "":
		return errors.New("--fault-command and --fault-node need --phase inject")
	case o.hasPhase(PhaseVerify) && !o.hasPhase(PhaseRun) && !o.hasPhase(PhasePreload) && len(o.PriorHistoryPaths) == 0:
		return errors.New("the verify phase needs --prior with the histories of the earlier phases")
	case o.HasExternalFaults && !hasTarget:
		return errors.New("--external-faults needs --cluster")
	case o.ShouldSplitEarly && hasTarget && o.Target.Cluster == nil:
		return errors.New("--split-early needs a reelstore cluster")
	case o.HasFinalOutage && (!o.HasExternalFaults || o.Target.Cluster == nil || !o.hasPhase(PhaseRun) || !o.hasPhase(PhaseVerify)):
		return errors.New("--final-outage needs --external-faults, --cluster, and the run and verify phases")
	case o.SamplePath != "" && (o.ShardCommand != nil || o.SamplePath == o.HistoryPath || slices.Contains(o.PriorHistoryPaths, o.SamplePath)):
		return errors.New("--history-sample needs a file of its own, and does not apply to --processes")
	case slices.Contains(o.PriorHistoryPaths, o.HistoryPath):
		return fmt.Errorf("history file %s would overwrite a prior history", o.HistoryPath)
	}
	for _, endpoint := range o.Target.Endpoints {
		if err := driver.ValidateEndpoint(endpoint); err != nil {
			return err
		}
	}
	for _, group := range workload.Clients {
		if group.Protocol == spec.ProtocolNative && hasTarget && o.Target.Cluster == nil {
			return fmt.Errorf("client group %q uses the native protocol, which needs --cluster; pass --protocol s3", group.Name)
		}
	}
	for _, event := range workload.Events {
		if event.IsFault() && hasTarget && o.Target.Local == nil && !o.HasExternalFaults && o.hasPhase(PhaseRun) {
			return fmt.Errorf("event %q is a fault, which bench injects only into a cluster that it started; "+
				"inject it with `--phase inject` or at the time that `--phase plan` prints, and pass --external-faults", event.Name)
		}
	}
	return o.validatePriorHistories()
}

func (o *Options) validateInjection() error {
	if len(o.Phases) > 1 || o.FaultCommand == "" || o.Target.Cluster == nil {
		return errors.New("the inject phase runs alone, and needs --fault-command and --cluster")
	}
	if o.FaultNodeID != "" && findNode(o.Target.Cluster.Nodes, o.FaultNodeID) == nil {
		return fmt.Errorf("invalid --fault-node: the cluster file lists no node %q", o.FaultNodeID)
	}
	if _, err := exec.LookPath(o.FaultCommand); err != nil {
		return fmt.Errorf("invalid --fault-command: %w", err)
	}
	return nil
}

func (o *Options) validatePriorHistories() error {
	for _, path := range o.PriorHistoryPaths {
		header, err := history.ReadFile(path, nil)
		if err != nil {
			return err
		}
		if header.RunID != o.RunID || header.ShardIndex != o.Shard.Index || header.ShardCount != o.Shard.Count {
			return fmt.Errorf("history %s is of run %q, shard %d/%d; expected run %q, shard %d/%d", path, header.RunID,
				header.ShardIndex, header.ShardCount, o.RunID, o.Shard.Index, o.Shard.Count)
		}
	}
	return nil
}
