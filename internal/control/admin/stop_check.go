package admin

import (
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

func (s *Service) checkStop(ctx context.Context, _ caller, request *adminapi.StopCheckRequest) (*adminapi.StopCheck, error) {
	if len(request.NodeIDs) == 0 {
		return nil, wire.NewError(wire.CodeInvalid, "node_ids is empty")
	}
	for _, nodeID := range request.NodeIDs {
		if _, err := s.findNode(ctx, nodeID); err != nil {
			return nil, err
		}
	}
	requestedAt := time.Now()
	snapshot, isDirectoryAvailable, err := s.pollClusterAgain(ctx)
	if err != nil {
		return nil, err
	}
	check := snapshot.CheckStop(snapshot.Configs, request.NodeIDs, requestedAt)
	if check.IsSafe && s.options.Directory.GetClusterVersion() >= version.Cluster5 {
		view := s.addBrokenLinks(ctx, snapshot, snapshot.ListRemainingLinks(snapshot.Configs, request.NodeIDs))
		check = view.CheckStop(snapshot.Configs, request.NodeIDs, requestedAt)
	}
	if check.IsSafe && !isDirectoryAvailable {
		check = &adminapi.StopCheck{UnsafeCount: 1, Reason: "bucket " + routing.SystemBucketName + " does not answer"}
	}
	return check, nil
}

// pollClusterAgain is pollCluster with a round that begins after the call, in a large cluster too.
func (s *Service) pollClusterAgain(ctx context.Context) (snapshot *monitor.Snapshot, isDirectoryAvailable bool, err error) {
	nodes, _ := s.listPolledNodes()
	if err := clock.Sleep(ctx, monitor.GetMaxViewAge(len(nodes))); err != nil {
		return nil, false, err
	}
	return s.pollCluster(ctx)
}
