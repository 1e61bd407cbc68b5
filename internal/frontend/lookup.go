package frontend

import (
	"context"

	"github.com/reelhouse/reelstore/internal/directory"
	"github.com/reelhouse/reelstore/internal/routing"
	"github.com/reelhouse/reelstore/internal/rpc"
	"github.com/reelhouse/reelstore/internal/wire"
)

// Clients that cannot reach a bucket all ask whether it has a newer config. One node passes this many of those lookups
// a second on to the system bucket, and answers the rest from its copy, which follows the system bucket anyway.
const (
	refreshRate  = 10
	refreshBurst = 20
)

func (f *Frontend) serveLookup(ctx context.Context, call *rpc.Call, request *wire.LookupRequest) (wire.Reply, error) {
	if request.BucketID == 0 {
		// Authorizing first keeps a key from probing for names, and from loading the system bucket with misses.
		var settings routing.Settings
		if known := f.options.Directory.GetConfigByName(request.Name); known != nil {
			settings = known.Settings
		}
		if err := f.authorizeBucket(ctx, call.Principal, request.Name, settings, directory.RightRead); err != nil {
			return wire.Reply{}, err
		}
	} else if request.KnownVersion >= f.options.Directory.GetConfig(request.BucketID).GetVersion() && !f.refreshLimiter.Allow() {
		request.KnownVersion = 0
	}
	config, err := f.options.Directory.Lookup(ctx, *request)
	if err != nil {
		failure := *wire.GetStatus(err)
		failure.Config = nil // A deleted config is not needed, and the principal may have no right to see it.
		return wire.Reply{}, &failure
	}
	if err := f.authorizeBucket(ctx, call.Principal, config.Name, config.Settings, directory.RightRead); err != nil {
		return wire.Reply{}, err
	}
	return wire.Reply{Status: wire.Status{Config: config, Hints: f.createHints(config, config.FindSource(f.options.NodeID) == nil)}}, nil
}
