package reconfig

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/workqueue"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/flow/handshake"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/coordinator"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/quorum/replication"
	"github.com/reelhouse/reelstore/internal/storage"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	stepConcurrency        = 128
	publicationConcurrency = 64
	minRetryDelay          = 20 * time.Millisecond
	maxRetryDelay          = 2 * time.Second
	// publicationDelay is how long a source leaves the recording of a config to its proposer.
	publicationDelay = 5 * time.Second
)

// The phases that affect scheduling. wire.Progress lists those that are reported.
const (
	phaseRecovery = "recovery"
	phaseWatch    = "watch"
)

// Options are the parts of a node that a Reconfigurer uses, and its timing.
type Options struct {
	Address     string
	Zone        string
	Store       *storage.Store
	Caller      *peer.Caller
	Replicas    *replica.Registry
	Coordinator *coordinator.Coordinator
	Puller      *replication.Puller
	Directory   *directory.Directory
	Clock       clock.Clock
	Logger      *slog.Logger
	Timeouts    *handshake.Timeout // Those of the node's transport, or nil.
	// DiscardGrace is how long a removed source keeps its data (R10).
	DiscardGrace time.Duration
	// A move is aborted when its source has been unreachable for AbortTimeout while joining, or DeadTimeout while pending.
	AbortTimeout, DeadTimeout time.Duration
}

// Reconfigurer proposes configs on request, and drives each of this node's buckets until its config is settled.
type Reconfigurer struct {
	Options
	// PlanCorrection returns a successor that aborts or reschedules the move of config if its drain or rebalance has changed, or nil.
	// Without mustConfirm, it misses a change that this node's copy of the directory lacks. It is set before Observe.
	PlanCorrection func(ctx context.Context, config *routing.Config, now int64, mustConfirm bool) (*routing.Config, error)

	steps        *workqueue.Queue[routing.PartitionID]
	systemSteps  *workqueue.Queue[routing.PartitionID] // Other buckets wait for the system bucket, so it must not queue behind them.
	publications *workqueue.Queue[routing.PartitionID]
	takeovers    *workqueue.Queue[wire.Fence]
	fences       *workqueue.Queue[routing.PartitionID]
	discards     *workqueue.Queue[replacedSource]

	hasDirectoryFailed atomic.Bool // The last read for R12.
	hasSeenPowerCut    atomic.Bool // The last probe for a recovery has found that all sources have restarted.
	hasSeenVoters      atomic.Bool // That probe has found a voter.
	isPacing           atomic.Bool // Until the end of paceFirstRecoveries.
	window             stepWindow
	directoryReads     batchGate
	pace               recoveryPace
	quietProbes        *rate.Limiter

	forkedSources sync.Map // The routing.SourceIDs for which ForkMessage has been logged.

	mutex sync.Mutex
	tasks map[routing.PartitionID]*task
}

// task is the work on one config version of one unsettled bucket.
type task struct {
	*Reconfigurer
	local     *replica.Replica
	config    *routing.Config
	ownIndex  int
	startedAt time.Time

	// Used by the bucket's step only.
	failureCount        int
	needsDirectory      bool              // The last probe has found no majority of acceptors (R12).
	proposers           routing.Set       // The sources that are expected to propose their incarnations too.
	removal             *confirmedRemoval // Shared with the tasks of later versions.
	longestEvidenceWait time.Duration
	trimPosition        string

	transfer *transferState
}

// New returns a Reconfigurer that serves MethodSync on mux.
func New(options Options, mux *wire.Mux) *Reconfigurer {
	r := &Reconfigurer{Options: options, tasks: map[routing.PartitionID]*task{}}
	r.pace.recordProgress()
	r.isPacing.Store(options.Directory.IsStartingQuietly())
	r.quietProbes = rate.NewLimiter(rate.Every(quietProbeInterval), quietProbeBurst)
	r.steps, r.systemSteps = workqueue.New(stepConcurrency, r.runStep), workqueue.New(1, r.runStep)
	r.publications = workqueue.New(publicationConcurrency, r.publishConfig)
	r.takeovers = workqueue.New(publicationConcurrency, r.finishProposal)
	r.fences = workqueue.New(publicationConcurrency, r.endFence)
	r.discards = workqueue.New(publicationConcurrency, r.discardReplacedSource)
	options.Directory.OnStateChange = func(partitionID routing.PartitionID) {
		if r.Replicas.GetReplica(partitionID) != nil {
			r.steps.Add(partitionID)
		}
	}
	replica.RegisterFenced(options.Replicas, mux, wire.MethodSync, r.serveSync)
	wire.Register(mux, wire.MethodFenceChild, r.serveFenceChild)
	return r
}

