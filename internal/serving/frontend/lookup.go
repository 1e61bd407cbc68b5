package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/access/dispatch"
	"github.com/reelhouse/reelstore/internal/control/directory"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/rpc"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// Clients that cannot reach a bucket all ask whether it has a newer config. One node passes this many of those lookups
// a second on to the system bucket, and answers the rest from its copy, which follows the system bucket anyway.
const (
	refreshRate  = 10
	refreshBurst = 20
)

func (f *Frontend) serveLookup(ctx context.Context, call *rpc.Call, request *wire.LookupRequest) (wire.Reply, error) {
	config, err := f.lookupConfig(ctx, call, request)
	if err != nil {
		return wire.Reply{}, err
	}
	return wire.Reply{Status: wire.Status{Config: config, Hints: f.createHints(config, config.FindSource(f.options.NodeID) == nil)}}, nil
}

func (f *Frontend) servePrefetch(_ context.Context, call *rpc.Call, request *wire.PrefetchRequest) (wire.Reply, error) {
	if request.Shard >= wire.NameShardCount {
		return wire.Reply{}, wire.NewError(wire.CodeInvalid, "shard is %d; it must be below %d", request.Shard, wire.NameShardCount)
	}
	reply := createPrefetchReply(f.options.Directory.ListShardConfigs(request.Shard), func(config *routing.Config) bool {
		return f.hasKnownRight(call.Principal, config, locateAccess) // A key may read a public bucket, but not discover its name.
	})
	return wire.Reply{Message: reply}, nil
}

// createPrefetchReply returns the configs that isVisible accepts, as far as they fit in half a frame.
func createPrefetchReply(configs []*routing.Config, isVisible func(*routing.Config) bool) *wire.PrefetchReply {
	reply, byteCount := new(wire.PrefetchReply), 0
	for _, config := range configs {
		if len(reply.Configs) < wire.MaxPrefetchCount && byteCount+config.Msgsize() <= rpc.MaxFrameSize/2 && isVisible(config) {
			reply.Configs, byteCount = append(reply.Configs, *config), byteCount+config.Msgsize()
		}
	}
	return reply
}

// resolveTarget wraps the handler of a request that may be forwarded. It looks up a bucket that the request names in
// its body, and confines a request that a node has forwarded to the sources.
func resolveTarget[Request wire.RoutedRequest](f *Frontend, serve func(context.Context, *rpc.Call, Request) (wire.Reply, error),
) func(context.Context, *rpc.Call, Request) (wire.Reply, error) {
	return func(ctx context.Context, call *rpc.Call, request Request) (wire.Reply, error) {
		target := request.GetTarget()
		if call.Principal.IsPeer && target.MayForward {
			ctx = dispatch.WithDirectRoute(ctx)
		}
		if target.PartitionID != 0 || call.Method == wire.MethodPut {
			return serve(ctx, call, request)
		}
		config, err := f.lookupConfig(ctx, call, &wire.LookupRequest{Name: string(call.Body)})
		if err == nil && !config.Interval.IsWhole() {
			config, err = f.lookupConfig(ctx, call, &wire.LookupRequest{PartitionID: config.PartitionID, RoutingKey: request.ComputeRoutingKey(config.Interval)})
		}
		if err != nil {
			return wire.Reply{}, err
		}
		target.PartitionID, target.ConfigVersion = config.PartitionID, config.Version
		reply, err := serve(ctx, call, request)
		status := &reply.Status
		if err != nil {
			status = new(*wire.GetStatus(err)) // The error may be shared.
			err = status
		}
		if status.Config == nil {
			status.Config = config
		}
		return reply, err
	}
}

func (f *Frontend) lookupConfig(ctx context.Context, call *rpc.Call, request *wire.LookupRequest) (*routing.Config, error) {
	if request.PartitionID == 0 {
		// Authorizing first keeps a key from probing for names, and from loading the system bucket with misses.
		known := f.options.Directory.GetConfigByName(request.Name)
		err := f.authorizeKey(ctx, call.Principal, request.Name, locateAccess, func(caller directory.Caller) bool {
			isNamed := caller.HasRightOnName(request.Name, locateAccess)
			if isNamed && known != nil && !caller.HasRight(known, locateAccess) { // The right may be for a later bucket.
				request.KnownVersion = max(request.KnownVersion, known.Version)
			}
			return isNamed || known != nil && caller.IsAllowedAsPublic(f.confirmPrivacy(ctx, caller, known), locateAccess)
		})
		if err != nil {
			return nil, err
		}
	} else if request.KnownVersion >= f.options.Directory.FindPartition(request.PartitionID, request.RoutingKey).GetVersion() && !f.refreshLimiter.Allow() {
		request.KnownVersion = 0
	}
	config, err := f.options.Directory.Lookup(ctx, *request)
	if err == nil && request.RoutingKey != "" { // "" selects the root.
		if clamped := config.Interval.ClampToPrefix(request.RoutingKey, call.Principal.Grant.GetPrefix()); clamped != request.RoutingKey {
			request.RoutingKey = clamped
			config, err = f.options.Directory.Lookup(ctx, *request)
		}
	}
	if err != nil {
		failure := *wire.GetStatus(err)
		failure.Config = nil // A deleted config is not needed, and the principal may have no right to see it.
		return nil, &failure
	}
	if err := f.authorizeKey(ctx, call.Principal, config.Name, locateAccess, func(caller directory.Caller) bool {
		config = f.confirmPrivacy(ctx, caller, config)
		return caller.IsAuthorized(config, locateAccess)
	}); err != nil {
		return nil, err
	}
	return config, nil
}
