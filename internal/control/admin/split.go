package admin

import (
	"context"
	"errors"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/keysample"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	// objectWeight is what an object counts in addition to its bytes, so that a division also evens out many small objects.
	objectWeight = 32 << 10
	// samplingConcurrency bounds the partitions whose keys are scanned at once.
	samplingConcurrency = 16
	// cancellationTimeout leaves an abort the time to change the configs.
	cancellationTimeout = 5 * time.Second
)

// splitBucket adds the points of request to the bucket's SplitRecord, which the placer executes.
func (s *Service) splitBucket(ctx context.Context, principal caller, request *adminapi.SplitRequest) (*adminapi.SplitProgress, error) {
	partitions, err := s.pollPartitions(ctx, request.Name, "", math.MaxInt)
	if err != nil {
		return nil, err
	}
	root := partitions[0].config
	if err := validateSplitRequest(root, request); err != nil {
		return nil, err
	}
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	previous, isFound := s.splits.Get(root.PartitionID.String())
	if !isFound {
		previous = new(placer.SplitRecord)
	}
	next := previous
	if request.Key != "" || request.PartitionCount > previous.PartitionCount {
		if next, err = s.extendSplitRecord(ctx, request, partitions, previous); err != nil {
			return nil, err
		}
	}
	if len(next.Points) > 0 { // Writing an equal record fences an abandoned abort.
		err = s.splits.Update(ctx, root.PartitionID.String(), func(current *placer.SplitRecord) (*placer.SplitRecord, error) {
			if current != nil && current.Revision != previous.Revision {
				return nil, wire.NewError(wire.CodeUnavailable, "another request has changed the splits of bucket %s", request.Name)
			}
			if current != nil && slices.Equal(next.Points, current.Points) && next.PartitionCount == current.PartitionCount {
				return current, nil
			}
			return &placer.SplitRecord{BucketID: root.PartitionID, Revision: routing.DrawID[uint64](), Points: next.Points, PartitionCount: next.PartitionCount}, nil
		})
		if err != nil {
			return nil, err
		}
		s.options.Logger.Info("splits requested", "bucket", request.Name, "key", request.Key, "partition_count", request.PartitionCount)
		s.workSignal.notifyWaiter()
	}
	return s.getSplitProgress(ctx, principal, &adminapi.SplitProgress{SplitRequest: *request, BucketID: root.PartitionID})
}

func validateSplitRequest(root *routing.Config, request *adminapi.SplitRequest) error {
	hash, _ := strconv.ParseUint(request.Key, 16, 64) // A malformed key differs from the formatted result.
	switch {
	case root.PartitionID == routing.SystemBucketID:
		return wire.NewError(wire.CodeInvalid, "the system bucket cannot be split")
	case (request.Key == "") == (request.PartitionCount == 0):
		return wire.NewError(wire.CodeInvalid, "a split needs either a key that is not empty or a positive number of partitions")
	case request.PartitionCount < 0 || request.PartitionCount > adminapi.MaxRequestedPartitionCount:
		return wire.NewError(wire.CodeInvalid, "the number of partitions %d is outside 1 to %d", request.PartitionCount, adminapi.MaxRequestedPartitionCount)
	case request.Key == "":
		return nil
	case root.Interval.IsHashed && routing.FormatHash(hash) != request.Key:
		return wire.NewError(wire.CodeInvalid, "bucket %s is partitioned by hash, so a partition starts at 16 lowercase hexadecimal digits; got %q", root.Name, request.Key)
	}
	if err := (routing.Interval{}).ValidateSplitPoint(request.Key); err != nil {
		return wire.WrapInvalid(err)
	}
	return nil
}

// chooseSplitPoints returns requested, which are the points of earlier requests, with those that request needs.
func (s *Service) chooseSplitPoints(ctx context.Context, request *adminapi.SplitRequest, partitions []polledPartition, requested []string) ([]string, error) {
	var starts, added []string
	for _, partition := range partitions {
		config := partition.config
		starts = append(starts, config.Interval.Start)
		// The request adopts a split that it needs, so that it lasts until that has settled, and repeats it after an abort.
		isCounted := len(partitions) < request.PartitionCount || len(partitions) == request.PartitionCount && !config.IsSplitting()
		if config.GetSplitStep() != routing.SplitNone && (config.Split.Point == request.Key || isCounted) {
			added = append(added, config.Split.Point)
		}
	}
	starts = mergePoints(starts, requested, added)
	missingCount := request.PartitionCount - len(starts)
	if missingCount <= 0 && (request.Key == "" || slices.Contains(starts, request.Key)) {
		return mergePoints(requested, added), nil
	}
	s.pollBeforePlacement(ctx)
	snapshot := s.placer.TakeSnapshot()
	if nodeCount := len(snapshot.ListLiveCandidates()); nodeCount < 2*routing.CopyCount {
		return nil, wire.NewError(wire.CodePreconditionFailed, "a split moves keys to %d other nodes, so it needs %d nodes that are up and not draining; the cluster has %d",
			routing.CopyCount, 2*routing.CopyCount, nodeCount)
	}
	if request.Key != "" {
		return mergePoints(requested, []string{request.Key}), checkSplitSpread(snapshot, partitions, []string{request.Key})
	}
	samples, err := s.sampleObjects(ctx, partitions)
	if err != nil {
		return nil, err
	}
	points := keysample.Divide(starts, partitions[0].config.Interval.IsHashed, samples, missingCount)
	return mergePoints(requested, added, points), checkSplitSpread(snapshot, partitions, points)
}