// Close stops all background work.
func (r *Reconfigurer) Close() {
	r.steps.Close()
	r.systemSteps.Close()
	r.takeovers.Close()
	r.fences.Close()
	r.discards.Close()
	r.publications.Close()
}

// Observe schedules the work that local's installed config calls for. It does not block.
func (r *Reconfigurer) Observe(local *replica.Replica) {
	r.WatchProposal(local)
	for _, sourceID := range local.ListReplacedSources() {
		r.discards.Add(replacedSource{local: local, sourceID: sourceID})
	}
	config := local.GetConfig()
	if !config.IsView() && !r.Directory.IsRecorded(config) {
		r.publications.AddAfter(config.PartitionID, clock.AddJitter(publicationDelay))
	}
	r.mutex.Lock()
	hasTask := r.tasks[config.PartitionID] != nil
	r.mutex.Unlock()
	steps := r.steps
	if config.PartitionID == routing.SystemBucketID {
		steps = r.systemSteps
	}
	phase, _ := r.selectStep(local, config)
	if phase == phaseRecovery {
		r.pace.recordProgress()
	}
	if phase != "" || hasTask {
		steps.Add(config.PartitionID)
	}
}

// step advances a task. It returns the delay until it must run again, or 0 if only a new config calls for more.
type step func(*task, context.Context) (time.Duration, error)

// selectStep returns the next step for local under config, or nil if the bucket is settled on this node.
func (r *Reconfigurer) selectStep(local *replica.Replica, config *routing.Config) (phase string, next step) {
	switch source := config.FindSource(r.Caller.NodeID); {
	case config.IsView():
		return r.selectChildStep(local, config)
	case source == nil && local.HasData():
		return "discard", (*task).discardSource
	case source == nil:
		return "", nil
	case source.Incarnation != r.Replicas.GetIncarnation() || source.Address != r.Address || source.Zone != r.Zone:
		return phaseRecovery, (*task).nameIncarnations
	case source.IsRecovering && (local.HasRowsOfEarlierEpoch() || local.IsBackupOfEarlierRelease()):
		return phaseRecovery, (*task).renewSourceID
	case source.IsRecovering:
		return phaseRecovery, (*task).recoverSource
	case source.State == routing.StateActive && config.LacksForcedEpoch():
		return phaseWatch, (*task).raiseEpoch
	case source.State == routing.StateActive && !config.IsRoot() && config.LacksState(r.Directory.GetConfig(config.RootID)):
		return phaseWatch, (*task).adoptState
	case source.State == routing.StateActive && r.Directory.NeedsNameCheck(config) && !r.Directory.IsSuperseded(config):
		return phaseWatch, (*task).claimName
	case r.Directory.IsSuperseded(config):
		return "seal", (*task).renameSuperseded
	case config.Status == routing.StatusSealed && config.IsRoot():
		return "delete", (*task).resumeDeletion
	case source.State == routing.StateActive && config.Settings.Site.Role == routing.RoleHandingOver && config.IsRoot():
		return phaseWatch, (*task).abortOverdueHandover
	case source.State == routing.StatePending:
		return "backfill", (*task).backfillSource
	case source.State == routing.StateJoining:
		return "sync", (*task).commitMove
	case config.IsMoving() && !config.IsJoint() && config.GetCarriedChild() != nil:
		return phaseWatch, (*task).settleSplitDuringMove
	case config.IsMoving() || config.IsSplitting():
		return phaseWatch, (*task).watchMove
	case config.GetCarriedChild() != nil:
		return "settle", (*task).settleSplit
	case local.NeedsTrim():
		return "trim", (*task).trimSource
	case config.Status == routing.StatusOpen && config.SelectUnread()&^routing.NewSet(config.FindIndex(source.NodeID)) != 0:
		return phaseWatch, (*task).readUnreadSources
	}
	return "", nil
}

// getTask returns the task for config. A newer config replaces the task of an older one.
func (r *Reconfigurer) getTask(local *replica.Replica, config *routing.Config) *task {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.tasks[config.PartitionID]
	if current != nil && current.config.Version == config.Version {
		return current
	}
	created := &task{Reconfigurer: r, local: local, config: config, ownIndex: config.FindIndex(r.Caller.NodeID), startedAt: time.Now(),
		transfer: selectTransferState(current, config), removal: new(confirmedRemoval)}
	if current != nil {
		created.removal = current.removal
	}
	if current == nil || current.config.Version < config.Version {
		r.tasks[config.PartitionID] = created
	}
	return created
}

