// Package placer moves sources off dead and draining nodes, replaces stalled copies, executes rebalances, splits large
// partitions and relieves overloaded nodes. It only proposes moves and splits, which the sources of each partition then
// finish, so two placers at once are harmless.
package placer

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// DefaultMovesPerNode applies until an operator sets the limits.
	DefaultMovesPerNode = 16

	proposalConcurrency = 32
	proposalTimeout     = 5 * time.Second
	retryDelay          = 2 * time.Second // After a failed proposal, for that bucket.
	singletonID         = "current"
)

// Table is a table of the directory.
type Table[Record any] interface {
	Get(id string) (*Record, bool)
	Read(ctx context.Context, id string) (*Record, error)
	Update(ctx context.Context, id string, update func(current *Record) (*Record, error)) error
}

// Options are the dependencies of a Placer.
type Options struct {
	Nodes      Table[directory.NodeRecord]
	Limits     Table[adminapi.Limits]
	Rebalances Table[RebalanceRecord]
	// RebalanceResults holds how the last rebalance has ended. It is written from version.Cluster5 on.
	RebalanceResults  Table[RebalanceResult]
	GetClusterVersion func() uint8
	Splits            SplitTable
	// RefreshDirectory is Directory.Refresh, which brings the tables up to date.
	RefreshDirectory func(context.Context) error
	// Propose is Reconfigurer.Propose.
	Propose func(context.Context, routing.PartitionID, func(*routing.Config) (*routing.Config, error)) (*routing.Config, error)
	// TakeSnapshot returns this node's copy of the directory with the last load reports. It does not block, and the
	// caller owns the slices.
	TakeSnapshot func() *monitor.Snapshot
	Sampler      Sampler
	Logger       *slog.Logger
}

// Placer holds the state that one node's passes share.
type Placer struct {
	options Options
	// passLock orders this node's passes and cancellations. proposeConfirmedActions covers those of other nodes.
	passLock    *semaphore.Weighted
	searchGroup sync.WaitGroup

	mutex            sync.Mutex
	proposed         map[routing.PartitionID]*routing.Config // Results of proposals that the directory does not show yet.
	failures         map[routing.PartitionID]failure
	waitReasons      map[routing.NodeID]string
	splitWaitReasons map[routing.PartitionID]string // By bucket.
	abortedChildIDs  map[splitPoint][]routing.PartitionID
	passedAt         time.Time
	drainTrackers    map[routing.NodeID]progressTracker
	rebalance        *rebalance

	memory             policyMemory
	runningSearchCount int
}

type failure struct {
	nodeID   routing.NodeID
	failedAt time.Time
	message  string
}

// New returns an idle Placer.
func New(options Options) *Placer {
	return &Placer{options: options, passLock: semaphore.NewWeighted(1), proposed: map[routing.PartitionID]*routing.Config{},
		failures: map[routing.PartitionID]failure{}, drainTrackers: map[routing.NodeID]progressTracker{},
		abortedChildIDs: map[splitPoint][]routing.PartitionID{},
		memory:          policyMemory{searches: map[searchKey]*pointSearch{}, abortBackoffs: map[routing.PartitionID]abortBackoff{}}}
}

// TakeSnapshot is Options.TakeSnapshot with the results of this placer's recent proposals.
func (p *Placer) TakeSnapshot() *monitor.Snapshot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	snapshot := p.options.TakeSnapshot()
	if len(p.proposed) == 0 {
		return snapshot
	}
	stillNewer := map[routing.PartitionID]*routing.Config{}
	for index, config := range snapshot.Configs {
		if newer := p.proposed[config.PartitionID]; newer.GetVersion() > config.Version {
			snapshot.Configs[index], stillNewer[config.PartitionID] = newer, newer
		}
	}
	p.proposed = stillNewer
	return snapshot
}

// RunPass starts the moves and splits that are due and fit the limits. It reports whether work remains.
func (p *Placer) RunPass(ctx context.Context) (hasWork bool) {
	if p.passLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer p.passLock.Release(1)
	snapshot, splitRecords := p.takeSnapshotWithSplits(ctx)
	current := p.adoptRebalance(snapshot)

	p.mutex.Lock()
	decisions := newPass(snapshot, p.GetLimits(), &p.memory, p.isDeferred)
	hasWork = decisions.planEvacuations()
	p.splitWaitReasons = map[routing.PartitionID]string{}
	for _, record := range splitRecords {
		p.splitWaitReasons[record.BucketID], hasWork = decisions.planRequestedSplits(record), true
	}
	if current != nil {
		decisions.planRebalance(current)
	}
	if p.memory.dropExpiredSearches(time.Now()); time.Since(p.passedAt) > maxPassInterval { // Another node has led since.
		p.memory.overloadedSince, p.memory.loadedSince = nil, nil
	}
	decisions.planPolicy(current == nil)
	p.startSearches(ctx, snapshot, decisions.queries)
	for partitionID, recent := range p.failures {
		if time.Since(recent.failedAt) > retryDelay+proposalTimeout {
			delete(p.failures, partitionID)
		} else if decisions.waitReasons[recent.nodeID] == "" {
			decisions.waitReasons[recent.nodeID] = recent.message
		}
	}
	p.waitReasons, p.passedAt = decisions.waitReasons, time.Now()
	p.mutex.Unlock()

	if err := p.proposeConfirmedActions(ctx, decisions, current, len(splitRecords) > 0); err != nil && ctx.Err() == nil {
		p.options.Logger.Warn("placer could not change a config", "error", err)
	}
	if current != nil && current.isComplete() {
		p.finishRebalance(ctx, current)
	}
	p.finishSplitRecords(ctx, splitRecords, snapshot)
	return hasWork || current != nil || decisions.hasPolicyWork
}

// isDeferred reports whether a proposal to the partition failed within retryDelay. The caller holds p.mutex.
func (p *Placer) isDeferred(partitionID routing.PartitionID) bool {
	return time.Since(p.failures[partitionID].failedAt) < retryDelay
}

// proposeActions proposes the actions concurrently and returns the first error.
func (p *Placer) proposeActions(ctx context.Context, actions []action) error {
	var group errgroup.Group
	group.SetLimit(proposalConcurrency)
	for _, current := range actions {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, proposalTimeout)
			defer cancel()
			config, err := p.options.Propose(ctx, current.partitionID, current.plan)
			return p.recordOutcome(&current, config, err)
		})
	}
	return group.Wait()
}

func (p *Placer) recordOutcome(proposal *action, config *routing.Config, err error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		return nil
	} else if err != nil {
		err = fmt.Errorf("bucket with ID %s: %w", proposal.partitionID, err)
		p.failures[proposal.partitionID] = failure{proposal.nodeID, time.Now(), err.Error()}
		return err
	}
	delete(p.failures, proposal.partitionID)
	if proposal.reason != "" {
		p.options.Logger.Info("placer proposed a change", "config", config.String(), "reason", proposal.reason)
	}
	if config.Status != routing.StatusDeleted {
		p.proposed[config.PartitionID] = config
	}
	if move := proposal.planned; move != nil && config.Move.From == move.From && config.Move.To == move.To {
		move.started = config
	}
	return nil
}

func (p *Placer) setRebalance(current *rebalance) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rebalance = current
}
