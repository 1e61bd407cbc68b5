package webhook

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"reflect"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/access/watch"
	"github.com/reelhouse/reelstore/internal/control/assignment"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// maxTargetsPerBucket bounds the watches that a bucket's notifications run.
	maxTargetsPerBucket = 8
	configureTimeout    = 15 * time.Second
)

// Options connect a Service to its node.
type Options struct {
	Directory  *directory.Directory
	Dispatcher *dispatch.Dispatcher
	Caller     *peer.Caller
	// Connections bounds the node's requests to servers outside the cluster.
	Connections *assignment.Budget
	Logger      *slog.Logger
}

// Service changes the notifications of buckets, and delivers those for which its node is responsible.
type Service struct {
	options   Options
	targets   directory.Table[Target]
	buckets   directory.Table[bucketRecord]
	client    *http.Client
	delivered deliveredSet

	scheduler    *assignment.Scheduler[*worker]
	backlogSlots map[string]*semaphore.Weighted // By target. Only the goroutine of the scheduler uses the map.

	eventCount, requestCount, failureCount atomic.Uint64
}

// NewService returns a Service, which delivers nothing until Run is called.
func NewService(options Options) *Service {
	s := &Service{options: options, targets: OpenTargets(options.Directory), buckets: directory.NewTable[bucketRecord](options.Directory, "notification"),
		client: newHTTPClient(int(options.Connections.GetCapacity() / 2)), backlogSlots: make(map[string]*semaphore.Weighted)}
	s.scheduler = assignment.NewScheduler(assignment.Options[*worker]{Directory: options.Directory, Caller: options.Caller,
		Method: wire.MethodListWebhookWorkers, ListJobs: s.listJobs, RemoveJobs: s.removeRules})
	return s
}

// ReadRules returns the rules of the bucket of config.
func (s *Service) ReadRules(ctx context.Context, config *routing.Config) ([]Rule, error) {
	record, err := s.buckets.Read(ctx, config.GetBucketID().String())
	return cmp.Or(record, new(bucketRecord)).Rules, err
}

// ReplaceRules sets the rules of the bucket of config. They apply to every write that begins after it has returned.
func (s *Service) ReplaceRules(ctx context.Context, config *routing.Config, rules []Rule) error {
	ctx, cancel := context.WithTimeout(ctx, configureTimeout)
	defer cancel()
	targetNames, err := s.resolveTargets(ctx, rules)
	if err != nil {
		return err
	}
	var previous, next *bucketRecord
	err = s.buckets.Update(ctx, config.GetBucketID().String(), func(current *bucketRecord) (_ *bucketRecord, err error) {
		previous, next = cmp.Or(current, new(bucketRecord)), &bucketRecord{config.GetBucketID(), rules, make(map[string]uint64)}
		for name := range targetNames {
			if next.SubscriptionIDs[name] = previous.SubscriptionIDs[name]; !reflect.DeepEqual(previous.selectRules(name), next.selectRules(name)) {
				if next.SubscriptionIDs[name], err = s.createSubscription(ctx, config.Name, previous.SubscriptionIDs[name]); err != nil {
					return nil, err
				}
			}
		}
		if len(rules) == 0 {
			return nil, nil
		}
		return next, nil
	})
	if err != nil {
		return err
	}
	for name, id := range previous.SubscriptionIDs {
		if next.SubscriptionIDs[name] != id { // After a failure, only this entry remains.
			_, _ = s.options.Dispatcher.Write(ctx, config.Name, &object.Entry{Key: formatCursorKey(id), IsTombstone: true}, nil, dispatch.WriteOptions{ShouldReserve: true})
		}
	}
	return nil
}

// resolveTargets returns the names of the rules' targets, all of which exist.
func (s *Service) resolveTargets(ctx context.Context, rules []Rule) (names map[string]bool, err error) {
	names = make(map[string]bool)
	for _, rule := range rules {
		names[rule.TargetName] = true
	}
	if len(names) > maxTargetsPerBucket {
		return nil, wire.NewError(wire.CodeInvalid, "the rules name %d webhooks; the limit is %d", len(names), maxTargetsPerBucket)
	}
	for name := range names {
		if target, err := s.targets.Read(ctx, name); err != nil {
			return nil, err
		} else if target == nil {
			return nil, wire.NewError(wire.CodeInvalid, "webhook %q does not exist; an administrator defines it with `reelstore webhook set`", name)
		}
	}
	return names, nil
}

// createSubscription stores the cursor of a new subscription. It continues where previousID is, or starts now if that is 0.
func (s *Service) createSubscription(ctx context.Context, bucket string, previousID uint64) (id uint64, err error) {
	var cursor string
	if previousID == 0 {
		cursor, err = s.findCurrentCursor(ctx, bucket)
	} else if cursor, err = s.loadCursor(ctx, bucket, previousID); wire.GetCode(err) == wire.CodeNotFound {
		err = nil // A concurrent change has deleted it, so this one will conflict; or it is lost, as in worker.restoreCursor.
	}
	if err != nil {
		return 0, err
	}
	id = routing.DrawID[uint64]()
	return id, s.saveCursor(ctx, bucket, id, cursor, wire.IfAbsent)
}

func (s *Service) findCurrentCursor(ctx context.Context, bucket string) (cursor string, err error) {
	err = watch.Run(ctx, s.options.Dispatcher, watch.Options{Bucket: bucket}, func(batch watch.Batch) error {
		cursor = batch.Cursor
		return io.EOF
	})
	if errors.Is(err, io.EOF) {
		return cursor, nil
	} else if ctx.Err() != nil {
		return "", wire.NewError(wire.CodeUnavailable, "not every partition of bucket %s has answered within %v", bucket, configureTimeout)
	}
	return "", err
}

// formatCursorKey returns a key that is not routed, and so stays in the bucket's root (R15).
func formatCursorKey(subscriptionID uint64) string {
	return fmt.Sprintf("%s%016x", object.SubscriptionPrefix, subscriptionID)
}

func (s *Service) loadCursor(ctx context.Context, bucket string, subscriptionID uint64) (string, error) {
	cursor, err := assignment.LoadState(ctx, s.options.Dispatcher, bucket, formatCursorKey(subscriptionID))
	return string(cursor), err
}

// saveCursor needs no version. Every worker's cursor follows only delivered events, so one that goes back merely repeats some.
func (s *Service) saveCursor(ctx context.Context, bucket string, subscriptionID uint64, cursor string, condition wire.ConditionKind) error {
	return assignment.SaveState(ctx, s.options.Dispatcher, bucket, formatCursorKey(subscriptionID), []byte(cursor), condition)
}

// Statistics describe the deliveries of one node.
type Statistics struct {
	WorkerCount                            int
	LagByTarget                            map[string]time.Duration // The highest of each target's subscriptions.
	EventCount, RequestCount, FailureCount uint64                   // Delivered events, and requests that succeeded and failed.
}

// GetStatistics does not block.
func (s *Service) GetStatistics() Statistics {
	statistics := Statistics{LagByTarget: make(map[string]time.Duration), EventCount: s.eventCount.Load(), RequestCount: s.requestCount.Load(),
		FailureCount: s.failureCount.Load()}
	for _, running := range s.scheduler.GetWorkers() {
		targetName := running.subscription.targetName
		statistics.WorkerCount++
		statistics.LagByTarget[targetName] = max(statistics.LagByTarget[targetName], running.computeLag())
	}
	return statistics
}