func (r *Reconfigurer) runStep(ctx context.Context, partitionID routing.PartitionID) time.Duration {
	local := r.Replicas.GetReplica(partitionID)
	config := local.GetConfig()
	phase, next := r.selectStep(local, config)
	if next == nil {
		local.UpdateProgress(func(progress *wire.Progress) { *progress = wire.Progress{} })
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.tasks, partitionID)
		return 0
	}
	t := r.getTask(local, config)
	t.setPhase(phase)
	delay, err := next(t, ctx)
	var waitReason string
	switch {
	case local.GetConfig().Version > config.Version:
		if phase == phaseRecovery && ctx.Err() == nil {
			return r.runStep(ctx, partitionID) // The bucket must not wait behind all others between its two steps.
		}
		delay = time.Nanosecond
	case err != nil:
		t.failureCount++
		t.transfer.discardEvidence()
		waitReason, delay = err.Error(), minRetryDelay+clock.ComputeBackoff(t.failureCount, minRetryDelay, maxRetryDelay)
		if errors.Is(err, errAwaitsDirectory) || phase == phaseRecovery && t.needsDirectory && r.hasDirectoryFailed.Load() {
			t.failureCount, delay = 0, r.computeDirectoryRetryDelay()
		} else if phase == phaseRecovery {
			delay += clock.AddJitter(max(r.pace.computeRemainingActivity(), 0) / 4)
		}
		r.Logger.Debug("config step will retry", "config", config.String(), "phase", phase, "error", err)
	case config.IsView(): // A parent config that omits the child installs no view, and so schedules nothing.
		delay = max(delay, minRetryDelay)
	}
	local.UpdateProgress(func(progress *wire.Progress) { progress.WaitReason = waitReason })
	return delay
}

func (t *task) setPhase(phase string) {
	if phase == phaseWatch { // The incoming source reports the move.
		phase = ""
	}
	t.local.UpdateProgress(func(progress *wire.Progress) { progress.Phase = phase })
}

// proposeSuccessor ends a step with a proposal. Whichever successor is chosen, its install schedules the next step.
func (t *task) proposeSuccessor(ctx context.Context, successor *routing.Config) (time.Duration, error) {
	successor, err := t.checkDestinations(ctx, successor)
	if err == nil {
		_, err = t.chooseSuccessor(ctx, t.config.GetChosen(), successor)
	}
	return 0, err
}

func (r *Reconfigurer) getTime() int64 { return r.Clock().UnixNano() }

// publishConfig records the newest known config in the directory.
func (r *Reconfigurer) publishConfig(ctx context.Context, partitionID routing.PartitionID) time.Duration {
	config := r.Directory.GetConfig(partitionID)
	if delay := r.computeRecoveryWait(); delay > 0 && !r.Directory.IsRecorded(config) {
		// Every node imports each record, which would delay the recoveries. Afterwards one source suffices.
		return delay + time.Duration(r.computeRank(config, config.GetAllSources()))*r.pace.scaleDuration(publicationDelay)
	}
	if r.Directory.IsRecorded(config) || r.Directory.RecordConfig(ctx, config) == nil {
		return 0
	}
	return clock.AddJitter(publicationDelay)
}

// serveSync collects the evidence that this source owes under the fenced config: R11 if it is recovering, and otherwise
// R9, or the sync of a pending child source. A reply is that evidence.
func (r *Reconfigurer) serveSync(ctx context.Context, call replica.FencedCall, _ *wire.Fence) (replica.FencedReply, []byte, error) {
	source := call.Config.FindSource(r.Caller.NodeID)
	if source.Incarnation != r.Replicas.GetIncarnation() || !source.IsRecovering && !call.Config.IsJoint() && !call.Config.IsView() {
		return nil, nil, wire.NewError(wire.CodeUnavailable, "node %s has no evidence to collect under %s", r.Caller.NodeID, call.Config)
	}
	t := r.getTask(call.Replica, call.Config)
	if source.IsRecovering {
		return new(wire.Vote), nil, t.syncForRecovery(ctx)
	}
	_, err := t.ensureCaughtUp(ctx)
	return new(wire.Vote), nil, err
}
