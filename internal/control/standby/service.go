// Package standby copies buckets from other clusters (R22), and takes them over (R23). The standby's cluster does all the work:
// it holds an access key of the origin's cluster, and is a client of that.
package standby

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Connector returns a transport that authenticates as file says, and the function that closes it.
type Connector func(file *clusterfile.File) (transport rpc.Transport, closeTransport func(), err error)

// Options connect a Service to its node.
type Options struct {
	Directory    *directory.Directory
	Reconfigurer *reconfig.Reconfigurer
	Dispatcher   *dispatch.Dispatcher
	Caller       *peer.Caller
	Connect      Connector
	Clock        clock.Clock
	Logger       *slog.Logger
}

// record is the directory's record of a standby, by its bucket's ID. Only holders of the cluster secret can read it.
type record struct {
	BucketID   routing.PartitionID
	JobID      uint64 // It changes with Origin, which restarts the worker.
	Origin     clusterfile.File
	OriginName string
	OriginID   routing.PartitionID
	// OriginDetachCount is the origin's routing.Site.DetachCount when an operator last named the origin.
	OriginDetachCount uint32

	PromotionID    uint64 // Not 0 while a handover is requested.
	MaxRefusal     time.Duration
	PromotionError string
	// CommitFenceVersion is 0, or the latest fence whose commit a worker may have requested for PromotionID.
	CommitFenceVersion uint64
	// CopiesUploads is set by the first promotion for which both clusters have version.Cluster5, and stays set.
	CopiesUploads bool
	// FinalState is "", or the state to which an operator has told the bucket to change without a handover.
	FinalState adminapi.StandbyState
}

// Service serves the commands on standbys, and runs the workers for which its node is responsible.
type Service struct {
	options   Options
	records   directory.Table[record]
	scheduler *assignment.Scheduler[*worker]
	budgets   budgets

	changeCount, byteCount, failureCount atomic.Uint64
}

// NewService returns a Service, which copies nothing until Run is called.
func NewService(options Options) *Service {
	s := &Service{options: options, records: directory.NewTable[record](options.Directory, "standby"), budgets: newBudgets()}
	s.scheduler = assignment.NewScheduler(assignment.Options[*worker]{Directory: options.Directory, Caller: options.Caller,
		Method: wire.MethodListStandbyWorkers, ListJobs: s.listJobs, RemoveJobs: s.removeRecord})
	return s
}

// Register adds the handler by which other nodes learn what this one copies.
func (s *Service) Register(mux *wire.Mux) { s.scheduler.Register(mux) }

// Run starts and stops this node's workers until ctx ends.
func (s *Service) Run(ctx context.Context) { s.scheduler.Run(ctx) }

func (s *Service) listJobs() (jobs []assignment.Job[*worker]) {
	for _, known := range s.records.List() {
		jobs = append(jobs, assignment.Job[*worker]{ID: known.JobID, BucketID: known.BucketID, NewWorker: func() *worker { return newWorker(s, known) }})
	}
	return jobs
}

func (s *Service) removeRecord(ctx context.Context, bucketID routing.PartitionID) error {
	return s.records.Update(ctx, bucketID.String(), func(*record) (*record, error) { return nil, nil })
}

// Statistics describe the workers of one node.
type Statistics struct {
	LagByBucket                          map[string]time.Duration
	ChangeCount, ByteCount, FailureCount uint64 // Copied changes, their bytes, and failed attempts.
}

// GetStatistics does not block.
func (s *Service) GetStatistics() Statistics {
	statistics := Statistics{LagByBucket: make(map[string]time.Duration), ChangeCount: s.changeCount.Load(), ByteCount: s.byteCount.Load(),
		FailureCount: s.failureCount.Load()}
	for _, running := range s.scheduler.GetWorkers() {
		if root, known := running.getRoot(), running.tracker.GetState(); root.Settings.Site.Role == routing.RoleStandby && known != nil {
			statistics.LagByBucket[root.Name] = known.computeLag(root, s.options.Clock())
		}
	}
	return statistics
}
