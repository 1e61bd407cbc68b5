// Package s3import copies a bucket of an S3 store into a bucket that is in use already, and fetches the keys that clients need
// before the copy has reached them (R24).
package s3import

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/reconfig"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Options connect a Service to its node.
type Options struct {
	Context      context.Context // It ends when the node stops.
	Directory    *directory.Directory
	Reconfigurer *reconfig.Reconfigurer
	// Dispatcher must serve no client. The requests that wait for a fetch would otherwise fill the window that the fetch needs.
	Dispatcher *dispatch.Dispatcher
	Caller     *peer.Caller
	Connect    Connector
	// Connections bounds the node's requests to servers outside the cluster.
	Connections *assignment.Budget
	Logger      *slog.Logger
}

// record is the directory's record of an import, by its bucket's ID. Only holders of the cluster secret can read it.
type record struct {
	BucketID routing.PartitionID
	ImportID uint64 // See routing.Site.
	Source   adminapi.ImportSource
}

func (r *record) describeSource() string {
	return strings.TrimSuffix(r.Source.Endpoint, "/") + "/" + r.Source.Bucket
}

func (r *record) getWorkerOwner() assignment.Owner {
	return assignment.Owner{Remote: r.Source.Endpoint, JobID: r.ImportID}
}

// getFetchOwner names a remote of its own, so that a client does not wait for the turns of all workers with that source.
func (r *record) getFetchOwner() assignment.Owner {
	return assignment.Owner{Remote: "fetches from " + r.Source.Endpoint, JobID: r.ImportID}
}

// Service serves the commands on imports and the fetches of single keys, and runs the workers for which its node is responsible.
type Service struct {
	options   Options
	records   directory.Table[record]
	scheduler *assignment.Scheduler[*worker]

	budgets       budgets
	fetches       singleflight.Group // By import, and key or prefix.
	prefixes      prefixCache
	waiterCount   atomic.Int32
	fetchWarnings rate.Sometimes

	mutex   sync.Mutex
	sources map[uint64]Source // By the ID of the import.
}

// NewService returns a Service, which runs no worker until Run is called.
func NewService(options Options) *Service {
	s := &Service{options: options, records: directory.NewTable[record](options.Directory, "import"), sources: make(map[uint64]Source),
		fetchWarnings: rate.Sometimes{Interval: warningInterval}, budgets: newBudgets()}
	s.scheduler = assignment.NewScheduler(assignment.Options[*worker]{Directory: options.Directory, Caller: options.Caller,
		Method: wire.MethodListImportWorkers, ListJobs: s.listJobs,
		RemoveJobs: func(ctx context.Context, bucketID routing.PartitionID) error {
			return s.records.Update(ctx, bucketID.String(), func(*record) (*record, error) { return nil, nil })
		}})
	return s
}

// Register adds the handlers of the methods between nodes.
func (s *Service) Register(mux *wire.Mux) {
	s.scheduler.Register(mux)
	wire.Register(mux, wire.MethodFetchUnwrittenKey, s.serveFetch)
}

// Run starts and stops this node's workers until ctx ends.
func (s *Service) Run(ctx context.Context) { s.scheduler.Run(ctx) }

// listJobs also drops the sources of the imports that have ended.
func (s *Service) listJobs() (jobs []assignment.Job[*worker]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, known := range s.records.List() {
		jobs = append(jobs, assignment.Job[*worker]{ID: known.ImportID, BucketID: known.BucketID, NewWorker: func() *worker { return newWorker(s, known) }})
	}
	maps.DeleteFunc(s.sources, func(importID uint64, _ Source) bool {
		return !slices.ContainsFunc(jobs, func(job assignment.Job[*worker]) bool { return job.ID == importID })
	})
	return jobs
}

// newCopier returns a copier of the import of known, which acquires budgets as owner. Large objects take their memory from chunkedBytes.
func (s *Service) newCopier(known *record, owner assignment.Owner, chunkedBytes *assignment.Budget) (_ *copier, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	source := s.sources[known.ImportID]
	if source == nil {
		if source, err = s.options.Connect(&known.Source); err != nil {
			return nil, wire.WrapInvalid(err)
		}
		s.sources[known.ImportID] = source
	}
	return &copier{service: s, bucketID: known.BucketID, importID: known.ImportID, owner: owner, chunkedBytes: chunkedBytes,
		source: &budgetedSource{source: source, connections: s.options.Connections, owner: owner}}, nil
}
