// Package assignment runs a bucket's background jobs on the sources of its root. These are ranked for each job, and each
// runs a worker unless one of a higher rank has reported a worker recently. A job must therefore tolerate two workers.
package assignment

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	assignmentInterval = time.Second
	// takeoverTimeout exceeds the time in which a new record reaches every copy of the directory.
	takeoverTimeout = 5 * time.Second
	cleanupTimeout  = 3 * time.Second
)

// Worker performs one job.
type Worker interface {
	// Run returns when ctx ends, or earlier if the job has ended.
	Run(ctx context.Context)
}

// Job is work that one of the sources of a bucket's root must perform.
type Job[W Worker] struct {
	ID        uint64
	BucketID  routing.PartitionID
	NewWorker func() W
}

// Options configure a Scheduler.
type Options[W Worker] struct {
	Directory *directory.Directory
	Caller    *peer.Caller
	Method    rpc.Method // By which the schedulers of this kind of job ask each other for their workers.
	// ListJobs returns the jobs in this node's copy of the directory.
	ListJobs func() []Job[W]
	// RemoveJobs deletes the jobs of a deleted bucket from the directory.
	RemoveJobs func(ctx context.Context, bucketID routing.PartitionID) error
}

// Scheduler starts and stops one node's workers.
type Scheduler[W Worker] struct {
	options Options[W]

	mutex       sync.Mutex
	assignments map[uint64]*assignment[W] // By the ID of each job whose bucket's root has a source on this node.
}

type assignment[W Worker] struct {
	preferredSources []routing.Source // The sources of a higher rank.
	preferredSeenAt  time.Time        // When one of them last reported a worker, or this node first knew the job.
	worker           W
	cancelWorker     context.CancelFunc // nil unless this node runs worker.
}

// NewScheduler returns a Scheduler, which starts no worker until Run is called.
func NewScheduler[W Worker](options Options[W]) *Scheduler[W] { return &Scheduler[W]{options: options} }

// Register adds the handler by which other nodes learn which workers this one runs.
func (s *Scheduler[W]) Register(mux *wire.Mux) {
	wire.Register(mux, s.options.Method, func(context.Context, *rpc.Call, *workerList) (wire.Reply, error) {
		reply := new(workerList)
		for jobID := range s.GetWorkers() {
			reply.JobIDs = append(reply.JobIDs, jobID)
		}
		return wire.Reply{Message: reply}, nil
	})
}

// GetWorkers returns this node's workers by the IDs of their jobs.
func (s *Scheduler[W]) GetWorkers() map[uint64]W {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	workers := make(map[uint64]W)
	for jobID, known := range s.assignments {
		if known.cancelWorker != nil {
			workers[jobID] = known.worker
		}
	}
	return workers
}

// Run starts and stops this node's workers until ctx ends.
func (s *Scheduler[W]) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for clock.Sleep(ctx, assignmentInterval) == nil {
		jobs := s.options.ListJobs()
		for nodeID, address := range s.assignWorkers(ctx, jobs, &workers) {
			s.pollWorkers(nodeID, address)
		}
		s.removeDeletedBuckets(ctx, jobs)
	}
}

// assignWorkers returns the addresses of the nodes that this one stands by for.
func (s *Scheduler[W]) assignWorkers(ctx context.Context, jobs []Job[W], workers *sync.WaitGroup) map[routing.NodeID]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, addresses := s.assignments, make(map[routing.NodeID]string)
	s.assignments = make(map[uint64]*assignment[W], len(previous))
	for _, job := range jobs {
		root := s.options.Directory.GetConfig(job.BucketID)
		if root == nil || root.FindSource(s.options.Caller.NodeID) == nil {
			continue
		}
		known := previous[job.ID]
		if known == nil {
			known = &assignment[W]{preferredSeenAt: time.Now()}
		}
		delete(previous, job.ID)
		s.assignments[job.ID], known.preferredSources = known, listPreferredSources(root, job.ID, s.options.Caller.NodeID)
		for _, source := range known.preferredSources {
			addresses[source.NodeID] = source.Address
		}
		if len(known.preferredSources) > 0 && time.Since(known.preferredSeenAt) < takeoverTimeout {
			known.stopWorker()
		} else if known.cancelWorker == nil {
			worker := job.NewWorker()
			workerCtx, cancel := context.WithCancel(ctx)
			known.worker, known.cancelWorker = worker, cancel
			workers.Go(func() { worker.Run(workerCtx) })
		}
	}
	for _, ended := range previous {
		ended.stopWorker()
	}
	return addresses
}

// listPreferredSources ranks the sources of the old set by rendezvous hashing, and all others below them.
func listPreferredSources(root *routing.Config, jobID uint64, nodeID routing.NodeID) (preferredSources []routing.Source) {
	computeRank := func(nodeID routing.NodeID) uint64 { return xxh3.HashStringSeed(string(nodeID), jobID) }
	oldSet := root.GetOldSet()
	for index := range oldSet.All() {
		if source := root.Sources[index]; !oldSet.Contains(root.FindIndex(nodeID)) || computeRank(source.NodeID) > computeRank(nodeID) {
			preferredSources = append(preferredSources, source)
		}
	}
	return preferredSources
}

// stopWorker needs the mutex.
func (a *assignment[W]) stopWorker() {
	if a.cancelWorker != nil {
		a.cancelWorker()
		a.worker, a.cancelWorker = *new(W), nil
	}
}

// pollWorkers does not block.
func (s *Scheduler[W]) pollWorkers(nodeID routing.NodeID, address string) {
	request := rpc.Request{Method: s.options.Method, Header: wire.Encode(new(workerList)), Timeout: takeoverTimeout}
	s.options.Caller.GetTransport(nodeID).Send(address, request, func(response rpc.Response, err error) {
		var reply workerList
		if err == nil {
			_, _ = wire.DecodeResponse(response, &reply) // A refusal lists no worker.
		}
		go s.recordWorkers(nodeID, reply.JobIDs) // The transport's goroutine must not wait for the mutex.
	})
}

func (s *Scheduler[W]) recordWorkers(nodeID routing.NodeID, jobIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, jobID := range jobIDs {
		if known := s.assignments[jobID]; known != nil && slices.ContainsFunc(known.preferredSources, func(source routing.Source) bool { return source.NodeID == nodeID }) {
			known.preferredSeenAt = time.Now()
		}
	}
}

// removeDeletedBuckets deletes the jobs of deleted buckets, on the sources of the system bucket. The next call repeats what fails.
func (s *Scheduler[W]) removeDeletedBuckets(ctx context.Context, jobs []Job[W]) {
	if system := s.options.Directory.GetSystemConfig(); len(jobs) == 0 || system == nil || system.FindSource(s.options.Caller.NodeID) == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	for _, job := range jobs {
		if root := s.options.Directory.GetConfig(job.BucketID); root != nil && root.Status == routing.StatusDeleted && s.options.RemoveJobs(ctx, job.BucketID) != nil {
			return
		}
	}
}
