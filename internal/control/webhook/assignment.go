package webhook

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	assignmentInterval = time.Second
	// takeoverTimeout exceeds the time in which a new record reaches every copy of the directory.
	takeoverTimeout = 5 * time.Second
	cleanupTimeout  = 3 * time.Second
)

// subscription is the delivery of one bucket's events to one target. The sources of the bucket's root are ranked, and each
// runs a worker unless one of a higher rank does. Two workers only repeat events.
type subscription struct {
	id         uint64
	bucketID   routing.PartitionID
	targetName string
	rules      []Rule

	// Guarded by the mutex of the Service.
	preferredSources []routing.Source // The sources of a higher rank.
	preferredSeenAt  time.Time        // When one of them last reported a worker, or this node first knew the subscription.
	worker           *worker          // nil unless this node delivers.
}

// Register adds the handler by which other nodes learn what this one delivers.
func (s *Service) Register(mux *wire.Mux) {
	wire.Register(mux, wire.MethodListWebhookWorkers, func(context.Context, *rpc.Call, *workerList) (wire.Reply, error) {
		reply := new(workerList)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for id, known := range s.subscriptions {
			if known.worker != nil {
				reply.SubscriptionIDs = append(reply.SubscriptionIDs, id)
			}
		}
		return wire.Reply{Message: reply}, nil
	})
}

// Run starts and stops this node's workers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	defer s.client.CloseIdleConnections()
	for clock.Sleep(ctx, assignmentInterval) == nil {
		records := s.buckets.List()
		for nodeID, address := range s.assignWorkers(ctx, records, &workers) {
			s.pollWorkers(nodeID, address)
		}
		s.removeDeletedBuckets(ctx, records)
	}
}

// assignWorkers returns the addresses of the nodes that this one stands by for.
func (s *Service) assignWorkers(ctx context.Context, records []*bucketRecord, workers *sync.WaitGroup) map[routing.NodeID]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous, addresses := s.subscriptions, make(map[routing.NodeID]string)
	s.subscriptions = make(map[uint64]*subscription, len(previous))
	for _, record := range records {
		root := s.options.Directory.GetConfig(record.BucketID)
		if root == nil || root.FindSource(s.options.Caller.NodeID) == nil {
			continue
		}
		for targetName, id := range record.SubscriptionIDs {
			known := previous[id]
			if known == nil {
				known = &subscription{id: id, bucketID: record.BucketID, targetName: targetName, rules: record.selectRules(targetName), preferredSeenAt: time.Now()}
			}
			delete(previous, id)
			s.subscriptions[id], known.preferredSources = known, listPreferredSources(root, id, s.options.Caller.NodeID)
			for _, source := range known.preferredSources {
				addresses[source.NodeID] = source.Address
			}
			if len(known.preferredSources) > 0 && time.Since(known.preferredSeenAt) < takeoverTimeout {
				known.stopWorker()
			} else if known.worker == nil {
				s.startWorker(ctx, known, workers)
			}
		}
	}
	for _, ended := range previous {
		ended.stopWorker()
	}
	return addresses
}

// listPreferredSources ranks the sources of the old set by rendezvous hashing, and all others below them.
func listPreferredSources(root *routing.Config, subscriptionID uint64, nodeID routing.NodeID) (preferredSources []routing.Source) {
	computeRank := func(nodeID routing.NodeID) uint64 { return xxh3.HashStringSeed(string(nodeID), subscriptionID) }
	oldSet := root.GetOldSet()
	for index := range oldSet.All() {
		if source := root.Sources[index]; !oldSet.Contains(root.FindIndex(nodeID)) || computeRank(source.NodeID) > computeRank(nodeID) {
			preferredSources = append(preferredSources, source)
		}
	}
	return preferredSources
}

// startWorker and stopWorker need the mutex.
func (s *Service) startWorker(ctx context.Context, known *subscription, workers *sync.WaitGroup) {
	if s.backlogSlots[known.targetName] == nil {
		s.backlogSlots[known.targetName] = semaphore.NewWeighted(maxBacklogCount)
	}
	started := newWorker(s, known)
	ctx, started.cancel = context.WithCancel(ctx)
	known.worker = started
	workers.Go(func() { started.deliverEvents(ctx) })
}

func (s *subscription) stopWorker() {
	if s.worker != nil {
		s.worker.cancel()
		s.worker = nil
	}
}

// pollWorkers does not block.
func (s *Service) pollWorkers(nodeID routing.NodeID, address string) {
	request := rpc.Request{Method: wire.MethodListWebhookWorkers, Header: wire.Encode(new(workerList)), Timeout: takeoverTimeout}
	s.options.Caller.GetTransport(nodeID).Send(address, request, func(response rpc.Response, err error) {
		var reply workerList
		if err == nil {
			_, _ = wire.DecodeResponse(response, &reply) // A refusal lists no worker.
		}
		go s.recordWorkers(nodeID, reply.SubscriptionIDs) // The transport's goroutine must not wait for the mutex.
	})
}

func (s *Service) recordWorkers(nodeID routing.NodeID, subscriptionIDs []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range subscriptionIDs {
		if known := s.subscriptions[id]; known != nil && slices.ContainsFunc(known.preferredSources, func(source routing.Source) bool { return source.NodeID == nodeID }) {
			known.preferredSeenAt = time.Now()
		}
	}
}

// removeDeletedBuckets deletes the records of deleted buckets, on the sources of the system bucket. The next call repeats what fails.
func (s *Service) removeDeletedBuckets(ctx context.Context, records []*bucketRecord) {
	if system := s.options.Directory.GetSystemConfig(); len(records) == 0 || system == nil || system.FindSource(s.options.Caller.NodeID) == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	for _, record := range records {
		if root := s.options.Directory.GetConfig(record.BucketID); root != nil && root.Status == routing.StatusDeleted &&
			s.buckets.Update(ctx, record.BucketID.String(), func(*bucketRecord) (*bucketRecord, error) { return nil, nil }) != nil {
			return
		}
	}
}
