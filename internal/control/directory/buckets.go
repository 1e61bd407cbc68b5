package directory

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/reelhouse/reelstore/internal/model/object"
	"github.com/reelhouse/reelstore/internal/model/routing"
	"github.com/reelhouse/reelstore/internal/quorum/peer"
	"github.com/reelhouse/reelstore/internal/quorum/replica"
	"github.com/reelhouse/reelstore/internal/transport/wire"
)

// GetConfig returns the newest config of the bucket that this node has seen, or nil.
func (d *Directory) GetConfig(partitionID routing.PartitionID) *routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.loadConfig(partitionID).config
}

// GetSystemConfig returns the newest config of the system bucket that this node has seen, or nil before it has joined.
func (d *Directory) GetSystemConfig() *routing.Config { return d.GetConfig(routing.SystemBucketID) }

// GetConfigByName returns the newest config of a root with that name that this node has seen, or nil. It may be a deleted one.
func (d *Directory) GetConfigByName(name string) *routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.loadNamedConfig(name)
}

// IsRecorded reports whether this node has seen config, or a newer one, in the system bucket.
func (d *Directory) IsRecorded(config *routing.Config) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.loadConfig(config.PartitionID).recordedVersion >= config.Version
}

// ListConfigs returns the configs of the system bucket and of the roots of all buckets that are not deleted, in no particular order.
func (d *Directory) ListConfigs() []*routing.Config {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	configs := make([]*routing.Config, 0, len(d.names))
	for _, config := range d.names {
		if config.Status != routing.StatusDeleted {
			configs = append(configs, config)
		}
	}
	return configs
}

// ListShardConfigs is ListPartitions for the names in shard, which is below wire.NameShardCount.
func (d *Directory) ListShardConfigs(shard uint8) (configs []*routing.Config) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, name := range d.shardedNames[shard] {
		if config := d.names[name]; config.Status != routing.StatusDeleted {
			configs = d.appendPartitions(configs, config)
		}
	}
	return configs
}

// AdvanceConfig remembers a chosen config, unless a newer one is known. It does not block.
func (d *Directory) AdvanceConfig(config *routing.Config) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.advanceConfig(config.GetChosen(), 0)
}

func (d *Directory) advanceConfig(config *routing.Config, recordedVersion uint64) {
	if child := config.GetCarriedChild(); child != nil {
		d.advanceConfig(child, 0)
	}
	known := d.loadConfig(config.PartitionID)
	if known.config == nil && config.PartitionID == routing.SystemBucketID {
		d.systemConfigSet <- struct{}{} // Happens once, and the channel has room.
	}
	if known.config.GetVersion() < config.Version {
		if known.config != nil && config.IsRoot() && known.config.Name != config.Name {
			defer d.releaseName(known.config.Name)
		}
		known.config = config
		d.removeOverriddenChildren(config)
	}
	known.recordedVersion = max(known.recordedVersion, recordedVersion)
	d.livePartitions.Store(nil)
	defer d.packIfDeleted(known)
	if d.configs[config.PartitionID] = known; !config.IsRoot() {
		d.addChild(known.config)
		return
	}
	previous := d.loadNamedConfig(config.Name)
	if previous == nil || previous.PartitionID != config.PartitionID || previous.StateVersion < config.StateVersion {
		d.reportStateChange(config)
	}
	if previous == nil || !d.hasFormerName(config) &&
		(d.hasFormerName(previous) || cmp.Or(routing.CompareBuckets(previous, config), cmp.Compare(previous.Version, config.Version)) < 0) {
		if isLive(previous) && previous.PartitionID != config.PartitionID {
			d.OnStateChange(previous.PartitionID)
		}
		if shard := wire.GetNameShard(config.Name); d.names[config.Name] == nil {
			d.shardedNames[shard] = append(d.shardedNames[shard], config.Name)
		}
		delete(d.packedNames, config.Name)
		d.names[config.Name] = config
	}
}

// RecordConfig returns once the directory holds config or a newer one.
func (d *Directory) RecordConfig(ctx context.Context, config *routing.Config) error {
	item := newItem(configTable+config.PartitionID.String(), wire.Encode(config))
	item.Entry.Version = object.Version{Timestamp: config.Version, OperationID: binary.BigEndian.Uint64(item.Entry.MD5[:])} // So the copies agree on one record of a forked version.
	return d.writeVersionedItem(ctx, item)
}

// writeVersioned returns once the directory holds key with configVersion, or a higher one, as its timestamp. The version
// alone orders these writes, so they need no token.
func (d *Directory) writeVersioned(ctx context.Context, key string, value []byte, configVersion uint64) error {
	item := newItem(key, value)
	item.Entry.Version.Timestamp = configVersion
	return d.writeVersionedItem(ctx, item)
}

func (d *Directory) writeVersionedItem(ctx context.Context, item replica.Item) error {
	system, err := d.getSystemConfig()
	if err != nil {
		return err
	}
	if err := d.options.Coordinator.WriteVersioned(ctx, system, item); err != nil {
		return wire.NewError(wire.CodeUnavailable, "record config version %d in the directory: %v", item.Entry.Version.Timestamp, err)
	}
	return d.applyItems(item)
}

// ReadConfig reads the bucket's recorded config (R4). It returns that config or a newer one, or nil if none is known.
func (d *Directory) ReadConfig(ctx context.Context, partitionID routing.PartitionID) (*routing.Config, error) {
	err := d.refreshItem(ctx, configTable+partitionID.String())
	return d.GetConfig(partitionID), err
}

// LookupName returns the config of the bucket called name. It confirms a miss with the system bucket.
func (d *Directory) LookupName(ctx context.Context, name string) (*routing.Config, error) {
	return d.Lookup(ctx, wire.LookupRequest{Name: name})
}

