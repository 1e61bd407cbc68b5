package admin

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/admin/adminapi"
	"github.com/reelhouse/reelstore/internal/admin/monitor"
	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/dispatch"
	"github.com/reelhouse/reelstore/internal/object"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/wire"
)

const (
	historyTimeout       = 5 * time.Second
	historyConcurrency   = 16
	deletionCheckTimeout = 500 * time.Millisecond
)

func listSourceNodes(config *routing.Config) []routing.NodeID {
	var nodeIDs []routing.NodeID
	for _, source := range config.Sources {
		nodeIDs = append(nodeIDs, source.NodeID)
	}
	return nodeIDs
}

func (s *Service) showBucket(ctx context.Context, principal caller, request *adminapi.ShowBucketRequest) (*adminapi.Bucket, error) {
	if err := principal.checkRight(request.Name, directory.RightRead); err != nil {
		return nil, err
	}
	if request.HistoryLimit < 0 || request.HistoryLimit > adminapi.MaxPageSize {
		return nil, wire.NewError(wire.CodeInvalid, "history limit %d is outside 0 to %d", request.HistoryLimit, adminapi.MaxPageSize)
	}
	config, view, err := s.pollBucket(ctx, request.Name)
	if err == nil {
		err = principal.checkResolvedRight(config, directory.RightRead)
	}
	if err != nil {
		return nil, err
	}
	bucket := &adminapi.Bucket{Config: adminapi.NewConfig(config), Condition: view.DiagnoseBucket(config, s.options.Clock(), s.options.DeadTimeout)}
	for index := range bucket.Sources {
		bucket.Sources[index].Copy = newCopy(view.GetNode(bucket.Sources[index].NodeID), config.PartitionID)
		bucket.Sources[index].Copy.Lag = view.DescribeLag(config, index)
	}
	if request.HistoryLimit > 0 && bucket.Health == adminapi.HealthWaiting {
		bucket.HistoryError = "the history is stored in the bucket, which refuses requests"
	} else if request.HistoryLimit > 0 {
		history, err := s.readHistory(ctx, config, request.HistoryLimit)
		if err != nil {
			bucket.HistoryError = err.Error()
		}
		bucket.History, bucket.Moves = convertHistory(history)
	}
	return bucket, nil
}

// pollBucket returns the newest config that the sources of the bucket called name know, and their reports.
func (s *Service) pollBucket(ctx context.Context, name string) (*routing.Config, monitor.View, error) {
	for {
		known, err := s.options.Directory.LookupName(ctx, name)
		if err != nil {
			return nil, nil, err
		}
		config, view := s.collector.PollBucket(ctx, known)
		if s.options.Directory.AdvanceConfig(config); config.Status == routing.StatusDeleted {
			continue
		}
		if view.GetHealth(config) != adminapi.HealthWaiting || !s.isDeletionRecorded(ctx, config.PartitionID) {
			return config, view, nil
		}
	}
}

// isDeletionRecorded is false if the system bucket does not answer, because an operator needs the report most in an outage.
func (s *Service) isDeletionRecorded(ctx context.Context, partitionID routing.PartitionID) bool {
	ctx, cancel := context.WithTimeout(ctx, deletionCheckTimeout)
	defer cancel()
	config, err := s.options.Directory.ReadConfig(ctx, partitionID)
	return err == nil && config.Status == routing.StatusDeleted
}

func newCopy(node *monitor.NodeView, partitionID routing.PartitionID) *adminapi.Copy {
	report, hasCopy := node.Copies[partitionID]
	switch {
	case node.IsDown():
		return &adminapi.Copy{Error: node.Error}
	case !node.HasReport():
		return &adminapi.Copy{Error: "the node is overloaded"}
	case !hasCopy:
		return &adminapi.Copy{Error: "the node has not installed a config that lists it"}
	}
	return &adminapi.Copy{ConfigVersion: report.ConfigVersion, IsVoter: report.IsVoter, ObjectCount: report.ObjectCount, ByteCount: report.ByteCount,
		UnreferencedBytes: report.UnreferencedBytes,
		Phase:             report.Phase, WaitReason: report.WaitReason, BackfillSource: report.BackfillSource,
		RequestCount: report.RequestCount, StaleRequestCount: report.StaleRequestCount}
}

// readHistory returns up to limit configs, of which current is the last, from the bucket's hidden entries.
func (s *Service) readHistory(ctx context.Context, current *routing.Config, limit int) ([]*routing.Config, error) {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	keys, err := s.listHistoryKeys(ctx, current)
	if err != nil {
		return nil, err
	}
	keys = keys[max(len(keys)-(limit-1), 0):]
	history := make([]*routing.Config, len(keys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(historyConcurrency)
	for index, key := range keys {
		group.Go(func() error {
			stored, err := s.options.Dispatcher.Get(ctx, current.Name, key, dispatch.GetOptions{})
			if err == nil {
				history[index] = new(routing.Config)
				_, err = history[index].UnmarshalMsg(stored.Body)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the config history: %w", err)
	}
	return append(history, current), nil
}

// listHistoryKeys returns the keys of the configs before current, in ascending order of version.
func (s *Service) listHistoryKeys(ctx context.Context, current *routing.Config) ([]string, error) {
	s.options.Dispatcher.AdvanceConfig(current)
	var keys []string
	currentKey := fmt.Sprintf("%s%016x", object.HistoryPrefix, current.Version)
	for options := (dispatch.ListOptions{Prefix: object.HistoryPrefix, Limit: wire.MaxListLimit}); ; {
		page, err := s.options.Dispatcher.List(ctx, current.Name, options)
		if err != nil {
			return nil, fmt.Errorf("list the config history: %w", err)
		}
		for _, item := range page.Items {
			if options.StartAfter = item.Key; item.Key < currentKey {
				keys = append(keys, item.Key)
			}
		}
		if !page.IsTruncated {
			return keys, nil
		}
	}
}

// convertHistory returns the JSON form of history, and the last record of each move in it.
func convertHistory(history []*routing.Config) (configs []adminapi.Config, moves []adminapi.Move) {
	for _, config := range history {
		converted := adminapi.NewConfig(config)
		configs = append(configs, converted)
		if converted.Move == nil {
			continue
		}
		if len(moves) > 0 && moves[len(moves)-1].IsSameMove(converted.Move) {
			moves = moves[:len(moves)-1]
		}
		moves = append(moves, *converted.Move)
	}
	return configs, moves
}