// checkSplitSpread returns an error if a partition with one of points would wait until the cluster gains a zone or a server.
func checkSplitSpread(snapshot *monitor.Snapshot, partitions []polledPartition, points []string) error {
	candidates := snapshot.ListCandidates()
	for _, partition := range partitions {
		if config := partition.config; !config.IsMoving() && slices.ContainsFunc(points, config.Interval.Contains) {
			if _, err := placement.FindChildNodes(candidates, config, placement.Child{}); errors.Is(err, placement.ErrColocated) {
				return wire.NewError(wire.CodePreconditionFailed, "%v", err)
			}
		}
	}
	return nil
}

func mergePoints(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

// sampleObjects returns no samples for a hashed bucket, whose keys spread evenly whichever are stored now.
func (s *Service) sampleObjects(ctx context.Context, partitions []polledPartition) ([]keysample.Sample, error) {
	client, samples := keysample.Client{Transport: s.options.Transport, Addresses: s.options.Addresses}, make([][]keysample.Sample, len(partitions))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(samplingConcurrency)
	for index, partition := range partitions {
		if config := partition.config; !config.Interval.IsHashed {
			group.Go(func() error {
				reply, err := client.SampleObjects(ctx, config, partition.view.SelectVoters(config)&config.GetOldSet(), objectWeight)
				if err != nil {
					return wire.NewError(wire.CodeUnavailable, "%v", err)
				}
				samples[index] = reply.Samples
				return nil
			})
		}
	}
	err := group.Wait()
	return slices.Concat(samples...), err
}

// getSplitProgress returns the successor of an earlier progress.
func (s *Service) getSplitProgress(ctx context.Context, _ caller, previous *adminapi.SplitProgress) (*adminapi.SplitProgress, error) {
	err := s.options.Directory.Refresh(ctx)
	record, isFound := s.splits.Get(previous.BucketID.String())
	if err == nil && !isFound { // The first refresh may have brought the record's deletion without the last split.
		err = s.options.Directory.Refresh(ctx)
	}
	if err != nil {
		return nil, err
	}
	snapshot := s.placer.TakeSnapshot()
	starts := placer.ListServingStarts(snapshot, previous.BucketID)
	progress := &adminapi.SplitProgress{SplitRequest: previous.SplitRequest, BucketID: previous.BucketID, ServingCount: len(starts)}
	switch {
	case !slices.Contains(starts, ""):
		return nil, wire.NewError(wire.CodeNoSuchBucket, "bucket %s was deleted during the split", previous.Name)
	case slices.Contains(starts, progress.Key) && len(starts) >= progress.PartitionCount:
		progress.IsDone = true
	case record == nil || progress.Key != "" && !slices.Contains(record.Points, progress.Key):
		return nil, wire.NewError(wire.CodeConflict, "the split of bucket %s was aborted by an operator; the bucket has %d partitions", previous.Name, len(starts))
	default:
		progress.RemainingCount, progress.WaitReason = record.CountMissing(starts), s.placer.GetSplitWaitReason(record.BucketID)
	}
	return progress, nil
}

// cancelSplits deletes the SplitRecord of the bucket called name, and reports whether it had one. It does nothing while
// the system bucket is down, unless this node knows of a record.
func (s *Service) cancelSplits(ctx context.Context, name string) (isCancelled bool, err error) {
	isDirectoryAvailable := s.refreshDirectory(ctx)
	root := s.options.Directory.GetConfigByName(name)
	if root == nil {
		return false, nil
	}
	if _, isCancelled = s.splits.Get(root.PartitionID.String()); !isCancelled && !isDirectoryAvailable {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, cancellationTimeout)
	defer cancel()
	err = s.splits.Update(ctx, root.PartitionID.String(), func(current *placer.SplitRecord) (*placer.SplitRecord, error) {
		isCancelled = isCancelled || current != nil // The deletion of an absent record fences an abandoned request.
		return nil, nil
	})
	return isCancelled, err
}
