package admin

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/base/clock"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/monitor"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

const (
	operationRaiseVersion = "peer.raise-version"
	raiseVersionTimeout   = 10 * time.Second
	versionCheckInterval  = time.Second
	maxNamedObstacleCount = 5
)

type raiseVersionRequest struct {
	NodeID  routing.NodeID
	Version uint8
}

// finalizeUpgrade raises every node before the directory, so no node can roll back once the new formats are on. It is idempotent.
func (s *Service) finalizeUpgrade(ctx context.Context, _ caller, _ *empty) (*adminapi.FinalizeReply, error) {
	if err := s.options.Directory.Refresh(ctx); err != nil {
		return nil, err
	}
	requestedAt := time.Now()
	snapshot, _, err := s.pollClusterAgain(ctx)
	if err != nil {
		return nil, err
	}
	nodes, _ := s.listPolledNodes()
	reply := &adminapi.FinalizeReply{PreviousVersion: s.options.Directory.GetClusterVersion()}
	if reply.ClusterVersion, err = selectTargetVersion(snapshot.View, nodes, requestedAt); err != nil {
		return nil, err
	}
	if reply.ClusterVersion <= reply.PreviousVersion {
		reply.ClusterVersion = reply.PreviousVersion
		return reply, nil
	}
	if err := requester.CheckWaiting(ctx); err != nil {
		return nil, err
	}
	err = callEachNode(ctx, len(nodes), func(ctx context.Context, index int) error {
		request := raiseVersionRequest{nodes[index].NodeID, reply.ClusterVersion}
		return s.callPeer(ctx, nodes[index].Address, raiseVersionTimeout, adminapi.Envelope{Operation: operationRaiseVersion}, request, nil)
	})
	if err != nil {
		return nil, wire.NewError(wire.CodeOutcomeUnknown, "some nodes may already require version %d; start the new build on all nodes, and repeat the command: %v",
			reply.ClusterVersion, err)
	}
	return reply, s.options.Directory.RaiseClusterVersion(ctx, reply.ClusterVersion)
}

// selectTargetVersion returns the highest version that one of nodes supports, if all of them have reported it in a poll after since.
func selectTargetVersion(view monitor.View, nodes []routing.Destination, since time.Time) (target uint8, err error) {
	for _, node := range nodes {
		if current := view.GetNode(node.NodeID); !current.PolledAt.Before(since) {
			target = max(target, current.Report.MaxVersion)
		}
	}
	var obstacles []string
	for _, node := range nodes {
		if current := view.GetNode(node.NodeID); current.PolledAt.Before(since) {
			obstacles = append(obstacles, fmt.Sprintf("%s does not answer (start it, or drain and remove it)", node.NodeID))
		} else if current.Report.MaxVersion < target {
			obstacles = append(obstacles, fmt.Sprintf("%s runs an older build, up to version %d (upgrade it)", node.NodeID, current.Report.MaxVersion))
		}
	}
	if omittedCount := len(obstacles) - maxNamedObstacleCount; omittedCount > 0 {
		obstacles = append(obstacles[:maxNamedObstacleCount], fmt.Sprintf("and %d more nodes", omittedCount))
	}
	if len(obstacles) > 0 {
		return 0, wire.NewError(wire.CodePreconditionFailed, "cannot finalize cluster version %d: %s", target, strings.Join(obstacles, "; "))
	}
	return target, nil
}

// finalizeNewCluster turns on the formats that all nodes of a new cluster support. The cluster also works without them.
func (s *Service) finalizeNewCluster(ctx context.Context) {
	if version.GetClusterRange().Max > version.MinCluster {
		if _, err := s.finalizeUpgrade(ctx, caller{}, nil); err != nil {
			s.options.Logger.Warn("the new cluster keeps an earlier version until `reelstore cluster upgrade finalize`", "error", err)
		}
	}
}

func (s *Service) serveRaiseVersion(_ context.Context, _ caller, request *raiseVersionRequest) (empty, error) {
	if self := s.options.Self; request.NodeID != self.NodeID {
		return empty{}, wire.NewError(wire.CodeUnavailable, "node %s answers at %s, the address of node %s", self.NodeID, self.Address, request.NodeID)
	}
	return empty{}, s.raiseLocalVersion(request.Version)
}

// raiseLocalVersion keeps the builds that lack target out of this node's data directory, and then out of its new connections.
func (s *Service) raiseLocalVersion(target uint8) error {
	versions := s.options.VersionBound.GetRange()
	if target <= versions.Min {
		return nil
	}
	if target > versions.Max {
		return wire.NewError(wire.CodePreconditionFailed, "the cluster requires version %d, and the build of node %s supports version %s: upgrade it",
			target, s.options.Self.NodeID, versions)
	}
	if err := s.options.Store.RaiseFormatVersion(target); err != nil {
		return fmt.Errorf("raise the data directory of node %s to version %d: %w", s.options.Self.NodeID, target, err)
	}
	s.options.VersionBound.Raise(target)
	s.options.Logger.Info("raised the format version; earlier builds no longer start", "version", target)
	return nil
}

// AdoptClusterVersion raises a node that finalizeUpgrade has not: a new one, or one on an empty or restored disk. It precedes
// the node's registration.
func (s *Service) AdoptClusterVersion(ctx context.Context) error {
	if versions := s.options.VersionBound.GetRange(); versions.Min == versions.Max {
		return nil
	}
	current, err := s.options.Directory.ReadClusterVersion(ctx)
	if err != nil {
		return err
	}
	return s.raiseLocalVersion(current)
}

// followClusterVersion raises a node that has registered during a finalization, or stops it if its build is too old.
func (s *Service) followClusterVersion(ctx context.Context) {
	for clock.Sleep(ctx, versionCheckInterval) == nil {
		if err := s.raiseLocalVersion(s.options.Directory.GetClusterVersion()); wire.GetCode(err) == wire.CodePreconditionFailed {
			s.options.ReportFailure(err)
			return
		} else if err != nil {
			s.options.Logger.Warn("raising the format version will retry", "error", err)
		}
	}
}
