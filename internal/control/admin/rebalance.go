package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/control/placement"
	"github.com/reelhouse/reelstore/internal/control/placer"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *Service) rebalanceCluster(ctx context.Context, _ caller, request *adminapi.RebalanceRequest) (*adminapi.RebalancePlan, error) {
	switchAt, err := encodeSchedule(request.At)
	if err != nil {
		return nil, err
	}
	if request.ShouldCancel {
		if request.IsDryRun {
			return nil, wire.NewError(wire.CodeInvalid, "a cancellation has no dry run")
		}
		return &adminapi.RebalancePlan{Moves: []adminapi.PlannedMove{}}, s.placer.CancelRebalance(ctx, s.options.Clock().UnixNano())
	}
	snapshot, _, err := s.pollCluster(ctx)
	if err != nil {
		return nil, err
	}
	if request.IsDryRun {
		return s.describePlan(snapshot, placer.PlanRebalance(snapshot)), nil
	}
	plan, err := s.placer.StartRebalance(ctx, switchAt)
	if err != nil {
		return nil, err
	}
	s.options.Logger.Info("rebalance started", "move_count", len(plan.Moves), "at", request.At)
	s.workSignal.notifyWaiter()
	return s.describePlan(snapshot, plan), nil
}

func (s *Service) describePlan(snapshot *monitor.Snapshot, plan placement.Plan) *adminapi.RebalancePlan {
	reply := &adminapi.RebalancePlan{MoveCount: len(plan.Moves), Moves: []adminapi.PlannedMove{},
		Before: adminapi.Imbalance(plan.Before), After: adminapi.Imbalance(plan.After)}
	for _, move := range plan.Moves {
		if reply.ByteCount += move.ByteCount; len(reply.Moves) < adminapi.MaxPageSize {
			reply.Moves = append(reply.Moves, adminapi.PlannedMove{Bucket: s.options.Directory.GetConfig(move.PartitionID).Name,
				From: move.From, To: move.To, ByteCount: move.ByteCount})
		}
	}
	if plan.PairedCount > 0 {
		reply.Notes = append(reply.Notes, fmt.Sprintf("%d more partitions get two copies in one cell of nodes, which saves packets", plan.PairedCount))
	}
	var omitted []routing.NodeID
	zoneSizes := map[string]int{}
	for _, record := range snapshot.Nodes {
		if !record.IsRemoved && (record.IsDraining || snapshot.GetNode(record.NodeID).IsDown()) {
			omitted = append(omitted, record.NodeID)
		} else if !record.IsRemoved {
			zoneSizes[record.Zone]++
		}
	}
	if len(omitted) > 0 {
		reply.Notes = append(reply.Notes, fmt.Sprintf("nodes %v are down or draining; the plan leaves them and their buckets out", omitted))
	}
	if sizes := slices.Collect(maps.Values(zoneSizes)); len(sizes) == routing.CopyCount && slices.Min(sizes) != slices.Max(sizes) {
		reply.Notes = append(reply.Notes, fmt.Sprintf("each zone holds one copy of every bucket and the zones differ in size (%v), so nodes are balanced within their zone", zoneSizes))
	}
	if max(plan.After.Bytes, plan.After.Requests) > placement.Tolerance {
		reply.Notes = append(reply.Notes, "some nodes stay more than 10% from the mean: their buckets are too large or too busy, are moving or degraded, or fit no other disk, zone or cell")
	}
	return reply
}

func (s *Service) updateLimits(ctx context.Context, _ caller, request *adminapi.LimitsRequest) (*adminapi.Limits, error) {
	if *request == (adminapi.LimitsRequest{}) {
		_, err := s.checkDirectoryCopy(ctx)
		return new(s.placer.GetLimits()), err
	}
	defer s.workSignal.notifyWaiter()
	return s.placer.UpdateLimits(ctx, request)
}
