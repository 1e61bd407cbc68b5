package reconfig

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// After a power cut every Paxos phase of every node reads the directory (R12), whose five sources are then the bottleneck. This
// file makes a node wait for them instead of repeating work.

const (
	maxDirectoryAttemptCount = 3
	// While the directory is down, each task that needs it retries after directoryRetrySpacing for each task of the node.
	directoryRetrySpacing  = 200 * time.Millisecond
	maxDirectoryRetryDelay = 30 * time.Second
	// During the quiet start a node probes few of its buckets. That suffices to find out whether its peers have restarted too.
	quietProbeInterval = 5 * time.Second
	quietProbeBurst    = 2
	// After the quiet start, minStepWindow steps run at once. Each read of the directory adds one if it takes less than
	// directoryDelayTarget, and otherwise removes one. The read has no fsync, so a slow disk does not close the window.
	minStepWindow        = 6
	directoryDelayTarget = peer.DefaultTimeout / 8
	// maxFirstRecoveryDuration bounds the time for which the window applies, and other work waits.
	maxFirstRecoveryDuration = 2 * time.Minute
)

var errAwaitsDirectory = wire.NewError(wire.CodeUnavailable, "too few sources are acceptors, and the system bucket has not recovered")

type stepWindow struct {
	mutex sync.Mutex
	size  int // 0 while stepConcurrency applies.
}

// updateStepWindow replaces the size of the window with the result of update.
func (r *Reconfigurer) updateStepWindow(update func(size int) int) {
	r.window.mutex.Lock()
	defer r.window.mutex.Unlock()
	r.window.size = update(r.window.size)
	r.steps.SetWorkerLimit(cmp.Or(r.window.size, stepConcurrency))
}

// batchGate lets one batch of callers run at a time. Those that arrive meanwhile start together, and so share their messages.
type batchGate struct {
	mutex                      sync.Mutex
	runningCount, waitingCount int
	nextBatch                  chan struct{}
}

// runInBatch calls run, which must have a timeout.
func (g *batchGate) runInBatch(run func()) {
	g.mutex.Lock()
	if g.runningCount == 0 {
		g.runningCount, g.nextBatch = 1, make(chan struct{})
		g.mutex.Unlock()
	} else {
		nextBatch := g.nextBatch
		g.waitingCount++
		g.mutex.Unlock()
		<-nextBatch
	}
	run()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.runningCount--; g.runningCount == 0 {
		close(g.nextBatch)
		g.runningCount, g.waitingCount, g.nextBatch = g.waitingCount, 0, make(chan struct{})
	}
}

// RunFirstRecoveries resumes the recoveries that follow the node's start. It calls startOtherWork once these have ended or make no
// progress, or at once in a small cluster. It returns when the directory has also been available, or when ctx ends.
func (r *Reconfigurer) RunFirstRecoveries(ctx context.Context, startOtherWork func()) {
	if r.isPacing.Load() {
		r.paceFirstRecoveries(ctx)
	}
	if startOtherWork(); r.Directory.WaitUntilAvailable(ctx) == nil {
		r.retryRecoveries()
	}
}

func (r *Reconfigurer) paceFirstRecoveries(ctx context.Context) {
	defer r.isPacing.Store(false)
	r.Timeouts.SetExtended(true)
	defer r.Timeouts.SetExtended(false)
	r.Directory.WaitForQuietStart(ctx)
	r.updateStepWindow(func(int) int { return minStepWindow })
	defer r.updateStepWindow(func(int) int { return 0 })
	r.retryRecoveries()
	for startedAt := time.Now(); clock.Sleep(ctx, proposalStagger) == nil && time.Since(startedAt) < maxFirstRecoveryDuration; {
		if r.steps.CountWorkers() == 0 && r.pace.computeRemainingActivity() <= 0 {
			return
		}
		r.Timeouts.SetExtended(!r.hasSeenVoters.Load())
	}
}

// isDirectoryAvailable seldom tries a read, which may work although the polls of the feed fail.
func (t *task) isDirectoryAvailable(ctx context.Context) bool {
	if !t.Directory.HasBeenAvailable() && !t.Directory.IsStartingQuietly() && t.quietProbes.Allow() {
		_, _ = t.Directory.ReadConfig(ctx, t.config.PartitionID) // HasBeenAvailable has the result.
	}
	return t.Directory.HasBeenAvailable()
}

// computeRecoveryWait is positive while work that can wait for the node's recoveries should.
func (r *Reconfigurer) computeRecoveryWait() time.Duration {
	delay := r.pace.computeRemainingActivity()
	if r.isPacing.Load() {
		return max(delay, clock.AddJitter(publicationDelay))
	}
	return delay
}

// readRecordedConfig is the read of R12. It repeats one that has timed out, which costs less than a repetition of the round.
func (r *Reconfigurer) readRecordedConfig(ctx context.Context, partitionID routing.PartitionID) (config *routing.Config, err error) {
	for attempt := 1; ; attempt++ {
		var duration time.Duration
		r.directoryReads.runInBatch(func() {
			start := time.Now()
			config, err = r.Directory.ReadConfig(ctx, partitionID)
			duration = time.Since(start)
		})
		r.updateStepWindow(func(size int) int {
			switch {
			case size == 0:
				return 0
			case err == nil && duration < directoryDelayTarget:
				return min(size+1, stepConcurrency)
			}
			return max(size-1, minStepWindow)
		})
		if r.hasDirectoryFailed.Swap(err != nil) && err == nil {
			r.retryRecoveries()
		}
		if err == nil || duration < peer.DefaultTimeout || attempt == maxDirectoryAttemptCount ||
			clock.Sleep(ctx, clock.ComputeBackoff(attempt, duration/2, maxDirectoryRetryDelay)) != nil {
			return config, err
		}
	}
}

// computeDirectoryRetryDelay returns the delay after errAwaitsDirectory. The retry only finds an acceptor that has returned:
// the recovery of the directory ends the delay.
func (r *Reconfigurer) computeDirectoryRetryDelay() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return clock.AddJitter(min(time.Duration(len(r.tasks))*directoryRetrySpacing, maxDirectoryRetryDelay))
}
