package webhook

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// subscription is the delivery of one bucket's events to one target. Two workers only repeat events.
type subscription struct {
	id         uint64
	bucketID   routing.PartitionID
	targetName string
	rules      []Rule
}

// Register adds the handler by which other nodes learn what this one delivers.
func (s *Service) Register(mux *wire.Mux) { s.scheduler.Register(mux) }

// Run starts and stops this node's workers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	defer s.client.CloseIdleConnections()
	s.scheduler.Run(ctx)
}

func (s *Service) listJobs() (jobs []assignment.Job[*worker]) {
	for _, record := range s.buckets.List() {
		for targetName, id := range record.SubscriptionIDs {
			jobs = append(jobs, assignment.Job[*worker]{ID: id, BucketID: record.BucketID, NewWorker: func() *worker {
				if s.backlogSlots[targetName] == nil {
					s.backlogSlots[targetName] = semaphore.NewWeighted(maxBacklogCount)
				}
				return newWorker(s, &subscription{id: id, bucketID: record.BucketID, targetName: targetName, rules: record.selectRules(targetName)})
			}})
		}
	}
	return jobs
}

func (s *Service) removeRules(ctx context.Context, bucketID routing.PartitionID) error {
	return s.buckets.Update(ctx, bucketID.String(), func(*bucketRecord) (*bucketRecord, error) { return nil, nil })
}
