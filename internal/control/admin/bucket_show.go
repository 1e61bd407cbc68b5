package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	historyTimeout     = 5 * time.Second
	historyConcurrency = 16
	// maxShownPartitionCount keeps a page of partitions with keys of the maximum length within rpc.MaxFrameSize.
	maxShownPartitionCount = 250
)

func listSourceNodes(config *routing.Config) []routing.NodeID {
	var nodeIDs []routing.NodeID
	for _, source := range config.Sources {
		nodeIDs = append(nodeIDs, source.NodeID)
	}
	return nodeIDs
}

func (s *Service) showBucket(ctx context.Context, principal caller, request *adminapi.ShowBucketRequest) (*adminapi.Page[adminapi.Partition], error) {
	if err := principal.checkRight(request.Name, directory.RightRead); err != nil {
		return nil, err
	}
	if request.HistoryLimit < 0 || request.HistoryLimit > adminapi.MaxPageSize {
		return nil, wire.NewError(wire.CodeInvalid, "history limit %d is outside 0 to %d", request.HistoryLimit, adminapi.MaxPageSize)
	}
	limit := min(max(adminapi.MaxPageSize/(request.HistoryLimit+1), 1), maxShownPartitionCount)
	if request.PartitionLimit > 0 {
		limit = min(limit, request.PartitionLimit)
	}
	polled, err := s.pollPartitions(ctx, request.Name, request.StartAt, limit)
	if err == nil {
		err = principal.checkResolvedRight(polled[0].config, directory.RightRead)
	}
	if err != nil {
		return nil, err
	}
	page := &adminapi.Page[adminapi.Partition]{Items: make([]adminapi.Partition, len(polled))}
	var group sync.WaitGroup
	for index := range polled {
		group.Go(func() {
			page.Items[index] = s.describePartition(ctx, polled[index].config, polled[index].view, request.HistoryLimit)
		})
	}
	group.Wait()
	return page, nil
}

func (s *Service) describePartition(ctx context.Context, config *routing.Config, view monitor.View, historyLimit int) adminapi.Partition {
	named := *config
	if root := s.options.Directory.GetConfig(config.GetBucketID()); root != nil { // config.Name may now be that of another bucket (R13).
		if named.Name = root.Name; s.options.Directory.IsSuperseded(root) {
			named.Name = root.DeriveRecoveredName()
		}
	}
	partition := adminapi.Partition{Config: adminapi.NewConfig(config), Condition: view.DiagnoseBucket(&named, s.options.Clock(), s.options.DeadTimeout)}
	for index := range partition.Sources {
		partition.Sources[index].Copy = newCopy(view.GetNode(partition.Sources[index].NodeID), config.PartitionID)
		partition.Sources[index].Copy.Lag = view.DescribeLag(config, index)
	}
	if record, isFound := s.splits.Get(config.GetBucketID().String()); isFound {
		partition.QueuedSplitCount = record.CountQueued(config)
	}
	if config.IsSplitting() {
		for index, source := range partition.Split.Sources {
			partition.Split.Sources[index].Copy = newCopy(view.GetNode(source.NodeID), config.Split.ChildID)
		}
	}
	if historyLimit > 0 && partition.Health == adminapi.HealthWaiting {
		partition.HistoryError = "the history is stored in the partition, which refuses requests"
	} else if historyLimit > 0 {
		history, err := s.readHistory(ctx, config, historyLimit)
		if err != nil {
			partition.HistoryError = err.Error()
		}
		partition.History, partition.Moves, partition.Splits = convertHistory(history)
	}
	return partition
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

// readHistory returns up to limit configs, of which current is the last, from the partition's hidden entries.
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
			stored, err := s.options.Dispatcher.GetFromSources(ctx, current, key, dispatch.GetOptions{})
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
	for options := (dispatch.ListOptions{Prefix: object.HistoryPrefix, Limit: wire.MaxListLimit, Partition: current}); ; {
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

// convertHistory returns the JSON form of history, and the last record of each move and each split in it.
func convertHistory(history []*routing.Config) (configs []adminapi.Config, moves []adminapi.Move, splits []adminapi.Split) {
	for _, config := range history {
		converted := adminapi.NewConfig(config)
		configs = append(configs, converted)
		if move := converted.Move; move != nil {
			moves = append(slices.DeleteFunc(moves, func(earlier adminapi.Move) bool { return move.IsSameMove(&earlier) }), *move)
		}
		if split := converted.Split; split != nil {
			splits = append(slices.DeleteFunc(splits, func(earlier adminapi.Split) bool { return earlier.ChildID == split.ChildID }), *split)
		}
	}
	return configs, moves, splits
}
