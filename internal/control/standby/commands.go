package standby

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/clusterfile"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file holds the operators' commands. The caller has checked their rights.

// maxSeedCount bounds the origin's addresses in a record, which every node holds.
const maxSeedCount = 64

// forcedCheckTimeout bounds how long a forced promotion waits to learn whether another standby has replaced the origin.
const forcedCheckTimeout = time.Second

// Replicate creates a standby with createBucket, and its record. If the standby exists, it replaces the origin's addresses and credential.
func (s *Service) Replicate(ctx context.Context, request *adminapi.ReplicateRequest,
	createBucket func(context.Context, directory.Creation) (*routing.Config, error),
) (*adminapi.Standby, error) {
	if err := cmp.Or(routing.ValidateBucketName(request.Name), routing.ValidateBucketName(request.OriginName)); err != nil {
		return nil, wire.WrapInvalid(err)
	} else if err := request.Origin.Validate(); err != nil {
		return nil, wire.NewError(wire.CodeInvalid, "the cluster file of the origin: %v", err)
	}
	created := &record{JobID: routing.DrawID[uint64](), Origin: request.Origin, OriginName: request.OriginName}
	created.Origin.Nodes = nil
	for _, node := range request.Origin.Nodes[:min(len(request.Origin.Nodes), maxSeedCount)] {
		created.Origin.Nodes = append(created.Origin.Nodes, clusterfile.Node{Address: node.Address})
	}
	origin, err := s.callOrigin(ctx, created, adminapi.HandoverDescribe)
	if err != nil {
		return nil, err
	}
	root, err := s.options.Directory.ReadName(ctx, request.Name)
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		root, err = createStandby(ctx, request, origin, createBucket)
	}
	if err != nil {
		return nil, err
	}
	created.BucketID, created.OriginID, created.OriginDetachCount = root.PartitionID, origin.BucketID, origin.Settings.Site.DetachCount
	err = s.records.Update(ctx, root.PartitionID.String(), func(known *record) (*record, error) {
		if known != nil && known.OriginID == origin.BucketID { // The origin of a forced promotion may return with other addresses.
			known.JobID, known.Origin, known.OriginName = created.JobID, created.Origin, created.OriginName
			if known.PromotionID == 0 || known.FinalState != "" { // A pending promotion must not outlast a detachment of the origin.
				known.OriginDetachCount = created.OriginDetachCount
			}
			return known, nil
		}
		if root, err = s.options.Reconfigurer.FetchConfig(ctx, root.PartitionID); err != nil {
			return nil, err
		} else if site := root.Settings.Site; site.Role != routing.RoleStandby || site.PeerID != origin.BucketID {
			return nil, wire.NewError(wire.CodeAlreadyExists, "bucket %s exists, and is no standby of %s; a standby must be a new bucket", root.Name, origin.Location)
		}
		return created, nil
	})
	if err != nil {
		return nil, err
	}
	return s.DescribeStandby(ctx, root)
}

func createStandby(ctx context.Context, request *adminapi.ReplicateRequest, origin *adminapi.HandoverReply,
	createBucket func(context.Context, directory.Creation) (*routing.Config, error),
) (*routing.Config, error) {
	site := origin.Settings.Site
	if site.Role != routing.RolePrimary {
		return nil, wire.NewError(wire.CodeConflict, "the origin has the role %q; replicate %s instead", site.Role, site.Location)
	}
	return createBucket(ctx, directory.Creation{Name: request.Name, RequestID: routing.DrawID[uint64](), IsHashed: origin.IsHashed,
		Ownership: routing.OwnershipEnforced, // The origin may ignore object ACLs. Like its ACL and its policy, that setting follows at the handover.
		Site: routing.Site{Role: routing.RoleStandby, Generation: site.Generation + 1, PeerID: origin.BucketID,
			Location: origin.Location[:min(len(origin.Location), routing.MaxLocationLength)]}})
}

// callOrigin performs step for a command.
func (s *Service) callOrigin(ctx context.Context, known *record, step adminapi.HandoverStep) (*adminapi.HandoverReply, error) {
	origin, err := s.connectToOrigin(known)
	if err != nil {
		return nil, err
	}
	defer origin.closeTransport()
	reply, err := origin.handOver(ctx, adminapi.HandoverRequest{Step: step})
	if wire.GetCode(err) == wire.CodeUnavailable { // The client would take this code for a failure of this node, and try the others.
		err = wire.NewError(wire.CodePreconditionFailed, "%s", wire.GetStatus(err).Message)
	}
	return reply, err
}

// updateRecord applies update to the record of root, unless the bucket has reached a final state.
func (s *Service) updateRecord(ctx context.Context, root *routing.Config, update func(*record) error) error {
	return s.records.Update(ctx, root.PartitionID.String(), func(known *record) (*record, error) {
		if known != nil {
			return known, update(known)
		}
		current, err := s.options.Reconfigurer.FetchConfig(ctx, root.PartitionID) // A promotion may have ended since root was read.
		if err != nil {
			return nil, err
		}
		return nil, checkFormerStandby(current)
	})
}

