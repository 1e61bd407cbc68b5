package admin

import (
	"context"
	"math"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
)

// The points of one request may exceed a directory entry. This file then divides the request into stages.

// extendSplitRecord returns previous with as many of the points of request as fit.
func (s *Service) extendSplitRecord(ctx context.Context, request *adminapi.SplitRequest, partitions []polledPartition, previous *placer.SplitRecord) (*placer.SplitRecord, error) {
	points, err := s.chooseSplitPoints(ctx, request, partitions, previous.Points)
	if err != nil {
		return nil, err
	}
	next := *previous
	if next.Points = points; placer.CheckSplitPoints(points) == nil {
		return &next, nil
	}
	next.PartitionCount = max(previous.PartitionCount, request.PartitionCount)
	starts := placer.ListServingStarts(s.placer.TakeSnapshot(), partitions[0].config.PartitionID)
	outstanding, added := subtractPoints(previous.Points, starts), subtractPoints(points, previous.Points)
	for stride := 1; ; stride *= 2 {
		var selected []string
		for index := stride - 1; index < len(added); index += stride {
			selected = append(selected, added[index])
		}
		next.Points = mergePoints(outstanding, selected)
		if err := placer.CheckSplitPoints(next.Points); err == nil || request.Key != "" || len(selected) == 0 {
			return &next, err
		}
	}
}

func subtractPoints(points, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(points), func(point string) bool {
		_, isFound := slices.BinarySearch(excluded, point)
		return isFound
	})
}

// runSplitStages starts the next stage of each request whose points serve, while this node leads.
func (s *Service) runSplitStages(ctx context.Context) {
	for clock.Sleep(ctx, s.getPollInterval()) == nil {
		if !s.isPlacing.Load() {
			continue
		}
		for _, record := range s.splits.List() {
			if err := s.startSplitStage(ctx, record); err != nil && ctx.Err() == nil {
				s.options.Logger.Warn("placer could not choose further split points", "bucket_id", record.BucketID, "error", err)
			}
		}
	}
}

// startSplitStage adds points to record if it needs them, unless it has been changed or cancelled meanwhile.
func (s *Service) startSplitStage(ctx context.Context, record *placer.SplitRecord) error {
	if record.PartitionCount == 0 {
		return nil
	}
	snapshot := s.placer.TakeSnapshot()
	rootIndex := slices.IndexFunc(snapshot.Configs, func(config *routing.Config) bool { return config.PartitionID == record.BucketID })
	if rootIndex < 0 || !record.NeedsPoints(placer.ListServingStarts(snapshot, record.BucketID)) {
		return nil
	}
	request := &adminapi.SplitRequest{Name: snapshot.Configs[rootIndex].Name, PartitionCount: record.PartitionCount}
	partitions, err := s.pollPartitions(ctx, request.Name, "", math.MaxInt)
	if err != nil || partitions[0].config.PartitionID != record.BucketID {
		return err
	}
	next, err := s.extendSplitRecord(ctx, request, partitions, record)
	if err != nil || slices.Equal(next.Points, record.Points) {
		return err
	}
	next.Revision = routing.DrawID[uint64]()
	defer s.workSignal.notifyWaiter()
	return s.splits.Update(ctx, record.BucketID.String(), func(current *placer.SplitRecord) (*placer.SplitRecord, error) {
		if current == nil || current.Revision != record.Revision {
			return current, nil
		}
		return next, nil
	})
}