// ReadName is LookupName without this node's copy, so it never returns a bucket whose deletion was recorded earlier (R4).
func (d *Directory) ReadName(ctx context.Context, name string) (*routing.Config, error) {
	return d.readBucket(ctx, wire.LookupRequest{Name: name})
}

// Lookup answers from this node's copy if that has a live config above request.KnownVersion. Otherwise it reads the
// system bucket, and falls back on the copy if that is down, unless the copy is behind the caller.
//
// A lookup by ID only asks where a bucket has gone, and reaches every node at once when a server fails. A node that
// has a relay is one of too many to pass that on, and answers from its copy, which lags by about one poll.
func (d *Directory) Lookup(ctx context.Context, request wire.LookupRequest) (*routing.Config, error) {
	if config := d.getKnownConfig(request); isLive(config) && (config.Version > request.KnownVersion || request.PartitionID != 0 && d.hasRelay.Load()) {
		return config, nil
	}
	config, err := d.readBucket(ctx, request)
	if known := d.getKnownConfig(request); err != nil && isLive(known) && known.Version >= request.KnownVersion {
		return known, nil
	}
	return config, err
}

func isLive(config *routing.Config) bool {
	return config != nil && config.Status != routing.StatusDeleted
}

func (d *Directory) getNamedConfig(request wire.LookupRequest) *routing.Config {
	if request.PartitionID != 0 {
		return d.GetConfig(request.PartitionID)
	}
	named := d.GetConfigByName(request.Name)
	if isLive(named) && d.GetConfig(named.PartitionID).Name != request.Name {
		return nil // The bucket was renamed, and this copy lacks the one that has its name (R13).
	}
	return named
}

// getKnownConfig returns the config in this node's copy that answers request, or nil.
func (d *Directory) getKnownConfig(request wire.LookupRequest) *routing.Config {
	named := d.getNamedConfig(request)
	if !isLive(named) {
		return named
	}
	return d.FindPartition(named.GetBucketID(), max(request.RoutingKey, named.Interval.Start))
}

// readBucket answers request from the system bucket.
func (d *Directory) readBucket(ctx context.Context, request wire.LookupRequest) (_ *routing.Config, err error) {
	switch {
	case request.PartitionID == 0 && request.Name != routing.SystemBucketName:
		if err := routing.ValidateBucketName(request.Name); err != nil {
			return nil, wire.NewError(wire.CodeNoSuchBucket, "%v", err)
		}
		if _, err = d.readItem(ctx, nameTable+request.Name); err == nil && !isLive(d.getNamedConfig(request)) {
			err = d.CheckRestored(ctx, "a bucket called "+request.Name)
		}
	case d.getNamedConfig(request) == nil:
		err = d.Refresh(ctx)
	}
	if named := d.getNamedConfig(request); err == nil && named != nil && d.getKnownConfig(request) == nil {
		// A split has settled, so the directory has recorded the child.
		if err = d.Refresh(ctx); err == nil && d.getKnownConfig(request) == nil {
			err = wire.NewError(wire.CodeUnavailable, "bucket %s has split again during the lookup of %q", named.Name, request.RoutingKey)
		}
	}
	if config := d.getKnownConfig(request); err == nil && isLive(config) {
		_, err = d.ReadConfig(ctx, config.PartitionID)
	}
	switch config := d.getKnownConfig(request); {
	case err != nil:
		return nil, err
	case isLive(config):
		return config, nil
	case config == nil && isLive(d.getNamedConfig(request)):
		return d.readBucket(ctx, request) // The read has revealed a split.
	case request.PartitionID != 0:
		return nil, &wire.Status{Code: wire.CodeNoSuchBucket, Message: fmt.Sprintf("bucket ID %s does not exist", request.PartitionID), Config: config}
	}
	return nil, wire.NewError(wire.CodeNoSuchBucket, "bucket %s does not exist", request.Name)
}

// ConfirmOpen asks the sources of known, and always returns the newest config that it has found. The error is nil only
// if that config is open and a quorum has no newer one, which proves that no later bucket has the name (R13).
func (d *Directory) ConfirmOpen(ctx context.Context, known *routing.Config) (newest *routing.Config, err error) {
	err = peer.RunOnNewest(known, func(config *routing.Config) error {
		newest = config
		_, err := d.options.Caller.Probe(ctx, config, config.GetAllSources(),
			func(replies *peer.Replies[wire.Vote]) bool { return config.HasQuorum(replies.Voters) })
		return err
	})
	if newest.Status != routing.StatusOpen {
		err = wire.NewError(wire.CodeUnavailable, "bucket %s is %s", newest.Name, newest.Status)
	}
	return newest, err
}

// GetGeneration returns the generation of the bucket called name in this node's copy or, if there is none, of the next one.
func (d *Directory) GetGeneration(name string) uint64 {
	return d.selectGeneration(d.GetConfigByName(name))
}

// selectGeneration is GetGeneration for the newest config of a name, which may be nil.
func (d *Directory) selectGeneration(newest *routing.Config) uint64 {
	minGeneration := d.GetSystemConfig().GetMinGeneration()
	switch {
	case newest == nil:
		return minGeneration
	case isLive(newest):
		return newest.Settings.Generation
	}
	return max(newest.Settings.Generation+1, minGeneration)
}

func decodeConfig(value []byte) (*routing.Config, error) {
	config := new(routing.Config)
	if _, err := config.UnmarshalMsg(value); err != nil {
		return nil, fmt.Errorf("decode a config in the directory: %w", err)
	}
	return config, config.Validate()
}
