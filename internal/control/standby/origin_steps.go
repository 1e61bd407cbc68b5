package standby

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/reelhouse/reelstore/internal/access/adminapi"
	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/base/version"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/requester"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// This file holds the origin's part of a handover (R23).

const (
	// commitPropagationTimeout bounds how long a commit delays the standby to tell the origin's other partitions. They refuse in any case.
	commitPropagationTimeout = 100 * time.Millisecond
	locationAddressCount     = 3
)

// ServeHandover performs a standby's step on root, whose bucket the caller may administer.
func (s *Service) ServeHandover(ctx context.Context, root *routing.Config, request *adminapi.HandoverRequest) (*adminapi.HandoverReply, error) {
	if err := validateHandover(root, request); err != nil {
		return nil, err
	}
	if request.Step == adminapi.HandoverCommit || request.Step == adminapi.HandoverAbort {
		ctx = requester.WithWaitCheck(ctx, nil) // They only end a fence, so a late one is harmless, and the check would prolong it by a round trip.
	}
	root, err := s.options.Reconfigurer.Propose(ctx, root.PartitionID, func(current *routing.Config) (*routing.Config, error) { return planHandover(current, request) })
	if err != nil {
		return nil, err
	}
	reply := &adminapi.HandoverReply{BucketID: root.PartitionID, IsHashed: root.Interval.IsHashed, Settings: root.Settings, Location: s.describeLocation(root),
		ExportsUploads: s.options.Directory.GetClusterVersion() >= version.Cluster5, IsComplete: !root.WasForced() && !root.MayBePartialCopy()}
	switch request.Step {
	case adminapi.HandoverDescribe:
		reply.OpenUploadCount, err = s.countOpenUploads(ctx, root)
	case adminapi.HandoverCommit:
		ctx, cancel := context.WithTimeout(ctx, commitPropagationTimeout)
		defer cancel()
		_ = s.options.Reconfigurer.PropagateState(ctx, root) // The partitions also adopt the state by themselves (R17).
	default:
		err = s.options.Reconfigurer.PropagateState(ctx, root)
	}
	return reply, err
}

func validateHandover(root *routing.Config, request *adminapi.HandoverRequest) error {
	switch {
	case request.Step == adminapi.HandoverDescribe && request.BucketID == 0:
		return nil
	case request.BucketID != root.PartitionID:
		return wire.NewError(wire.CodeNoSuchBucket, "bucket %s has ID %s, expected %s", root.Name, root.PartitionID, request.BucketID)
	case request.StandbyID == 0 || len(request.Location) > routing.MaxLocationLength:
		return wire.NewError(wire.CodeInvalid, "standby_id is 0, or location has over %d bytes", routing.MaxLocationLength)
	case request.Step == adminapi.HandoverBegin && (request.FenceTimeout <= 0 || request.FenceTimeout > adminapi.MaxMaxRefusal+fenceGrace):
		return wire.NewError(wire.CodeInvalid, "the fence's timeout is %v, expected a positive one of up to %v", request.FenceTimeout, adminapi.MaxMaxRefusal+fenceGrace)
	}
	return nil
}

func planHandover(current *routing.Config, request *adminapi.HandoverRequest) (successor *routing.Config, err error) {
	switch request.Step {
	case adminapi.HandoverDescribe:
	case adminapi.HandoverBegin:
		successor, err = current.BeginHandover(request.StandbyID, request.Location, request.FenceTimeout)
	case adminapi.HandoverCommit:
		successor = current.CommitHandover(request.StandbyID, request.FenceVersion)
	case adminapi.HandoverAbort:
		successor = current.AbortHandover(request.StandbyID)
	case adminapi.HandoverForce:
		successor, err = current.ForceHandover(request.StandbyID, request.Location)
	default:
		return nil, wire.NewError(wire.CodeInvalid, "unknown step %q of a handover", request.Step)
	}
	if err != nil {
		return nil, wire.NewError(wire.CodeConflict, "%v", err)
	}
	if successor != nil && request.DetachCount != nil && (request.Step == adminapi.HandoverBegin || request.Step == adminapi.HandoverForce) {
		if err := checkDetachCount(current.Settings.Site, *request.DetachCount); err != nil {
			return nil, err
		}
	}
	return successor, nil
}

func (s *Service) countOpenUploads(ctx context.Context, root *routing.Config) (count int, err error) {
	if root.Settings.Site.Role != routing.RolePrimary {
		return 0, nil
	}
	page, err := s.options.Dispatcher.List(ctx, root.Name, dispatch.ListOptions{Prefix: object.UploadPrefix, Limit: wire.MaxListLimit})
	if err != nil {
		return 0, err
	}
	for _, item := range page.Items {
		if item.PartCount <= object.DecidedUploadState {
			count++
		}
	}
	return count, nil
}

// describeLocation returns the text by which clients of another cluster find the bucket of root.
func (s *Service) describeLocation(root *routing.Config) string {
	var addresses []string
	var s3Endpoint string
	for _, node := range directory.SelectDataNodes(s.options.Directory.Nodes.List(), s.options.Directory.GetSystemConfig()) {
		if len(addresses) < locationAddressCount {
			addresses = append(addresses, node.Address)
		}
		if s3Endpoint == "" && node.S3Endpoint != "" {
			s3Endpoint = " (S3: " + node.S3Endpoint + ")"
		}
	}
	location := fmt.Sprintf("bucket %s at %s%s", root.Name, strings.Join(addresses, ","), s3Endpoint)
	return location[:min(len(location), routing.MaxLocationLength)]
}