// checkFormerStandby returns an error unless the bucket of root, which has no record, has been a standby and accepts writes.
func checkFormerStandby(root *routing.Config) error {
	switch site := root.Settings.Site; {
	case site.Role == routing.RoleStandby:
		return wire.NewError(wire.CodePreconditionFailed, "standby %s has no credential for its origin; run `reelstore bucket replicate` again", root.Name)
	case site.Role != routing.RolePrimary:
		return wire.NewError(wire.CodeInvalid, "%s", wire.NewRoleError(root).Message)
	case site.Generation == 0:
		return wire.NewError(wire.CodeInvalid, "bucket %s is no standby; run this command in the cluster that `reelstore bucket replicate` has copied it to", root.Name)
	}
	return nil
}

// Promote requests a handover, if the origin answers.
func (s *Service) Promote(ctx context.Context, root *routing.Config, maxRefusal time.Duration) (*adminapi.Standby, error) {
	if maxRefusal = cmp.Or(maxRefusal, adminapi.DefaultMaxRefusal); maxRefusal < adminapi.MinMaxRefusal || maxRefusal > adminapi.MaxMaxRefusal {
		return nil, wire.NewError(wire.CodeInvalid, "the longest refusal is %v, expected %v to %v", maxRefusal, adminapi.MinMaxRefusal, adminapi.MaxMaxRefusal)
	}
	err := s.updateRecord(ctx, root, func(known *record) error {
		if isStandby, err := s.isStandby(ctx, known.BucketID); !isStandby || known.FinalState != "" {
			return err
		}
		if known.MaxRefusal = maxRefusal; known.PromotionID != 0 {
			return nil
		}
		origin, err := s.callOrigin(ctx, known, adminapi.HandoverDescribe)
		if err != nil {
			return wire.NewError(wire.GetCode(err), "%s; if it is lost, use --force", wire.GetStatus(err).Message)
		} else if err := checkPromotable(origin, known); err != nil {
			return err
		}
		known.CopiesUploads = known.CopiesUploads || origin.ExportsUploads && s.options.Directory.GetClusterVersion() >= version.Cluster5
		known.PromotionID, known.PromotionError = routing.DrawID[uint64](), ""
		return nil
	})
	if err != nil {
		return nil, err
	}
	return s.DescribeStandby(ctx, root)
}

// AbortPromotion withdraws the request for a handover. If that has committed, it completes the promotion instead.
func (s *Service) AbortPromotion(ctx context.Context, root *routing.Config) (*adminapi.Standby, error) {
	err := s.updateRecord(ctx, root, func(known *record) error {
		_, err := s.withdrawPromotion(ctx, known, "an operator has aborted the promotion")
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.DescribeStandby(ctx, root)
}

// ForcePromotion fences the origin if that answers, and opens the standby. The worker repeats both until they succeed. It fails
// if the origin answers that it has handed over to another bucket.
func (s *Service) ForcePromotion(ctx context.Context, root *routing.Config) (*adminapi.Standby, error) {
	var forced *record
	err := s.updateRecord(ctx, root, func(known *record) error {
		forced = known
		if isStandby, err := s.isStandby(ctx, known.BucketID); !isStandby || known.FinalState != "" {
			return err
		}
		known.FinalState = adminapi.StandbyForced
		checkCtx, cancel := context.WithTimeout(ctx, forcedCheckTimeout)
		defer cancel()
		if origin, err := s.callOrigin(checkCtx, known, adminapi.HandoverDescribe); err == nil {
			return checkOtherPrimary(origin, known.BucketID)
		}
		return nil
	})
	if err != nil {
		return nil, err
	} else if forced == nil || forced.FinalState != adminapi.StandbyForced {
		return s.DescribeStandby(ctx, root)
	}
	origin, fenceErr := s.connectToOrigin(forced)
	if fenceErr == nil {
		defer origin.closeTransport()
		fenceErr = s.forceHandover(ctx, origin, root)
	}
	if err := s.openWithoutHandover(ctx, forced); err != nil {
		return nil, err
	}
	standby, err := s.DescribeStandby(ctx, root)
	if err == nil && fenceErr == nil {
		standby.IsOriginUnfenced = false
	}
	return standby, err
}

// Detach makes a standby or an origin serve every request, independently of the other. It needs the other cluster only to withdraw
// a promotion that may have committed.
func (s *Service) Detach(ctx context.Context, root *routing.Config) error {
	var detached *record
	err := s.records.Update(ctx, root.PartitionID.String(), func(known *record) (*record, error) {
		if detached = known; known == nil {
			return nil, nil
		}
		isPromoted, err := s.withdrawPromotion(ctx, known, "an operator has detached the standby")
		if !isPromoted {
			known.FinalState = adminapi.StandbyDetached
		}
		return known, err
	})
	if err != nil {
		return err
	} else if detached != nil {
		if err := s.discardUploads(ctx, detached); err != nil {
			return err
		}
	}
	root, err = s.options.Reconfigurer.Propose(ctx, root.PartitionID, func(current *routing.Config) (*routing.Config, error) {
		role := current.Settings.Site.Role
		// With a record, the command is meant for the bucket's own origin rather than for its standbys.
		if role == routing.RoleStandby || role == routing.RolePrimary && detached != nil || s.options.Directory.GetClusterVersion() < version.Cluster5 {
			return current.BecomePrimary(), nil
		}
		return current.DetachOrigin(), nil
	})
	if err != nil {
		return err
	}
	return s.options.Reconfigurer.PropagateState(ctx, root)
}
