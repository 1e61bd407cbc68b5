package frontend

import (
	"cmp"
	"context"

	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/auth"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// admittedRequest is a client's request that this node will serve or forward.
type admittedRequest struct {
	config       *routing.Config
	routingKey   string
	namedVersion uint64
	isForwarded  bool
	grant        *auth.Grant        // Not nil for temporary credentials.
	request      wire.RoutedRequest // May be nil unless isForwarded.
}

// admitRequest applies the stale-client rule and checks that principal may send request.
func (f *Frontend) admitRequest(ctx context.Context, principal rpc.Principal, request wire.RoutedRequest) (admittedRequest, error) {
	target, access := *request.GetTarget(), describeAccess(request)
	admitted := admittedRequest{namedVersion: target.ConfigVersion, isForwarded: target.MayForward && !f.isServingSource(target.PartitionID),
		grant: principal.Grant, request: request}
	var err error
	if admitted.isForwarded {
		admitted.config, err = f.findForwardingConfig(ctx, target.PartitionID)
	} else {
		admitted.config, err = f.admitLocally(ctx, target)
	}
	revealed := admitted.config
	if err != nil {
		revealed = wire.GetStatus(err).Config
	}
	if revealed == nil {
		return admitted, err
	}
	if revealed.PartitionID == target.PartitionID && revealed.WasRenamedSince(target.ConfigVersion) { // The client must look its name up again (R13).
		return admitted, wire.NewError(wire.CodeNoSuchBucket, "bucket ID %s no longer has the name of config version %d", revealed.GetBucketID(), target.ConfigVersion)
	}
	clampPosition(request, principal.Grant, revealed.Interval)
	if admitted.routingKey = request.ComputeRoutingKey(revealed.Interval); err == nil && admitted.isForwarded {
		admitted.config = f.getNewestConfig(admitted)
		revealed = admitted.config
	} else if revealed.Status != routing.StatusDeleted && !revealed.Interval.Contains(admitted.routingKey) { // A split has taken the key (R16).
		revealed = cmp.Or(f.options.Directory.FindPartition(revealed.GetBucketID(), admitted.routingKey), revealed)
		err = &wire.Status{Code: wire.CodeRedirect, Config: revealed}
	}
	denial := f.authorizeBucket(ctx, principal, revealed, access)
	if denial != nil && revealed.Status == routing.StatusDeleted { // The client must look the name up again, without seeing the config.
		denial = cmp.Or(f.authorizeKey(ctx, principal, revealed.Name, access, func(directory.Caller) bool { return true }),
			error(wire.NewError(wire.CodeNoSuchBucket, "bucket ID %s was deleted", revealed.GetBucketID())))
	}
	if denial != nil {
		f.auditDeniedToken(principal, request, revealed.Name, denial)
	}
	return admitted, cmp.Or(denial, err)
}

// admitLocally is Coordinator.AdmitClient, except that an overridden child refuses with the config that has overridden it (R16).
func (f *Frontend) admitLocally(ctx context.Context, target wire.Target) (*routing.Config, error) {
	config, err := f.options.Coordinator.AdmitClient(ctx, target)
	if err != nil {
		return config, err
	}
	switch overriding := f.options.Directory.FindOverridingConfig(config); {
	case overriding == nil:
		return config, nil
	case overriding.Status == routing.StatusDeleted:
		return nil, &wire.Status{Code: wire.CodeNoSuchBucket, Message: "bucket " + overriding.Name + " was deleted", Config: overriding}
	default:
		return nil, &wire.Status{Code: wire.CodeRedirect, Config: overriding}
	}
}

func (f *Frontend) isServingSource(partitionID routing.PartitionID) bool {
	local := f.options.Replicas.GetReplica(partitionID)
	if local == nil || !local.IsVoter() {
		return false
	}
	source := local.GetConfig().FindSource(f.options.NodeID)
	return source != nil && source.ServesClients()
}

func (f *Frontend) findForwardingConfig(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	config, err := f.options.Directory.Lookup(ctx, wire.LookupRequest{PartitionID: partitionID})
	if err == nil {
		return config, nil
	}
	if status := wire.GetStatus(err); status.Config != nil {
		return nil, status
	}
	// Only a deleted config proves that the bucket is gone; the client still has the sources to ask.
	return nil, wire.NewError(wire.CodeUnknownBucket, "node %s cannot forward to bucket %s: %v", f.options.NodeID, partitionID, err)
}

// getNewestConfig returns a config that is no older than any under which admitted has been served.
func (f *Frontend) getNewestConfig(admitted admittedRequest) *routing.Config {
	if admitted.isForwarded {
		return f.options.Dispatcher.GetNewestConfig(admitted.config, admitted.routingKey)
	}
	// The directory has every config that the coordinator has met, those of a child included.
	return cmp.Or(f.options.Directory.FindNearestPartition(admitted.config.GetBucketID(), admitted.routingKey), admitted.config)
}

// runRead returns the error of read, which may meet configs above the admitted one, and advances admitted to those. A
// principal that relies on public access gets only a result that was confirmed under a config that allows it.
func (f *Frontend) runRead(ctx context.Context, principal rpc.Principal, access directory.Access, admitted *admittedRequest, read func() error) error {
	for {
		err, before := read(), admitted.config
		admitted.config = f.getNewestConfig(*admitted) // It may be of another partition, with the same version number.
		if wire.NewFence(admitted.config) == wire.NewFence(before) || f.hasKnownRight(principal, admitted.config, access) {
			return err
		}
		if err := f.authorizeBucket(ctx, principal, admitted.config, access); err != nil {
			return err
		}
	}
}
