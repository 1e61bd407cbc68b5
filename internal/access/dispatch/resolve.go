package dispatch

import (
	"cmp"
	"context"
	"time"

	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// resolveRoot returns the newest known route of the root of the live bucket called name.
func (d *Dispatcher) resolveRoot(ctx context.Context, name string) (*route, error) {
	return d.resolveRoute(ctx, name, new(wire.ListRequest), d.computeDeadline(ctx))
}

// GetConfig returns the cached config of the root of bucket, which may be stale. It looks the name up if there is none.
func (d *Dispatcher) GetConfig(ctx context.Context, bucket string) (*routing.Config, error) {
	root, err := d.resolveRoot(ctx, bucket)
	if err != nil {
		return nil, err
	}
	return root.config, nil
}

// RefreshConfig returns the newest config of the root of bucket that the directory or the cache holds.
func (d *Dispatcher) RefreshConfig(ctx context.Context, bucket string) (*routing.Config, error) {
	cached, err := d.GetConfig(ctx, bucket)
	if err != nil {
		return nil, err
	}
	if err := d.lookupConfig(ctx, wire.LookupRequest{Name: bucket, KnownVersion: cached.Version}, d.computeDeadline(ctx)); err != nil {
		return nil, err
	}
	return d.GetConfig(ctx, bucket)
}

// GetState returns a config of some partition of the bucket called name, whose status and settings are no older than
// those under which this dispatcher has had any request served (R17). It is the same pointer until the cache changes.
func (d *Dispatcher) GetState(ctx context.Context, name string) (*routing.Config, error) {
	if bucket := d.findBucket(name); bucket != nil && !bucket.isDeleted.Load() {
		return bucket.state.Load(), nil
	}
	root, err := d.resolveRoot(ctx, name)
	if err != nil {
		return nil, err
	}
	return root.partition.bucket.state.Load(), nil
}

// GetNewestState is GetState without a lookup, for a caller that has a config with the bucket's name.
func (d *Dispatcher) GetNewestState(known *routing.Config) *routing.Config {
	d.AdvanceConfig(known)
	return d.findBucket(known.Name).state.Load()
}

// resolveRoute returns the newest known route of request in the live bucket called name.
func (d *Dispatcher) resolveRoute(ctx context.Context, name string, request wire.RoutedRequest, deadline time.Time) (*route, error) {
	for previous := (wire.LookupRequest{}); ; {
		lookup, bucket := wire.LookupRequest{Name: name}, d.findBucket(name)
		if bucket != nil && !bucket.isDeleted.Load() {
			found, err := d.resolveKey(ctx, bucket, request.ComputeRoutingKey(bucket.getKeySpace()), deadline)
			if wire.GetCode(err) != wire.CodeNoSuchBucket {
				return found, err
			}
			bucket.isDeleted.Store(true)
		}
		if bucket != nil {
			if lookup.KnownVersion = bucket.computeLastVersion(); lookup == previous {
				return nil, wire.NewError(wire.CodeNoSuchBucket, "bucket %q was deleted", name)
			}
		}
		if err := d.lookupConfig(ctx, lookup, deadline); err != nil {
			return nil, err
		}
		previous = lookup
	}
}

// resolveBoundRoute is resolveRoute for a call that is bound to the bucket of its config.
func (d *Dispatcher) resolveBoundRoute(ctx context.Context, c *call) (*route, error) {
	return d.resolveKey(ctx, d.advancePartition(c.config).bucket, c.request.ComputeRoutingKey(c.config.Interval), c.deadline)
}

// resolveKey returns the route that covers routingKey. If the key has left for a partition that the directory does not name
// promptly, it returns the route of the partition before it, whose sources know the child and redirect (R16).
func (d *Dispatcher) resolveKey(ctx context.Context, bucket *bucketState, routingKey string, deadline time.Time) (*route, error) {
	nearest := bucket.findNearestRoute(routingKey)
	if nearest != nil && nearest.config.Interval.Contains(routingKey) {
		return nearest, nil
	}
	if promptly := time.Now().Add(silenceBeforeRefresh); nearest != nil && promptly.Before(deadline) {
		deadline = promptly
	}
	state := bucket.state.Load()
	err := d.lookupConfig(ctx, wire.LookupRequest{PartitionID: state.GetBucketID(), RoutingKey: routingKey}, deadline)
	if nearest = bucket.findNearestRoute(routingKey); nearest == nil || wire.GetCode(err) == wire.CodeNoSuchBucket {
		return nil, cmp.Or(err, error(wire.NewError(wire.CodeUnavailable, "the directory names no partition for %q in bucket %q", routingKey, state.Name)))
	}
	return nearest, nil
}

// refreshRoute asks the directory for a successor of stale that covers routingKey. Keys that its partition may still hold
// share one lookup per refreshInterval.
func (d *Dispatcher) refreshRoute(ctx context.Context, stale *route, routingKey string, deadline time.Time) {
	partition := stale.partition
	request := wire.LookupRequest{PartitionID: stale.config.GetBucketID(), KnownVersion: stale.config.Version, RoutingKey: stale.config.Interval.Start}
	if now := time.Now(); partition.bucket.findRoute(routingKey) == nil {
		request.RoutingKey = routingKey
	} else if partition.nextRefreshAt.isBefore(now) {
		partition.nextRefreshAt.store(now.Add(refreshInterval))
	} else if !d.lookups.isRunning(request) {
		return
	}
	err := d.lookupConfig(ctx, request, deadline)
	if err == nil && request.RoutingKey != routingKey && partition.bucket.findRoute(routingKey) == nil { // It has revealed a split.
		request.RoutingKey = routingKey
		err = d.lookupConfig(ctx, request, deadline)
	}
	if wire.GetCode(err) == wire.CodeNoSuchBucket {
		partition.bucket.isDeleted.Store(true)
	}
}
